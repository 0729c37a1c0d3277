// A's listener shows confirm() for each message (control: it does not), but never a second one over the first. The user answers at once. B sends six at a time. The page itself counts its listener's calls.
// Usage: dialog-repeats.mjs firefox|chromium [--control].
import { CASE, Fleet, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
import { browser, gets, open, start } from "./web.mjs";
main(async () => {
  const [fleet, one, other] = await Promise.all([Fleet.start(), browser(CASE), browser("c")]), pair = fleet.mint(), [a, b] = [await open(one, "A", pair[0]), await open(other, "B", pair[1])];
  a.isQuiet = b.isQuiet = true;
  await Promise.all([start(a), start(b)]), await need("audio", async () => (await gets(a)) && gets(b));
  let shown = 0;
  a.page.on("dialog", (it) => (shown++, sleep(120).then(() => it.accept()).catch(() => {})));
  await a.page.evaluate((is) => { window.calls = []; let depth = 0; call.on("message", ({ body }) => { calls.push([body, depth++]); try { is || depth > 1 || confirm(body); } finally { depth--; } }); }, isControl);
  let sent = 0;
  for (const end = Date.now() + 45_000; Date.now() < end; await sleep(200)) {
    await b.page.evaluate(async (n) => { for (const k of [1, 2, 3, 4, 5, 6]) call.send(`${n + k}`), await new Promise((it) => setTimeout(it, Math.random() * 60)); }, sent), (sent += 6);
    await until(() => a.bodies.includes(`${sent}`), 10_000);
  }
  await until(() => b.acked === sent, 8000), await sleep(3000);
  const calls = await a.page.evaluate(() => calls), twice = calls.filter(([it], at) => calls.findIndex(([other]) => other === it) < at);
  log(calls.map(([it, depth]) => it + "*".repeat(depth)).join(" "), "(* is from within a dialog)", JSON.stringify(await a.page.evaluate(() => call.counts)), a.last("error")?.message, a.last("ended")?.reason);
  const lost = Array.from({ length: b.acked }, (_, n) => `${n + 1}`).filter((n) => !calls.some(([it]) => it === n));
  return [twice.length + lost.length > 0, `${sent} sent, ${b.acked} acknowledged, never handed over: [${lost}], ${calls.length} calls of the listener, ${twice.length} repeats, ${shown} dialogs`];
});
