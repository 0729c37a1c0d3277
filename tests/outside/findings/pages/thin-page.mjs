// A page behind a thin line: the kernel's own shaper with a queue of 200 ms, and real TCP. No fault. The control's line has 10 Mbit/s.
// Usage: node thin-page.mjs mail|up|down [--control]; KBPS, COUNT, BYTES; NODE=1 runs the package under Node, not in Chromium.
//   mail: A leaves acknowledged messages and hangs up. B then joins on a thin downlink.
//   up:   in a call, A says them and hangs up, on a thin uplink.     down: the same, with B on a thin downlink.
import { execSync } from "node:child_process";
import { CASE, Fleet, Load, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
const [KBPS, COUNT, BYTES] = [isControl ? 10000 : +(process.env.KBPS ?? (CASE === "mail" ? 400 : 256)), +(process.env.COUNT ?? (CASE === "mail" ? 30 : 7)), +(process.env.BYTES ?? 16000)];
const sh = (text, input) => execSync(text, { input, encoding: "utf8" });
main(async () => {
  sh("ip link set lo mtu 1500 gso_max_segs 1");
  const fleet = await Fleet.start(), pair = fleet.mint();
  const open = async (name, credential) => {
    if (!process.env.NODE) return Object.assign(await Tab.open(await chromium(), name, credential), { isQuiet: !process.env.LOUD });
    const it = { join: async () => { const load = await Load.join(name, credential, undefined, !process.env.LOUD); return Object.assign(load, { send: (b) => load.call.send(b), hangUp: () => load.call.hangUp() }); } };
    return it;
  };
  const shape = (match) => {
    sh(`tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate 1gbit quantum 1500 && tc qdisc add dev lo parent 1:10 tbf rate ${KBPS}kbit burst 3100 latency 200ms`);
    sh("nft -f -", `table inet shape { chain it { type filter hook postrouting priority 0; ${match} meta priority set 1:10\n}\n}\n`);
  };
  let [a, b] = [await open("A", pair[0]), await open("B", pair[1])];
  const words = Array.from({ length: COUNT }, (_, n) => `${n}`.padEnd(BYTES, "."));
  const sayAll = async () => { for (const it of words) await need("room", async () => { try { return await a.send(it); } catch {} }, 60_000); };
  a = await a.join();
  if (CASE === "mail") {
    await sayAll(), await need("acknowledgements", () => a.acked === COUNT, 90_000), await a.hangUp(), await need("A's end", () => a.last("ended"));
    shape("tcp sport 8443"), (b = await b.join());
  } else {
    b = await b.join(), await sleep(4000);
    shape(CASE === "up" ? "ip daddr { 127.9.0.1, 127.9.0.2 } tcp dport 8443" : "ip saddr { 127.9.0.3, 127.9.0.4 } tcp sport 8443");
    await sayAll(), await a.hangUp();
  }
  const began = Date.now(), end = (it) => `${it.last("ended")?.reason}, isSettled ${it.last("ended")?.isSettled}`;
  await until(() => a.last("ended") && b.last("ended"), +(process.env.WAIT_S ?? 120) * 1000);
  const carried = sh("tc -s class show dev lo").match(/Sent (\d+)/)[1] >> 10;
  return [b.bodies.length < COUNT || !b.last("ended")?.isSettled, `${CASE} ${COUNT}x${BYTES} at ${KBPS} kbit/s, ${((Date.now() - began) / 1000).toFixed(0)} s, ${carried} kB carried: A had ${a.acked} acked (${end(a)}); B got ${b.bodies.length} (${end(b)})`];
});
