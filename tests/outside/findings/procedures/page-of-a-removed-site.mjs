// A site is removed by the runbook. Usage, from the root of a checkout: node page-of-a-removed-site.mjs mail|stolen [--control]
// mail:   A (paris) has three messages acknowledged for B (amsterdam), and hangs up. No call is left. The site goes. B opens its page, with a good token.
// stolen: amsterdam's only relay is removed as under "A stolen relay", during a call in Chromium. Then each page sends a message.
// With --control that relay is only stopped, and stays listed.
import fs from "node:fs";
import path from "node:path";
import { CASE, Fleet, Load, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";

main(async () => {
  const fleet = await Fleet.start({ lone: "amsterdam" });
  const file = (name) => path.join(fleet.folder, "..", name);
  fleet.run("mint", "--pages", "--from", "paris", "--to", "amsterdam", "a", "b");
  const credentials = ["a", "b"].map((it) => JSON.parse(fs.readFileSync(file(it))));
  const remove = () => {
    if (isControl) return;
    fs.writeFileSync(file("hosts"), fs.readFileSync(file("hosts"), "utf8").replace(/^.* amsterdam .*\n/m, ""));
    fleet.run("fleet", "hosts");
    log(fleet.run("publish", "--wait").trim());
  };
  const names = (page) => JSON.stringify([...new Set(page.events.map((it) => it.name))]);
  if (CASE === "mail") {
    const a = await Load.join("a", credentials[0]);
    for (const body of ["one", "two", "three"]) a.call.send(body);
    await need("acknowledgements", () => a.acked === 3);
    a.call.hangUp();
    await need("A's end", () => a.last("ended"), 70_000);
    await fleet.kill("amsterdam/0", "SIGTERM");
    remove();
    log("B's edges:", credentials[1].edges.map((it) => it.name).join(" "));
    const b = await Load.join("b", credentials[1]);
    await until(() => b.last("ended"), 90_000);
    return [b.bodies.length < 3, `B got ${b.bodies.length} of 3 acknowledged messages; its events were ${names(b)}`];
  }
  const browser = await chromium();
  const [a, b] = await Promise.all(credentials.map((it) => Tab.open(browser, it.party, it)));
  await Promise.all([a.join(), b.join()]);
  await need("audio", async () => a.last("admitted") && (await a.hears()) && b.hears());
  await sleep(10_000);
  remove();
  await fleet.kill("amsterdam/0");
  await sleep(10_000);
  const isHeard = (await a.hears(3000)) && (await b.hears(3000));
  await Promise.all([a.send("from a"), b.send("from b")]);
  await until(() => (a.bodies.length && b.bodies.length) || (a.last("ended") && b.last("ended")), 100_000);
  const ends = [a, b].map((it) => it.last("ended")?.reason ?? "no");
  const isStillHeard = (await a.hears(3000)) && (await b.hears(3000));
  return [!isStillHeard || !b.bodies.length, `audio: ${isHeard}, and at the end: ${isStillHeard}; A had ${a.acked} acknowledged, B got ${b.bodies.length}; A got ${a.bodies.length}; ended: ${ends}`];
});
