// Measures the package in real browsers. It prints a line for each trial; docs/use/pages.md has results.
//
//     test/isolated node test/trials.mjs [--browser firefox] [--to sydney] [--age-s 60] [--trials 10] WHAT...
//
// WHAT is a fault of A's and B's edge by turns (crash, pause, isolate or drain), or outage, freeze (of its
// whole site, which closes no socket), network, reload, rolling, refusal, turn or spare (turn with a spare connection).

import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Browser } from "./browser.mjs";
import { Lab, until } from "./lab.mjs";

const defaults = { browser: "chromium", to: "new-york", "age-s": "60", trials: "10", "down-s": "3" };
const options = Object.fromEntries(
  Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]),
);
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [ageS, trials, downS] = [values["age-s"], values.trials, values["down-s"]].map(Number);

const cleanups = [];
const scope = { after: (cleanup) => cleanups.push(cleanup) };
const sites = ["london", "paris", values.to, values.to === "sydney" ? "melbourne" : "toronto"];
const print = (line) => console.log(JSON.stringify(line));

/** Does something to a call, and prints the gaps in both parties' audio: as their NATs saw them, and as they reported. */
async function trial(what, parties, act) {
  const edges = await Promise.all(parties.map((party) => party.edge()));
  const [began, since] = [performance.now(), Date.now()];
  await act();
  await Promise.all(parties.map((party) => party.hears()));
  await sleep(1000);
  const gapMs = parties.map((party) => party.nat.gapSince(began));
  const reported = await Promise.all(parties.map((party) => party.events("gap")));
  const reportedMs = reported.map((gaps) => Math.max(0, ...gaps.filter(({ at }) => at >= since).map((it) => it.gapMs)));
  const routes = await Promise.all(parties.map((party) => party.events("route")));
  const routeMs = routes.map(
    (all, place) => all.find(({ at, edge }) => at >= since && edge !== edges[place])?.at - since,
  );
  print({ what, gapMs, reportedMs, routeMs, edges: await Promise.all(parties.map((party) => party.edge())) });
}

async function failures(lab, browser, kinds) {
  const parties = await browser.connect(await lab.call("london", values.to));
  await sleep(1000 * ageS);
  const strike = async (kind, target, party) => {
    const edge = await party.edge();
    await lab.fault(kind, target(edge), downS);
    await party.leaves(edge);
  };
  const acts = {
    outage: (party) => strike("outage", (edge) => edge.split("/")[0], party),
    freeze: async (party) => {
      const edge = await party.edge();
      const relays = lab.cluster.relays.filter(({ site }) => edge.startsWith(`${site}/`));
      await Promise.all(relays.map(({ name }) => lab.fault("pause", name, downS)));
      await party.leaves(edge);
    },
    network: (party) => party.nat.changeNetwork(),
    reload: (party) => party.reload(),
  };
  const mend = () => lab.recovery().then(() => sleep(7000));
  for (const kind of kinds) {
    if (kind === "rolling") {
      for (const { name } of lab.cluster.relays) {
        await trial(`restart of ${name}`, parties, () => lab.fault("crash", name, downS).then(mend));
      }
      continue;
    }
    for (let number = 0; number < trials; number++) {
      const party = parties[number % 2];
      await trial(`${kind} at ${party.credential.party}`, parties, () =>
        acts[kind] ? acts[kind](party) : strike(kind, String, party),
      );
      await mend();
    }
  }
}

async function refusals(browser) {
  const lab = await Lab.start(scope, { sites, linkMbps: 1 });
  for (let number = 0; number < trials; number++) {
    const parties = await Promise.all((await lab.call("london", values.to, "--video")).map((it) => browser.party(it)));
    await Promise.all(parties.map((party) => party.join()));
    const [joined, refused] = await Promise.all(
      ["joined", "refused"].map((name) => Promise.all(parties.map((it) => it.event(name)))),
    );
    const afterMs = refused.map(({ at }) => at - Math.max(...joined.map((it) => it.at)));
    print({ what: "refusal", reasons: refused.map((it) => it.reason), afterMs });
    await Promise.all(parties.map((party) => party.page.close()));
  }
}

async function turn(lab, browser, hasSpare) {
  const [page, { relays }] = [await browser.open(), lab.cluster];
  await page.evaluate((...all) => callByTurn(...all), [lab.turnServers("london"), lab.turnServers(values.to)], hasSpare);
  await sleep(1000 * ageS);
  for (let number = 0; number < trials; number++) {
    const server = await page.evaluate(() => ((longestGap = playedGap = 0), turnServer()));
    await lab.fault("crash", relays.find(({ turn }) => server.includes(turn)).name, downS);
    const reportedMs = Math.round(await until("audio", () => page.evaluate(() => longestGap > 250 && longestGap)));
    await lab.recovery().then(() => sleep(7000));
    print({ what: "turn", reportedMs, playedMs: Math.round(await page.evaluate(() => playedGap)) });
    if (hasSpare) await until("spares", () => page.evaluate(() => hasSpares()));
  }
}

try {
  const browser = await Browser.start(scope, values.browser);
  const [first] = positionals;
  if (first === "refusal") await refusals(browser);
  else if (["turn", "spare"].includes(first)) await turn(await Lab.start(scope, { sites }), browser, first === "spare");
  else await failures(await Lab.start(scope, { sites }), browser, positionals);
} finally {
  await Promise.all(cleanups.map((cleanup) => cleanup()));
}
