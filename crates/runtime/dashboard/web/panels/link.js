// One link, and the calls on it.

import { h } from "../dom.js";
import { trouble, works } from "../fleet.js";
import { METRICS } from "../metrics.js";
import { callRow, harm, section, tiles, title } from "./parts.js";

export function linkPanel({ fleet, link }) {
  const [wrong, target] = [trouble(link), link.ends];
  const figure = ([name, metric]) => [name, works(link) ? metric.write(metric.of(link)) : "–"];
  const calls = fleet.calls.filter((leg) => leg.path.some((hop) => fleet.link(hop.from, hop.to) === link));
  return [
    title(target.join(" – "), [
      "Link, by its worse direction: ",
      h(`span.${wrong?.tone ?? "good"}`, wrong?.text ?? link.link_status),
    ]),
    tiles(Object.fromEntries(Object.entries(METRICS).map(figure))),
    works(link) && link.loss === undefined && h("p", "It is idle, and its few probes can take a minute to show a loss."),
    fleet.isLab &&
      h(
        "div.actions",
        harm(fleet, "Cut", { kind: "cut", target }, !works(link)),
        harm(fleet, "Lose 10%", { kind: "degrade", target, loss_percent: 10 }, !works(link)),
        harm(fleet, "Add 80 ms", { kind: "degrade", target, add_delay_ms: 80 }, !works(link)),
      ),
    section(
      "Calls on it",
      "",
      calls.length ? calls.map((leg) => callRow(leg)) : h("p", "None of those listed."),
    ),
  ];
}
