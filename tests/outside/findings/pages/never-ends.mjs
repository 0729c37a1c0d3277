// A's device sleeps for 75 s. B's page ends as `lost`, and its app joins again. It sends a small message every 2 s (control: none after A wakes).
// A wakes, and is `lost`: its connection is closed. Its app would join again at `ended`.
import { Fleet, Tab, chromium, device, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
main(async () => {
  const fleet = await Fleet.start(), pair = fleet.mint(), [fronted, offline] = await device(pair[0]), browser = await chromium();
  const [a, b] = [await Tab.open(browser, "A", fronted), await Tab.open(await chromium(), "B", pair[1])];
  await Promise.all([a.join(), b.join()]), await need("admission", () => a.last("admitted") && b.last("admitted")), await need("audio", () => a.hears());
  a.isQuiet = b.isQuiet = true;
  const online = offline(); process.kill(-browser.process().pid, "SIGSTOP");
  await need("B's end", () => b.last("ended"), 80_000), log("B ended", b.last("ended").reason), await b.reload(), await sleep(5000);
  online(), process.kill(-browser.process().pid, "SIGCONT");
  const woke = Date.now();
  while (!a.last("ended") && Date.now() < woke + 90_000) isControl || (await b.send("typing")), await sleep(2000);
  const end = a.last("ended"), told = a.events.filter((it) => it.at > woke && it.name !== "message").map((it) => it.name);
  if (end) await a.reload();
  const hears = [await a.hears(8000), await b.hears(3000)];
  return [hears.includes(false), `${Math.round((Date.now() - woke) / 1000)} s after A woke: A ended ${end?.reason}, was told [${told}] and ${a.bodies.length} messages; B has ended ${b.all("ended").length} time; A and B hear: ${hears}`];
});
