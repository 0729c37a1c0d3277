// Usage, from a checkout's root: node packing.mjs CASE [SEED]. Pages ring, talk and hang up in a cell that shelves at once.
// The callees of the missed calls come at the end. Every acknowledged message must come once and in order, with no error.
//
// upgrade  The stores and then the relays are upgraded from $V_6A4C57E6, one at a time. With $PACKAGE, some pages use that package.
// faults   One store after another is killed or paused, and every second one loses its disk.
import fs from "node:fs";
import path from "node:path";
import { CASE, Fleet, Load, PACKAGE, PROGRAM, main, memory, sleep, until, use } from "../../../rig/pages.mjs";

let seed = Number(process.argv[3]) || 1;
const random = () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;
const pick = (list) => list[Math.floor(random() * list.length)];
const join = (credential) => Load.join("", credential, memory(), true, pick([PACKAGE, process.env.PACKAGE ?? PACKAGE]));
const ended = (load) => until(() => load.last("ended"), 90_000);

/** The caller's part, and the callee's if that answers at once. */
async function place(fleet) {
  const [forA, forB] = fleet.mint();
  const said = Array.from({ length: pick([1, 1, 3]) }, (_, n) => `${n}${"x".repeat(pick([200, 200, 4000]))}`);
  const call = { forB, said, a: await join(forA) };
  said.forEach((text) => call.a.call.send(text));
  await until(() => call.a.acked === said.length, 60_000);
  if (random() < 0.4) await answer(call, false);
  call.a.call.hangUp();
  await Promise.all([call.a, call.b ?? call.a].map(ended));
  return call;
}

async function answer(call, isLate) {
  call.b = await join(call.forB);
  await (isLate ? ended(call.b) : until(() => call.b.bodies.length === call.said.length, 60_000));
}

const cases = {
  async upgrade(fleet, present) {
    use(present);
    for (const name of [...fleet.stores, ...fleet.relays]) {
      await sleep(12_000);
      await fleet.kill(name, "SIGTERM");
      fleet.start(name);
      await fleet.serving([name]);
    }
  },
  async faults(fleet) {
    for (let round = 0; round < 8; round++) {
      const name = pick(fleet.stores);
      await sleep(4000 + 6000 * random());
      if (round % 4 === 3) {
        fleet.signal(name, "SIGSTOP");
        await sleep(5000);
        fleet.signal(name, "SIGCONT");
      } else {
        await fleet.kill(name);
        if (round % 2 === 0) fs.rmSync(path.join(path.dirname(fleet.file(name)), "data"), { recursive: true });
        fleet.start(name);
      }
      await fleet.serving(fleet.stores);
    }
  },
};

/** How many fragments have keys of their own. */
async function countFragments(fleet) {
  const body = JSON.stringify({ key: btoa("m"), range_end: btoa("n"), keys_only: true });
  const answer = await fetch(`http://${fleet.hosts.get(fleet.stores[0])}:2379/v3/kv/range`, { method: "POST", body });
  return ((await answer.json()).kvs ?? []).filter(({ key }) => atob(key).length > 10).length;
}

await main(async () => {
  const present = PROGRAM;
  if (CASE === "upgrade") use(process.env.V_6A4C57E6);
  const crowd = (file) => fs.writeFileSync(file, `shelve_above = 0\n${fs.readFileSync(file, "utf8")}`);
  const fleet = await Fleet.start({ edit: (it) => it.stores.forEach((name) => crowd(it.file(name))) });
  const placed = [];
  const timer = setInterval(() => placed.push(place(fleet)), 300);
  await cases[CASE](fleet, present);
  await sleep(15_000);
  clearInterval(timer);
  const calls = await Promise.all(placed);
  await sleep(15_000);
  const [missed, keys] = [calls.filter((it) => !it.b), await countFragments(fleet)];
  for (let from = 0; from < missed.length; from += 20) await Promise.all(missed.slice(from, from + 20).map((it) => answer(it, true)));
  const isWell = (load) => load.last("ended")?.isSettled && load.all("error").length === 0;
  const bad = calls.filter(({ a, b, said }) => a.acked < said.length || `${b.bodies}` !== `${said}` || ![a, b].every(isWell));
  bad.slice(0, 3).forEach(({ a, b }) => console.log(JSON.stringify([a.events, b.events], (key, it) => (key === "body" ? it.length : it))));
  const waiting = missed.flatMap((it) => it.said).reduce((sum, text) => sum + Math.ceil(text.length / 690), 0);
  const saw = `${bad.length} of ${calls.length} calls went wrong; ${missed.length} were missed, with ${waiting} fragments; ${keys} had keys`;
  return [bad.length > 0 || (CASE === "faults" && keys > waiting / 2), saw];
});
