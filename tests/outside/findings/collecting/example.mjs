// examples/calling in Chromium. One tab reaches the backend through a proxy, which can be down. The relays stay in reach.
//   ringing     The caller's proxy is down for 7 s, from just before the callee answers. With --control, from just after.
//   second-tab  In a call, Bob's proxy is down for 7 s, and he opens the app in another tab. With --control he does not.
//   next-user   Bob goes back to the first page, and Ada writes and hangs up. Dan signs in there, and reloads. With --control, in a new tab.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { isControl, load, main, sleep } from "../apps/rig.mjs";
const [{ Browser }, { Device, all, startApp }, { Lab }] = await Promise.all(["browser", "device", "lab"].map((it) => load(`test/${it}.mjs`)));

const LONDON = "51.5,-0.1";

async function start(test) {
  const [lab, browser] = await Promise.all([Lab.start(test, { sites: ["london", "paris"] }), Browser.start(test)]);
  const url = new URL(await startApp(test, lab));
  const [sockets, proxy] = [new Set(), { isDown: false }];
  const server = createServer((near) => (proxy.isDown ? near.destroy() : (sockets.add(near), pipeline(near, connect(url.port, "127.0.0.1"), near, () => {}))));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  proxy.down = async (ms) => {
    proxy.isDown = true;
    sockets.forEach((it) => it.destroy());
    await sleep(ms);
    proxy.isDown = false;
  };
  const signIn = (user, isProxied) => Device.signIn(browser, isProxied ? `http://${url.hostname}:${server.address().port}/` : url.href, user, LONDON);
  return { proxy, signIn };
}

async function verdict(devices) {
  await sleep(10_000);
  const screens = await all(devices, async (it) => (await it.text("status")) || (await it.text("outcome")));
  return [screens.some((it) => it !== "Connected"), `nobody hung up, and the screens say ${JSON.stringify(screens)}`];
}

await main({
  async ringing(test) {
    const { proxy, signIn } = await start(test);
    const [ada, bob] = [await signIn("Ada", true), await signIn("Bob")];
    await ada.ring("Bob");
    await bob.shows("status", "is calling you");
    const outage = isControl ? undefined : proxy.down(7000);
    await sleep(500);
    await bob.press("answer");
    await all([ada, bob], (it) => it.shows("status", "Connected"));
    await (outage ?? proxy.down(7000));
    return verdict([ada, bob]);
  },

  async "next-user"(test) {
    const { signIn } = await start(test);
    const [ada, bob] = [await signIn("Ada"), await signIn("Bob")];
    await ada.ring("Bob");
    await bob.press("answer");
    await all([ada, bob], (it) => it.shows("status", "Connected"));
    const address = new URL(bob.page.url());
    await bob.page.goto(address.origin);
    await ada.say("only for Bob");
    await ada.hasChat("sent only for Bob");
    await ada.press("hang-up");
    address.searchParams.set("user", "Dan");
    const dan = isControl ? await signIn("Dan") : await bob.page.goto(address.href).then(() => bob);
    await sleep(2000);
    await dan.page.reload();
    await sleep(6000);
    const chat = await dan.text("messages");
    return [chat !== "", `the screen of ${await dan.text("me")} has the chat ${JSON.stringify(chat)}`];
  },

  async "second-tab"(test) {
    const { proxy, signIn } = await start(test);
    const [ada, bob, phone] = [await signIn("Ada"), await signIn("Bob", true), await signIn("Bob")];
    const address = phone.page.url();
    await phone.page.goto("about:blank");
    await phone.page.close();
    await ada.ring("Bob");
    await bob.press("answer");
    await all([ada, bob], (it) => it.shows("status", "Connected"));
    const page = await ada.page.browser().newPage();
    const outage = proxy.down(7000);
    if (!isControl) await page.goto(address);
    await outage;
    return verdict([ada, bob]);
  },
});
