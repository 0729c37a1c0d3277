// A call that has ended: what each party received, and where it was.

import { h } from "../dom.js";
import { siteOf } from "../fleet.js";
import { count, percent } from "../metrics.js";
import { section, tiles, title } from "./parts.js";

const name = (party) => `party ${party.toUpperCase()}`;
const CULPRITS = { overlay: "the overlay", unknown: "the overlay or a last mile" };
const culprit = (blame) => CULPRITS[blame] ?? `${name(blame["last-mile"])}'s last mile`;
const received = (party) => party.at_party ?? party.at_edge;

export function recordPanel(record) {
  const { call, began, seconds, is_complete, is_hit, blame, parties } = record;
  const sum = (figure) => parties.reduce((total, party) => total + figure(party), 0);
  const bytes = sum((party) => received(party).audio.bytes + received(party).video.bytes);
  const sites = parties.map((party) => siteOf(party.placements[0].edge));
  const verdict = parties.some((party) => party.blame)
    ? h("b.bad", `Unusable, because of ${culprit(blame)}.`)
    : h("b", blame ? "Not known to have been usable both ways." : "Usable.");
  return [
    title(sites.join(" ⇄ "), `Call ${call}, from ${new Date(began * 1000).toLocaleString()}`),
    h(
      "p.verdict",
      verdict,
      is_hit && " A failure hit it.",
      !is_complete && " A party's last edge has not reported.",
    ),
    tiles({ seconds: count(seconds), MB: (bytes / 1e6).toFixed(2), moves: count(sum((it) => it.moves)) }),
    parties.map((party) => [
      section(
        `To ${name(party.party)}`,
        "worst gap, and loss",
        receptionRow("at the sender's edge", party.at_far_edge),
        receptionRow("at its own edge", party.at_edge),
        receptionRow("at the party", party.at_party),
      ),
      section(`From ${name(party.party)}`, party.ending, party.placements.map(placementRow)),
    ]),
  ];
}

function receptionRow(point, reception) {
  const describe = ([stream, { received, lost, worst_gap_ms }]) =>
    received > 0 && h("div", `${stream} ${worst_gap_ms} ms · ${percent(lost / (received + lost))}`);
  return (
    reception && h("div.row", h("span.wide", point), h("div", Object.entries(reception).map(describe)))
  );
}

const placementRow = ({ after_s, cause, edge, path }) =>
  h(
    "div.row",
    h("span.figure", `${after_s} s`),
    h("span.wide", h("b", edge), path.slice(1).map((site) => ` › ${site}`)),
    h(cause.endsWith("failed") ? "span.bad" : "span.dim", cause.replace("-", " ")),
  );
