// A is a page in Firefox. Its edge is killed, and nothing else fails. Usage: firefox-hold.mjs CASE [--control]. In the control the kill comes 3 s later.
// start: as soon as the call has audio. tab: as soon as a new tab of A has audio. online: 0.3 s after an `online` event.
import { CASE, Fleet, PACKAGE, Tab, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";
import { browser, gets, start } from "./web.mjs";
main(async () => {
  const { Nat } = await import(`${PACKAGE}/test/nat.mjs`), fleet = await Fleet.start({ stores: 0 }), [firefox, chromium] = [await browser("f"), await browser("c")], gaps = [];
  for (let n = 0; n < 6; n++) {
    const [pair, nat] = [fleet.mint(), new Nat()], fronted = await nat.front(pair[0]);
    const tabs = [await Tab.open(firefox, "A", fronted), await Tab.open(chromium, "B", pair[1])];
    let [a] = tabs;
    await Promise.all(tabs.map((it) => start(it))), await need("audio", () => gets(a));
    if (CASE !== "start") await sleep(3000);
    if (CASE === "tab") tabs.push((a = await Tab.open(firefox, "A2", fronted))), await start(a), await need("audio", () => gets(a));
    if (CASE === "online") await a.page.evaluate(() => dispatchEvent(new Event("online"))), await sleep(300);
    await need("admission", () => a.last("admitted")), await sleep(isControl ? 3000 : 100);
    const port = await a.page.evaluate(async () => { const { statsOf, selectedCandidate } = await import("/src/arrivals.js"); return selectedCandidate(await statsOf(peer), "remoteCandidateId").port; });
    const [edge, since] = [fronted.edges.find((it) => it.address.endsWith(`:${port}`)).name, performance.now()];
    await fleet.kill(edge), await sleep(1500), await need("audio", () => gets(a)), gaps.push(nat.gapSince(since)), log("gap", gaps.at(-1));
    await Promise.all(tabs.map((it) => it.page.close())), fleet.start(edge), await fleet.serving([edge]), await sleep(1000);
  }
  return [gaps.some((it) => it > 1000), `gaps of ${gaps} ms`];
});
