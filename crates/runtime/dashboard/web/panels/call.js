// One call: its path and its backup, hop by hop.

import { h } from "../dom.js";
import { delayOf, silence, siteOf, trouble, works } from "../fleet.js";
import { count, millis, percent } from "../metrics.js";
import { address, challenges, harm, section, tiles, title } from "./parts.js";
import { recordPanel, userPanel } from "./record.js";

export function callPanel({ fleet, call, legs, leg, record, packets, history, searchedAt }) {
  if (record) return recordPanel(record, searchedAt);
  if (!leg && history?.length) return userPanel(call, history, searchedAt);
  if (!leg) return title(call, history ? "No relay has this call, or its record, or an ended call of such a user. No site or relay has this name." : "Looking…");
  const far = legs.find((other) => other.party !== leg.party && other.edge === leg.far_edge);
  const ends = [leg.edge, leg.far_edge].filter(Boolean).map(siteOf);
  const heading = title(ends.join(" ⇄ "), `${leg.video_kbps > 0 ? "Video" : "Audio"} call ${leg.call}`);
  if (legs.some((it) => it.stage === "hung-up"))
    return [heading, h("p.verdict", h("b", "It has hung up."), " Its record follows within half a minute.")];
  if (leg.stage !== "admitted") return [heading, h("p.warn", `At ${leg.edge}, it is ${leg.stage}.`)];

  const access = (leg.access_rtt_ms + (far?.access_rtt_ms ?? 0)) / 2;
  const onward = (hops, withHarm) =>
    hops.map((hop, index) => [hopRow(fleet, hop, withHarm), index < hops.length - 1 && station(hop.to)]);
  const primary = [
    accessRow(leg),
    edge(fleet, leg.edge, leg.standby),
    onward(leg.path, true),
    leg.far_edge && leg.far_edge !== leg.edge && edge(fleet, leg.far_edge, far?.standby),
    far && accessRow(far),
  ];
  const backup =
    leg.backup?.length &&
    h("div.way.backup", station(ends[0]), onward(leg.backup), station(leg.backup.at(-1).to));
  return [
    heading,
    [leg, far].map((it) => it && silence(it) && h("p.warn", `Party ${it.party.toUpperCase()} has been ${silence(it)}.`)),
    tiles({
      "one way": millis(access + delayOf(leg.path)),
      moves: count(leg.moves + (far?.moves ?? 0)),
      [legs.every((it) => it.has_changed_edge) ? "packets, or more" : "packets"]: count(packets),
    }),
    section("Path", millis(delayOf(leg.path)), h("div.way", primary)),
    section("Backup", backup ? millis(delayOf(leg.backup)) : "", backup || h("p", "It has none.")),
  ];
}

const station = (site) => h("a.row.station", { href: address("site", site) }, h("span.wide", site));

const edge = (fleet, relay, standby) =>
  h(
    "div.row.station",
    h(
      "a.wide",
      { href: address("site", siteOf(relay)) },
      h("b", relay),
      standby && h("span.dim", ` standby ${standby}`),
    ),
    harm(fleet, "Kill", { kind: "crash", target: relay }),
  );

const accessRow = (leg) =>
  h(
    "div.row.hop.access",
    h("span.figure", millis(leg.access_rtt_ms / 2)),
    h(
      "span.wide",
      { title: leg.echoes ? challenges(leg.echoes) : "" },
      `party ${leg.party.toUpperCase()}'s last mile · `,
      leg.echoes ? "loss not measured" : `${percent(leg.access_loss)} loss`,
    ),
  );

function hopRow(fleet, hop, withHarm) {
  const link = fleet.link(hop.from, hop.to);
  const wrong = trouble({ ...hop, slower_ms: link?.slower_ms });
  return h(
    "div.row.hop",
    h("span.figure", millis(hop.delay_ms)),
    h(
      "a.wide",
      { href: address("link", hop.from, hop.to) },
      `${link?.loss === undefined ? "loss not known" : `${percent(hop.loss)} loss`} · ${percent(hop.load)} load`,
    ),
    wrong && h(`span.${wrong.tone}`, wrong.text),
    withHarm && harm(fleet, "Cut", { kind: "cut", target: [hop.from, hop.to] }, !works(hop)),
  );
}
