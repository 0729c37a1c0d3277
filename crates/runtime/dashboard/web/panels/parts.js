// Pieces that several panels use.

import { h } from "../dom.js";
import { delayOf, silence, sitesOf, trouble, works } from "../fleet.js";
import { colour, count, millis } from "../metrics.js";

/** How long a fault lasts: enough to look around before it ends by itself. */
export const FAULT_S = 20;

/** What is chosen is kept in the page's address, so that it can be sent to a colleague. */
export const address = (...parts) => `#${parts.map(encodeURIComponent).join("/")}`;

export const title = (name, about) =>
  h("div.title", h("h2", name), h("p", about), h("a", { href: "#", "aria-label": "Close" }, "×"));

export const section = (heading, aside, ...rows) => h("section", h("h3", heading, h("small", aside)), rows);

export const tiles = (figures) =>
  h(
    "div.tiles",
    Object.entries(figures).map(([label, figure]) => h("div", h("b", figure), label)),
  );

/** A button that starts a fault, in a lab. `keys` are those of a scenario's `[[fault]]`. */
export function harm(fleet, label, keys, disabled = false) {
  const pairs = Object.entries({ ...keys, for_s: FAULT_S }).map(
    ([key, value]) => `${key} = ${JSON.stringify(value)}`,
  );
  return (
    fleet.isLab &&
    h("button.harm", { "data-fault": pairs.join(", "), title: `For ${FAULT_S} s`, disabled }, label)
  );
}

/** @type {(echoes?: { answered: number, missed: number }) => string} The only evidence of a stock client's downlink. */
export const challenges = (echoes) =>
  echoes?.answered
    ? `${count(echoes.missed)} of ${count(echoes.answered + echoes.missed)} challenges unanswered`
    : "no challenge answered";

export function linkRow(link, metric, name = link.ends.join(" – ")) {
  const wrong = trouble(link);
  return h(
    "a.row",
    { href: address("link", ...link.ends) },
    h("span.dot", { style: `color: ${wrong ? `var(--${wrong.tone})` : colour(metric, link)}` }),
    h("span.wide", name),
    wrong && h(`span.${wrong.tone}`, wrong.text),
    works(link) && h("span.figure", metric.write(metric.of(link))),
  );
}

export function callRow(leg, chosen) {
  const sites = sitesOf(leg);
  const transit = sites.slice(1, -1);
  return h(
    "a.row",
    { href: address("call", leg.call), "aria-current": leg.call === chosen?.call },
    h(
      "span.wide",
      sites.length > 1 ? `${sites[0]} ⇄ ${sites.at(-1)}` : `within ${sites[0]}`,
      transit.length > 0 && h("span.dim", ` via ${transit.join(", ")}`),
    ),
    silence(leg) && h("span.warn", silence(leg)),
    leg.moves > 0 && h("span.move", `moved ${leg.moves}×`),
    leg.video_kbps > 0 && h("span.tag", "video"),
    h("span.figure", millis(delayOf(leg.path))),
  );
}
