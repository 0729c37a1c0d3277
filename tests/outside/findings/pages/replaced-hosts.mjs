// Two pages are in a call. Each site gets two new relays, and then the old ones are removed one at a time, as the runbook says. At last one page is loaded again.
// Usage: node replaced-hosts.mjs [--control]. With --control the call is placed after the new relays were added.
import fs from "node:fs";
import path from "node:path";
import { Fleet, Tab, chromium, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";

main(async () => {
  const fleet = await Fleet.start({ stores: 0 });
  // The one-file mailbox is tied to its host, and has no part in this.
  const directory = path.join(fleet.folder, "directory.toml");
  for (const edit of [(it) => it.replace("one_file = true", "one_file = true\nretiring = true"), (it) => it.slice(0, it.indexOf("[[cell]]"))]) {
    fs.writeFileSync(directory, edit(fs.readFileSync(directory, "utf8")));
    fleet.run("publish", "--wait");
  }
  const hosts = path.join(fleet.folder, "..", "hosts");
  const publish = () => (fleet.run("fleet", "hosts", "--out", "fleet"), fleet.run("publish"));
  async function grow() {
    const added = ["london/2", "london/3", "paris/2", "paris/3"].map((name, n) => [name, `127.9.0.${20 + n}`]);
    fs.appendFileSync(hosts, added.map(([name, ip]) => `${ip} ${name.split("/")[0]} tcp=8443 web=ws://${ip}:8443\n`).join(""));
    publish();
    for (const [name, ip] of added) fleet.hosts.set(name, ip), fleet.start(name);
    await fleet.serving(added.map(([name]) => name));
    fleet.run("publish");
  }
  if (isControl) await grow();
  const browser = await chromium();
  const [a, b] = await Promise.all(fleet.mint().map((it) => Tab.open(browser, it.party, it)));
  await Promise.all([a.join(), b.join()]);
  await need("audio", async () => a.last("admitted") && (await a.hears()) && b.hears());
  if (!isControl) await grow();
  await sleep(10_000);
  for (const name of fleet.relays) {
    await fleet.kill(name, "SIGTERM");
    fs.writeFileSync(hosts, fs.readFileSync(hosts, "utf8").replace(new RegExp(`^${fleet.hosts.get(name)} .*\n`, "m"), ""));
    publish();
    log("removed", name);
    await sleep(5000);
  }
  const isHeard = async () => (await a.hears()) && b.hears();
  const [outlives, gaps] = [await isHeard(), [a, b].flatMap((it) => it.all("gap").map(({ gapMs }) => gapMs))];
  await a.reload();
  const isBack = outlives && (await isHeard());
  return [!isBack || gaps.some((it) => it > 1000), `heard after the replacement: ${outlives}, with gaps of [${gaps}] ms; after a reload: ${isBack}`];
});
