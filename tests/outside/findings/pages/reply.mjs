// Usage, from a checkout's root: node reply.mjs live|stored [--control]
// B's only listener acts on a message, and then answers it with `call.send` (control: it does not answer).
// live: A sends three and hangs up. stored: A does so before B joins, and has all three acknowledged.
import { CASE, Fleet, Tab, chromium, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";
const listen = (tab) => tab.page.evaluate(async (credential, answers) => {
  const { join } = await import("/src/index.js");
  window.call = join(credential, new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
  for (const name of ["admitted", "acked", "error", "ended", "refused"]) call.on(name, (fields) => report({ name, ...fields }));
  call.on("message", (it) => { report({ name: "message", ...it }); if (answers) call.send("got " + it.seq); });
}, tab.credential, !isControl);
main(async () => {
  const fleet = await Fleet.start(), pair = fleet.mint(), browser = await chromium();
  const [a, b] = [await Tab.open(browser, "A", pair[0]), await Tab.open(await chromium(), "B", pair[1])];
  await a.join();
  if (CASE === "live") await listen(b), await need("admission", () => a.last("admitted"));
  await a.page.evaluate(() => { for (const n of [1, 2, 3]) call.send(`order ${n}`); call.hangUp(); });
  if (CASE !== "live") await need("A's end", () => a.last("ended")), await listen(b);
  await need("the end", () => b.last("ended"), 45_000);
  for (let n = 0; n < 2 && !b.last("ended").isSettled; n++) await b.page.reload(), await listen(b), await sleep(5000);
  return [b.bodies.join() !== "order 1,order 2,order 3", `A had ${a.acked} acked; B's app was handed ${JSON.stringify(b.bodies)}; B's first end: ${JSON.stringify(b.all("ended")[0])}`];
});
