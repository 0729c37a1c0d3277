// A's app shows confirm() in a healthy call, and its user answers after 65 s (control: 45 s). Nothing fails, and audio flows both ways all the while.
// Usage: dialog.mjs chromium|firefox [CALLS] [--control]
import { CASE, Fleet, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
import { browser, gets, open, start } from "./web.mjs";
main(async () => {
  const fleet = await Fleet.start(), other = await browser("c"), calls = [];
  for (let n = 0; n < Number(process.argv[3] > 0 ? process.argv[3] : 2); n++) {
    const pair = fleet.mint(), [a, b] = [await open(await browser(CASE), `A${n}`, pair[0]), await open(other, `B${n}`, pair[1])];
    await Promise.all([start(a), start(b)]), await need("audio", async () => (await gets(a)) && gets(b)), calls.push([a, b]);
  }
  const seen = await Promise.all(calls.map(async ([a, b]) => {
    const dialog = new Promise((resolve) => a.page.once("dialog", resolve));
    await a.page.evaluate(() => call.on("message", ({ body }) => call.send(`${confirm(body)}`)) && 0), await b.send("Allow recording?");
    const [shown, before] = [await dialog, await b.heard()];
    await sleep(isControl ? 45_000 : 65_000);
    const [during, isFlowing] = [(await b.heard()) - before, await b.hears(1500)];
    await shown.accept(), await until(() => a.last("ended"), 10_000);
    const hears = [await gets(a, "audio", 3000), await gets(b, "audio", 3000)];
    log(`B heard ${during} packets while the dialog was open; afterwards A ended ${a.last("ended")?.reason}, and A and B hear: ${hears}`);
    return isFlowing && hears.includes(false);
  }));
  return [seen.includes(true), `${seen.filter(Boolean).length} of ${seen.length} healthy calls ended`];
});
