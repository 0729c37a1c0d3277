// The whole fleet: its totals, news and calls, and the inspector while nothing is chosen.

import { h } from "../dom.js";
import { delayOf, siteOf, works } from "../fleet.js";
import { GRADIENT, METRICS, count, rate } from "../metrics.js";
import { FAULT_S, address, callRow, harm, linkRow, section } from "./parts.js";

const ROWS = 6;

export function totals({ fleet }) {
  const total = (name) => fleet.total((site) => site[name]);
  const figure = (text, label, isBad) => h("span", h(isBad ? "b.bad" : "b", text), ` ${label}`);
  const part = (good, all, label) =>
    figure(good < all ? `${count(good)}/${count(all)}` : count(all), label, good < all);
  const calls = Math.round(total("callers") / 2);
  const unseen = total("relays") - total("seen");
  return [
    part(
      fleet.total((site) => fleet.tone(site) !== "bad"),
      fleet.sites.size,
      "sites",
    ),
    part(
      total("ready"),
      total("seen"),
      unseen ? `relays ready, ${count(unseen)} not yet asked` : "relays ready",
    ),
    part(fleet.links.filter(works).length, fleet.links.length, "links up"),
    figure(count(calls), calls === 1 ? "call" : "calls"),
    figure(rate(total("mbps")), "between relays"),
  ];
}

export function legend({ metric, leg }) {
  const choice = ([name, each]) =>
    h("button", { "data-metric": name, "aria-pressed": `${each === metric}` }, name);
  return [
    h("div.segments", Object.entries(METRICS).map(choice)),
    h("span.scale", "0", h("span.ramp", { style: `background: ${GRADIENT}` }), metric.write(metric.worst)),
    h("span.dashed.bad", "down"),
    h("span.dashed.warn", "slow, lossy or congested"),
    h("span.dashed.move", "on trial: just failed, so avoided"),
    h("span.spot.warn", "a relay is not ready"),
    h("span.spot.bad", "a dark site"),
    leg && [h("span.solid.good", "the call's path"), h("span.dotted.backup", "its backup")],
  ];
}

export function news({ fleet }) {
  const row = ({ unix_ms, tone, text, sites }) =>
    h(
      "a.row",
      {
        href:
          sites.length === 2 && tone !== "move" ? address("link", ...sites) : address("site", sites[0] ?? ""),
      },
      h("span.dim", new Date(unix_ms).toLocaleTimeString("en-GB")),
      h(`span.dot.${tone}`),
      h("span.wide", text),
    );
  return [
    h("h3", "Failures and reroutes"),
    fleet.news.length ? fleet.news.map(row) : h("p", "Nothing has gone wrong lately."),
  ];
}

export function calls({ fleet, leg: chosen }) {
  // By steps of 20 ms, so that rows hold still under the pointer.
  const length = (leg) => Math.round(delayOf(leg.path) / 20);
  const rows = fleet.calls.toSorted((a, b) => length(b) - length(a)).map((leg) => callRow(leg, chosen));
  return [
    h("h3", "Calls", h("small", "one way, edge to edge")),
    rows.length ? rows : h("p", "No call is under way."),
  ];
}

export function overview({ fleet, metric, failure }) {
  const sites = [...fleet.sites.values()].filter((site) => fleet.tone(site) !== "good");
  const siteRow = (site) =>
    h(
      "a.row",
      { href: address("site", site.name) },
      h(`span.dot.${fleet.tone(site)}`),
      h("span.wide", site.name),
      h(
        `span.${fleet.tone(site)}`,
        site.isDark ? "dark" : `${site.seen - site.ready} of ${site.relays} not ready`,
      ),
    );
  const cellRow = (/** @type {[string, string[]]} */ [text, proxies]) =>
    h(
      "a.row",
      { href: address("site", siteOf(proxies[0])), title: `${text} (${proxies.join(", ")})` },
      h("span.dot.bad"),
      h("span.wide", text),
    );
  const troubles = [
    ...fleet.cellTroubles.slice(0, ROWS).map(cellRow),
    ...sites.slice(0, ROWS).map(siteRow),
    ...fleet
      .troubled()
      .slice(0, ROWS)
      .map((link) => linkRow(link, metric)),
  ];
  const worst = fleet.worst(metric, ROWS).map((link) => linkRow(link, metric));
  const verdict = failure ? "Not known" : !fleet.witness ? "Asking the relays…" : troubles.length ? "Needs a look" : "All is well";
  const idle = fleet.links.filter((link) => works(link) && link.loss === undefined).length;
  const doubt = idle > 0 && h("p", `As far as is known: loss on ${count(idle)} idle link${idle > 1 ? "s" : ""} would show late.`);
  return [
    h("div", h("h2", verdict), verdict === "All is well" && doubt, h("p", "Click a site, a link or a call. Drag and scroll to explore.")),
    troubles.length > 0 && section(failure ? "Trouble when last heard" : "Trouble now", "", troubles),
    fleet.isLab &&
      section(
        "Break something",
        `it mends in ${FAULT_S} s`,
        h(
          "div.actions",
          harm(
            fleet,
            "Kill the busiest relay",
            { kind: "crash", target: "busiest-edge" },
            !fleet.calls.length,
          ),
          harm(fleet, "Cut the busiest link", { kind: "cut", target: "busiest" }, !fleet.calls.length),
        ),
      ),
    section(
      metric.heading,
      fleet.witness && `as ${fleet.witness} knows them`,
      worst.length ? worst : h("p", "None stands out."),
    ),
  ];
}
