// A call of two pages outlasts its tokens (control: they are good for an hour). Then all relays are restarted together.
// Usage: fleet-restart.mjs CASE [--control]. reloaded: A was reloaded once after the expiry. long: the expiry was over ten minutes ago. recent: neither.
import { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
main(async () => {
  const fleet = await Fleet.start(), browsers = [await chromium(), await chromium()];
  const [a, b] = [await Tab.open(browsers[0], "A"), await Tab.open(browsers[1], "B")], minted = Date.now();
  [a.credential, b.credential] = fleet.mint("--valid-s", isControl ? "3600" : "10");
  await Promise.all([a.join(), b.join()]), await need("audio", () => a.hears());
  await sleep(minted + (CASE === "long" ? 620_000 : 15_000) - Date.now());
  if (CASE === "reloaded") await a.reload();
  await need("audio", async () => (await a.hears()) && b.hears()), await sleep(3000);
  await Promise.all(fleet.relays.map((it) => fleet.kill(it))), fleet.relays.forEach((it) => fleet.start(it)), await fleet.serving(fleet.relays);
  const since = Date.now(); log("the relays are back");
  const hears = await Promise.all([a.hears(40_000), b.hears(40_000)]), waited = Date.now() - since;
  await a.send("are you there?"), await until(() => b.bodies.length, 5000);
  return [hears.includes(false), `${waited} ms after the restart A and B hear: ${hears}; B got [${b.bodies}]; errors: ${[a, b].map((it) => it.last("error")?.message)}; ended: ${[a, b].map((it) => it.last("ended")?.reason)}`];
});
