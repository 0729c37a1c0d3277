// Usage, from a checkout's root: node after-expiry.mjs CASE [--control]. In the control the token does not expire.
import { CASE, Fleet, Tab, chromium, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";
const cases = {
  // B rings and navigates away. A leaves a message and hangs up. B comes back after the expiry.
  async "peer-hung-up"(a, b) {
    await b.join(), await sleep(2000), await b.page.reload();
    await a.join(), await a.send("bye"), await a.hangUp(), await need("A's end", () => a.last("ended"));
    await expiry(), await b.join(), await need("B's end", () => b.last("ended"));
    return [b.last("ended").reason !== "peer-hung-up", `B got ${b.bodies}, and ended as ${b.last("ended").reason}`];
  },
  // A rings, and says something in time, just before it is unloaded. It is loaded again after the expiry.
  async unsent(a, b) {
    await a.join(), await sleep(2000);
    await a.page.evaluate(() => addEventListener("pagehide", () => call.send("call me back")));
    await a.page.reload(), await expiry(), await a.join(), await until(() => a.acked, 8000);
    return [!a.acked, `A: ${JSON.stringify(await a.page.evaluate(() => call.counts))}, ended ${a.last("ended")?.reason}`];
  },
  // A rings beyond the expiry, with localStorage. Its user opens the link again (control: does not).
  async "second-tab"(a, b, browser) {
    a.storage = "localStorage";
    await a.join(), await expiry();
    const again = await Tab.open(browser, "A2", a.credential, "localStorage");
    isControl || (await again.join()), await sleep(5000);
    return [!!a.last("ended"), `the tab that rang: ${a.last("ended")?.reason ?? "rings on"}; the second: ${again.last("ended")?.reason}`];
  },
  // A rings beyond the expiry, and is reloaded.
  async reload(a) {
    await a.join(), await expiry(), await a.page.reload(), await a.join();
    await a.send("still here"), await until(() => a.acked || a.last("ended"), 10_000);
    return [!a.acked, `after the reload A ${a.last("ended")?.reason ?? "rings on"}, and has ${a.acked} acknowledged`];
  },
};
let expiry;
main(async () => {
  const fleet = await Fleet.start(), browser = await chromium(), other = await chromium();
  const [a, b] = [await Tab.open(browser, "A"), await Tab.open(other, "B")], at = Date.now() + 17_000;
  [a.credential, b.credential] = fleet.mint("--valid-s", isControl && CASE !== "second-tab" ? "3600" : "15");
  expiry = () => sleep(at - Date.now());
  return cases[CASE](a, b, browser);
});
