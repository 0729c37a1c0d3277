// No case: random histories of a room of two in Chromium and a phone, with a checker. `histories.mjs run SEED SECONDS`
// People write, reload, close their tabs, leave and come back, while relays crash. In the end all come back, and wait for their mail.
/* global room -- these are the page's */
import { load, log, main, sleep } from "../apps/rig.mjs";
import { Phone, Tab, startWorld } from "./tabs.mjs";
const { until } = await load("test/lab.mjs");

let state = Number(process.argv[3]) * 7919 + 1;
const random = () => (state = (state * 48271) % 2147483647) / 2147483647;
const pick = (list) => list[Math.floor(random() * list.length)];

/** Runs in the page. A message names its sender, its receiver and its call, and is noted when it is acknowledged. */
function write([from, count]) {
  for (const [to, call] of room.calls) {
    call.tag ??= crypto.randomUUID();
    const body = `${from} ${to} ${call.tag} ${count}`;
    const seq = call.send(body);
    const stop = call.on("acked", (it) => it.seq >= seq && (stop(), globalThis.note({ name: "safe", body })));
  }
}

await main({
  async run(test) {
    const { lab, meet, newDevice } = await startWorld(test);
    const tabs = [];
    const open = async (...what) => (what[1] === "cy" ? Phone : Tab).open(...what).then((tab) => (tabs.push(tab), tab));
    const people = [];
    for (const name of ["ada", "bob", "cy"]) people.push(await open(await newDevice(), name, pick(["london", "paris"]), { isLasting: name === "cy" || random() < 0.4, keepsMessages: true }));
    const backend = await meet(people);
    const end = Date.now() + 1000 * Number(process.argv[4]);
    let [count, steps] = [0, 0];
    async function live(place) {
      while (Date.now() < end) {
        let tab = people[place];
        for (let left = 1 + random() * 6; left > 0; left--) await tab.page.evaluate(write, [tab.name, ++count]).then(() => sleep(random() * 1200));
        const [leaves, way] = [random() < 0.5, pick(["reload", "close", "hang up", "stay"])];
        log(tab.name, way, leaves ? "and leaves" : "", ++steps);
        if (way === "hang up") await tab.page.evaluate(() => room.hangUp()).then(() => sleep(random() * 1000));
        if (way !== "stay") await (way === "close" ? tab.close() : tab.unload());
        if (leaves || way === "hang up") await backend.leave(tab).then(() => backend.tell(tab));
        await sleep(random() * 4000);
        if (way === "close") {
          const next = await open(tab.device, tab.name, tab.site, tab.options);
          backend.members = backend.members.map((it) => (it === tab ? next : it));
          tab = people[place] = next;
        } else if (way !== "stay") await tab.start();
        if (way !== "stay" && random() < 0.3) await tab.update([]).then(() => sleep(random() * 1500));
        await (backend.members.includes(tab) ? backend.tell(tab) : backend.enter(tab));
      }
    }
    async function crash() {
      for (await sleep(15_000); Date.now() < end; await sleep(25_000)) await lab.fault("crash", pick(lab.cluster.relays).name, 5).catch((it) => log(String(it)));
    }
    await Promise.all([...people.keys()].map(live).concat(crash()));
    const noted = (name) => tabs.flatMap((tab) => tab.events(name).map((it) => ({ ...it, at: tab.name })));
    await sleep(5000);
    const kept = (await Promise.all(people.slice(0, 2).map((it) => it.page.evaluate(() => Object.keys(localStorage))))).flat();
    const untold = () => noted("safe").filter(({ body }) => !noted("message").some((it) => it.body === body)).map((it) => it.body);
    const lost = () => untold().filter((body) => !kept.includes(`noted ${body}`));
    await until("the mail", () => lost().length === 0, 150_000).catch(() => {});
    const [seen, last, wrong] = [new Set(), new Map(), []];
    for (const { body, at, peer, mayBeRepeat } of noted("message")) {
      const [from, to, tag, number] = body.split(" ");
      if (from !== peer || to !== at) wrong.push(`astray: ${body}`);
      if (seen.has(body) && !mayBeRepeat) wrong.push(`twice: ${body}`);
      if (!seen.has(body) && Number(number) < last.get(tag)) wrong.push(`out of order: ${body}`);
      if (!seen.has(body)) last.set(tag, Number(number));
      seen.add(body);
    }
    log("endings", noted("room ending").filter((it) => it.reason !== "hung-up"), "errors", [...new Set([...noted("error"), ...noted("room error")].map((it) => it.message))]);
    log("heard", await backend.allHear(20_000).then(() => "by all", String), "settled", await Promise.all(people.map((it) => it.hangUp().then((it) => it.isSettled, String))));
    const words = `${steps} steps, ${noted("safe").length} acknowledged, ${seen.size} delivered, ${noted("message").length - seen.size} repeats, ${untold().length - lost().length} only in a closed tab's storage`;
    return [lost().length + wrong.length > 0, `${words}; lost ${JSON.stringify(lost())}; ${JSON.stringify(wrong)}`];
  },
});
