// A's device is offline for some seconds, and then back. Usage: offline.mjs chromium|firefox drop|reject [SECONDS...] [--control]. In the control it is 3 s.
// With `reject` its attempts to connect fail at once, as they do when a device has no route.
import { execFileSync } from "node:child_process";
import { CASE, Fleet, PACKAGE, Tab, delayed, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
import { browser, describe, gets, start } from "./web.mjs";
const [how = "drop", ...given] = process.argv.slice(3).filter((it) => !it.startsWith("--")), lengths = isControl ? [3, 3] : given.length ? given : [12, 25], nft = (input) => execFileSync("nft", ["-f", "-"], { input });
main(async () => {
  const { Nat, OWN_IP } = await import(`${PACKAGE}/test/nat.mjs`), fleet = await Fleet.start(), [own, other] = [await browser(CASE), await browser("c")], calls = [];
  for (const seconds of lengths) {
    const pair = fleet.mint(), nat = new Nat(), fronted = await delayed(await nat.front(pair[0]), 0), [a, b] = [await Tab.open(own, "A", fronted), await Tab.open(other, "B", pair[1])];
    a.isQuiet = b.isQuiet = true, await Promise.all([start(a), start(b)]), await need("audio", async () => (await gets(a)) && gets(b)), calls.push({ a, b, nat, fronted, seconds });
  }
  await sleep(3000);
  const seen = await Promise.all(calls.map(async ({ a, b, nat, fronted, seconds }, n) => {
    const [udp, tcp] = [fronted.edges.map((it) => it.address.split(":")[1]), fronted.edges.map((it) => new URL(it.web).port)];
    const rules = [`ip daddr ${OWN_IP} udp sport { ${udp} } drop`, `ip daddr ${OWN_IP} udp dport { ${udp} } drop`, `tcp dport { ${tcp} } ${how === "reject" ? "reject with tcp reset" : "drop"}`, `tcp sport { ${tcp} } tcp flags & rst == 0 drop`];
    await a.page.evaluate(() => { const began = Date.now(); window.states = []; peer.addEventListener("iceconnectionstatechange", () => states.push(`${peer.iceConnectionState}@${((Date.now() - began) / 1000).toFixed(1)}`)); });
    nft(`table inet off${n} { chain it { type filter hook input priority 0;\n${rules.join("\n")}\n}\n}\n`), await sleep(seconds * 1000), nft(`delete table inet off${n}\n`);
    const [back, mark] = [Date.now(), performance.now()];
    await Promise.all([a.send("back"), b.send("there?")]).catch(() => {});
    await until(() => a.bodies.length && b.bodies.length && nat.audio.at(-1) > mark, 70_000), await sleep(6000);
    const hears = await Promise.all([a, b].map((it) => gets(it, "audio", 3000)));
    log(`offline ${seconds} s: audio after ${Math.round(nat.audio.find((it) => it > mark) - mark)} ms, messages after ${[a, b].map((it) => it.last("message")?.at - back)} ms; ended: ${[a, b].map((it) => it.last("ended")?.reason)}; hear: ${hears}`, hears.includes(false) ? await describe(a) : "");
    log(`offline ${seconds} s: A's states:`, await a.page.evaluate(async () => `${states.join(" ")}; DTLS ${peer.getSenders()[0].transport?.state}; bytes sent on its pair: ${[...(await peer.getStats()).values()].find((it) => it.selected)?.bytesSent}`), "; errors:", a.all("error").length + b.all("error").length);
    if (hears.includes(false)) log(`offline ${seconds} s: 30 s later B hears ${await gets(b, "audio", 30_000)}`);
    return hears.includes(false);
  }));
  return [seen.includes(true), `${seen.filter(Boolean).length} of ${seen.length} calls did not go on`];
});
