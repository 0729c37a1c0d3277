// B's browser is stopped and offline for 65 s (control: 40 s), as on a locked phone. A says goodbye meanwhile. B then wakes, and is reloaded twice.
import { Fleet, Tab, chromium, device, isControl, main, need, sleep } from "../../../rig/pages.mjs";
main(async () => {
  const fleet = await Fleet.start(), pair = fleet.mint(), [fronted, offline] = await device(pair[1]), browser = await chromium();
  const [a, b] = [await Tab.open(await chromium(), "A", pair[0]), await Tab.open(browser, "B", fronted)];
  await Promise.all([a.join(), b.join()]), await need("admission", () => a.last("admitted") && b.last("admitted")), await sleep(2000);
  const online = offline(); process.kill(-browser.process().pid, "SIGSTOP");
  await sleep(6000), await a.send("bye"), await a.hangUp(), await sleep(isControl ? 34_000 : 59_000);
  online(), process.kill(-browser.process().pid, "SIGCONT");
  for (const n of [1, 2, 3]) await need("an end", () => b.all("ended").length === n, 40_000), n < 3 && (await b.reload());
  const ends = b.all("ended");
  return [ends.some((it) => it.reason === "lost" && it.isSettled), `A ended ${a.last("ended")?.reason}; B got ${b.bodies}, and its loads ended ${ends.map((it) => `${it.reason}/${it.isSettled}`)}`];
});
