// Usage: node listeners.mjs CASE [--control]
import { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
const listen = (tab, code) => tab.page.evaluate(async (credential, code) => {
  const { join } = await import("/src/index.js");
  window.call = join(credential, new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
  for (const name of ["admitted", "acked", "error", "ended", "refused"]) call.on(name, (fields) => report({ name, ...fields }));
  call.on("message", eval(code));
}, tab.credential, code);
const cases = {
  // B answers each message, and then acts on it. A sends three and hangs up (control: a second later).
  // The hang-up overtakes them, so `send` throws in B's only listener. B is then reloaded with a listener that can't throw.
  async throws(a, b) {
    await a.join(), await listen(b, `(it) => { call.send("re: " + it.body); report({ name: "message", ...it }); }`);
    await need("admission", () => a.last("admitted"));
    await a.page.evaluate((ms) => { for (const n of [1, 2, 3]) call.send(`order ${n}`); ms ? setTimeout(() => call.hangUp(), ms) : call.hangUp(); }, isControl ? 2000 : 0);
    await need("the end", () => a.last("ended") && b.last("ended"), 40_000);
    const { isSettled } = b.last("ended");
    await b.page.reload(), await listen(b, `(it) => report({ name: "message", ...it })`), await sleep(4000);
    return [b.bodies.length < a.acked, `A had ${a.acked} acked; B's listener returned for ${b.bodies.length}, threw ${b.all("uncaught").length} times, and B ended with isSettled ${isSettled}`];
  },
  // A's main thread is busy for 65 s (control: 30 s), while audio flows both ways.
  async busy(a, b) {
    await Promise.all([a.join(), b.join()]);
    await need("audio", async () => (await a.hears()) && (await b.hears()));
    const ms = isControl ? 30_000 : 65_000, before = await b.heard();
    a.page.once("dialog", async (it) => (await sleep(ms), it.accept()));
    await a.page.evaluate(() => void (async () => { for (let n = 0; n < 1; n++) { await peer.getStats(); await new Promise((it) => setTimeout(it, 20)); confirm("Share your screen?"); } })());
    await sleep(ms + 7000);
    return [!!a.last("ended"), `B had ${(await b.heard()) - before} packets; A ended: ${a.last("ended")?.reason}`];
  },
};
main(async () => {
  const fleet = await Fleet.start({ stores: Number(process.env.STORES ?? 3) }), pair = fleet.mint();
  return cases[CASE](await Tab.open(await chromium(), "A", pair[0]), await Tab.open(await chromium(), "B", pair[1]));
});
