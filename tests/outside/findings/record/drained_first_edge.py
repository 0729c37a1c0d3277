"""The operator drains the first relay of a page's credential, in an idle fleet. The other page is in Chromium.

answers  the call rings meanwhile, and the page then joins
leaves   the page is in the call, and must have left that relay 30 s after the drain
The page is in Firefox, or in $BROWSER. With --control another relay of its site is drained.
"""
import asyncio
import os

from rig.base import CONTROL, WORDS, need, play, say
from rush.calls import HERE, Browser, Page
from rush.clients import now, sleep, until
from rush.stage import Stage

DEVICES, PATIENCE_S = ["device0@london", "device1@paris"], int(os.environ.get("PATIENCE_S", 25))


def is_up(pages, since):
    return all(any(it["state"] == "connected" and it["at"] > since for it in page.saw("state")) for page in pages)


def told(pages, since):
    return [[it.get("state") or it.get("reason") or it.get("edge") or it["event"] for it in page.log["events"] if it["at"] > since] for page in pages]


async def story(stage, browsers):
    call, pages = {"users": ["a", "b"], "sites": ["london", "paris"], "kbps": 0}, []
    credentials = await stage.caller.mint(call, True)

    async def drain():
        relay = call["edges"][1][2 if CONTROL else 0]
        await asyncio.to_thread(stage.world.run, "drain", "--wait", "--relay", relay)
        say(f"{relay} is drained. The page's edges are {call['edges'][1]}")
        return relay

    if WORDS[0] == "answers":
        await drain(), await sleep(2)
    since = now()
    for browser, device, credential in zip(browsers, DEVICES, credentials, strict=False):
        pages.append(page := Page("page", device, browser))
        page.tell(join={"credential": credential, "window": 256, "video": False})
    need(await until(lambda: all(it.saw("resumed") for it in pages), 40), "the pages did not load")
    if WORDS[0] == "leaves":
        need(await until(lambda: is_up(pages, since), 20), "the call did not connect")
        relay = await drain()
        await sleep(30)
        edge, callers = pages[1].saw("admitted", "route")[-1]["edge"], stage.world.status(relay)["callers"]
        return edge == relay or callers > 0, f"30 s after the drain the page's edge is {edge}, and {relay} has {callers} callers"
    began = now()
    await until(lambda: is_up(pages, since), PATIENCE_S)
    return not is_up(pages, since), f"{'connected' if is_up(pages, since) else 'not connected'} after {now() - began:.1f} s. The pages were told {told(pages, since)}"


async def with_browsers(stage):
    browsers = [Browser(), Browser()]
    for it, device, name in zip(browsers, DEVICES, ("chromium", os.environ.get("BROWSER", "firefox")), strict=False):
        await it.launch(device, ["node", f"{HERE}/page.mjs", name], it.on)
    try:
        need(await until(lambda: all(it.is_ready for it in browsers), 80), "the browsers did not start")
        return await story(stage, browsers)
    finally:
        for it in browsers:
            it.writer.close()
        await asyncio.wait([it.reading for it in browsers], timeout=15)


play(lambda: need(WORDS[:1] in (["answers"], ["leaves"]), "name a case") and Stage({"london": [1, 1], "paris": [1, 1, 1]}, devices=["london", "paris"]).run(with_browsers))
