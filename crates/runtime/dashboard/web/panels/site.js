// One site: its relays and its links.

import { h } from "../dom.js";
import { trouble } from "../fleet.js";
import { count, rate } from "../metrics.js";
import { callRow, harm, linkRow, section, tiles, title } from "./parts.js";

const TONES = { ready: "good", electing: "move", starting: "move", draining: "warn", silent: "bad" };

const MOST_CALLS = 6;

export function sitePanel({ fleet, metric, site, relay: sought, relays }) {
  const links = site.links.toSorted((a, b) => !trouble(a) - !trouble(b));
  const unreadyFirst = relays?.toSorted((a, b) => (a.state === "ready") - (b.state === "ready"));
  const farEnd = (link) => link.ends.find((name) => name !== site.name);
  const legs = relays?.filter((relay) => !sought || relay.name === sought).flatMap((relay) => relay.calls) ?? [];
  const crossing = sought ? [] : fleet.calls.filter((leg) => leg.path.some((hop) => hop.to === site.name));
  const calls = [...new Map([...crossing, ...legs].map((leg) => [leg.call, leg])).values()].slice(0, MOST_CALLS);
  return [
    title(site.name, site.isDark ? h("span.bad", "No other site can reach it.") : "Site"),
    tiles({
      "relays ready": `${site.ready}/${site.relays}`,
      callers: count(site.callers),
      sent: rate(site.mbps),
    }),
    section(
      "Relays",
      "callers · good trunks",
      unreadyFirst?.map((relay) => relayRow(fleet, relay)) ?? h("p", "Asking…"),
    ),
    fleet.isLab &&
      h("div.actions", harm(fleet, "Black out the whole site", { kind: "outage", target: site.name })),
    relays && section(sought ? `Calls at ${sought}` : "Calls", "some of those under way", calls.length ? calls.map((leg) => callRow(leg)) : h("p", "None was found.")),
    section(
      "Links",
      "troubled, then nearest",
      links.map((link) => linkRow(link, metric, farEnd(link))),
    ),
  ];
}

function relayRow(fleet, relay) {
  const isSilent = relay.state === "silent";
  const trunks = `${relay.good_trunks}/${relay.trunks}`;
  return h(
    "div.row",
    { title: relay.problem ?? `${rate(relay.mbps)}; standby for ${count(relay.standbys)} callers` },
    h(`span.dot.${TONES[relay.state]}`),
    h("span.wide", relay.name, " ", relay.leader && h("span.tag", "leader")),
    relay.state !== "ready" && h(`span.${TONES[relay.state]}`, isSilent ? "no answer" : relay.state),
    !isSilent && [
      relay.problem && h("span.warn", "bad reload"),
      relay.floating.length + relay.floating_troubles.length > 0 &&
        h(
          relay.floating_troubles.length ? "span.warn" : "span.dim",
          { title: [...relay.floating, ...relay.floating_troubles].join("\n") },
          `${relay.floating.length} floating`,
        ),
      h("span", count(relay.callers)),
      h(`span.figure.${relay.good_trunks < relay.trunks ? "warn" : "dim"}`, trunks),
    ],
    harm(fleet, "Kill", { kind: "crash", target: relay.name }, isSilent),
  );
}
