// Two pages' call is admitted. Its issuer is removed, as the runbook says for a stolen key (control: a second is only added). Then all relays restart together.
// Usage: issuer-restart.mjs [--control], from the project's root.
import fs from "node:fs";
import { Fleet, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start(), chromium()]), pair = fleet.mint();
  const [a, b] = [await Tab.open(browser, "A", pair[0]), await Tab.open(browser, "B", pair[1])];
  await Promise.all([a.join(), b.join()]), await need("audio", () => a.hears());
  const key = fleet.run("keygen", "--kind", "issuer", "next.key").trim().split(/\s+/).at(-1).replace(/["\[\]]/g, ""), path = fleet.folder + "/directory.toml";
  for (const issuers of [`$1, "${key}"`, `"${key}"`].slice(0, 2 - isControl))
    fs.writeFileSync(path, fs.readFileSync(path, "utf8").replace(/^issuers = \[(.*)\]/m, `issuers = [${issuers}]`)), fleet.run("publish", "--wait");
  await sleep(10_000), await a.send("before"), await need("the call to outlive the removal", async () => b.bodies.length && (await a.hears()) && b.hears());
  await Promise.all(fleet.relays.map((it) => fleet.kill(it))), fleet.relays.forEach((it) => fleet.start(it)), await fleet.serving(fleet.relays), log("the relays are back");
  const hears = await Promise.all([a.hears(20_000), b.hears(20_000)]);
  await a.send("after"), await until(() => b.bodies.length > 1, 30_000);
  return [hears.includes(false) || b.bodies.length < 2, `A and B hear: ${hears}; B got [${b.bodies}]; errors: ${[a, b].map((it) => it.last("error")?.message)}; ended: ${[a, b].map((it) => it.last("ended")?.reason)}`];
});
