// Calls that have ended: what each party of one received, and where it was; or a user's list of them.

import { h } from "../dom.js";
import { siteOf } from "../fleet.js";
import { count, percent } from "../metrics.js";
import { address, challenges, section, tiles, title } from "./parts.js";

const name = (party) => `party ${party.toUpperCase()}`;
const culprit = (blame) => (blame === "overlay" ? "the overlay" : `${name(blame["last-mile"])}'s last mile`);
const clock = (/** @type {number} */ ms) => new Date(ms).toLocaleTimeString("en-GB");
const received = (party) => party.at_party ?? party.at_edge;

export function recordPanel(record, searchedAt) {
  const { call, began, seconds, is_complete, is_hit, parties } = record;
  const sum = (figure) => parties.reduce((total, party) => total + figure(party), 0);
  const bytes = sum((party) => received(party).audio.bytes + received(party).video.bytes);
  const sites = parties.map((party) => siteOf(party.placements[0].edge));
  return [
    title(sites.join(" ⇄ "), `Call ${call}, from ${new Date(began * 1000).toLocaleString()}`),
    h(
      "p.verdict",
      verdict(record),
      is_hit && " A failure hit it.",
      !is_complete && ` A party's last edge had not reported at ${clock(searchedAt)}.`,
      record.is_length_by_dates && " Its length goes by two relays' clocks, and is off by as much as those differ.",
    ),
    tiles({ seconds: (is_complete ? "" : "≥ ") + count(seconds), MB: (bytes / 1e6).toFixed(2), moves: count(sum((it) => it.moves)) }),
    parties.map((party) => [
      section(
        `To ${name(party.party)}`,
        "worst gap, and loss",
        receptionRow("at the sender's edge", party.at_far_edge),
        receptionRow("at its own edge", party.at_edge),
        party.not_measured?.includes("failover") && h("p", "Its edge failed. That gap and loss are estimates."),
        party.not_measured?.includes("handshake") && h("p", "The sender stopped for a new handshake. This party may have been reloaded."),
        party.not_measured?.includes("freeze") && h("p", `No video came for ${(party.at_party ?? party.at_edge).possible_freeze_ms} ms, and some was lost. It may have frozen.`),
        party.reported ? receptionRow("by its own report", party.reported) : receptionRow("at the party", party.at_party),
        party.reported && h("p", `${party.not_measured?.includes("downlink") ? "That covers only a part of the call. " : ""}Gaps and delay at the party are not measured.`),
        !party.at_party && h("p", `Of its downlink ${party.reported ? "this is known too" : "only this is known"}: ${challenges(party.echoes)}.`),
      ),
      section(`From ${name(party.party)}`, party.ending, party.placements.map(placementRow)),
    ]),
  ];
}

/** @param {{ blame: string | object | null, parties: { at_party: object | null }[] }} record */
function verdict({ blame, parties }) {
  if (blame === "unknown") return h("b.warn", "Not known to have been usable both ways.");
  if (blame) return h("b.bad", `Unusable, because of ${culprit(blame)}.`);
  return h("b", parties.every((party) => party.at_party) ? "Usable." : "Usable as far as was measured.");
}

function receptionRow(point, reception) {
  const describe = ([stream, { received, lost, worst_gap_ms }]) =>
    received > 0 && h("div", `${stream} ${worst_gap_ms === undefined ? "" : `${worst_gap_ms} ms · `}${percent(lost / (received + lost))}`);
  const figures = reception ? Object.entries(reception).map(describe) : h("span.dim", "not measured");
  return h("div.row", h("span.wide", point), h("div", figures));
}

const placementRow = ({ after_s, cause, edge, path }) =>
  h(
    "div.row",
    h("span.figure", `${after_s} s`),
    h("span.wide", h("b", edge), path.slice(1).map((site) => ` › ${site}`)),
    h(cause.endsWith("failed") ? "span.bad" : "span.dim", cause.replace("-", " ")),
  );

/** @param {string} user @param {{call: string, began: number, is_refused: boolean}[]} history Newest first. @param {number} searchedAt */
export function userPanel(user, history, searchedAt) {
  const rows = history.map(({ call, began, is_refused }) => {
    const when = h("span.wide", new Date(began * 1000).toLocaleString());
    return is_refused ? h("div.row", when, h("span.bad", "refused")) : h("a.row", { href: address("call", call) }, when, h("span.dim", call));
  });
  return [title(user, "User"), section("Calls", `newest first, as of ${clock(searchedAt)}`, rows)];
}
