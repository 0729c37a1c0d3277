// The layer that moves: a spark each way for each call, and ripples where something has just happened.

import { ink } from "../metrics.js";
import { along, circle } from "./geometry.js";

/** A spark crosses a link this many times more slowly than a packet, and no link too fast to see. */
const [SLOW_MOTION, SHORTEST_CROSSING_MS] = [55, 500];

const [RIPPLES_FOR_MS, RIPPLE_MS] = [4500, 1500];

/** Works out the motion along the `drawn` links once, and gives a function that draws it at any time. */
export function animateTraffic(camera, { fleet, leg: chosen }, drawn) {
  const isDrawn = (hop) => drawn.has(fleet.link(hop.from, hop.to));
  const others = fleet.calls.filter((leg) => leg.call !== chosen?.call && leg.path.every(isDrawn));
  const sparks = [
    ...others.flatMap((leg) =>
      sparksOf(camera, fleet, leg, { radius: 1.5, alpha: chosen ? 0.5 : 0.85, count: 2 }),
    ),
    ...(chosen ? sparksOf(camera, fleet, chosen, { radius: 2.8, alpha: 1, count: 6 }) : []),
  ];
  const ripples = fleet.news
    .filter(({ tone, unix_ms }) => tone !== "warn" && Date.now() - unix_ms < RIPPLES_FOR_MS)
    .flatMap(({ tone, sites }) => sites.map((name) => ({ site: fleet.sites.get(name), colour: ink(tone) })))
    .filter(({ site }) => site);

  return (pen, now) => {
    pen.fillStyle = "#b8fff5";
    for (const spark of sparks) drawSpark(pen, spark, now);
    const spread = (now / RIPPLE_MS) % 1;
    for (const { site, colour } of ripples) {
      circle(pen, camera.place(site), 6 + 26 * spread);
      Object.assign(pen, { strokeStyle: colour, globalAlpha: 1 - spread, lineWidth: 1.5 }).stroke();
    }
  };
}

function sparksOf(camera, fleet, leg, { count, ...look }) {
  const crossings = leg.path.map((hop) => ({
    curves: camera.curves(fleet.sites.get(hop.from), fleet.sites.get(hop.to)),
    // Rounded, or each small change of delay would make the sparks jump.
    ms: SHORTEST_CROSSING_MS + Math.round(hop.delay_ms / 20) * 20 * SLOW_MOTION,
  }));
  const ms = crossings.reduce((sum, crossing) => sum + crossing.ms, 0);
  const start = parseInt(leg.call.slice(-4), 16) / 0x10000;
  const spark = (_, index) => ({
    ...look,
    crossings,
    ms,
    phase: start + index / count,
    isReturning: index % 2,
  });
  return ms ? Array.from({ length: count }, spark) : [];
}

function drawSpark(pen, { crossings, ms, phase, isReturning, radius, alpha }, now) {
  const share = (now / ms + phase) % 1;
  let left = (isReturning ? 1 - share : share) * ms;
  const crossing = crossings.find((crossing) => (left -= crossing.ms) <= 0);
  pen.globalAlpha = alpha;
  for (const curve of crossing?.curves ?? []) {
    circle(pen, along(curve, 1 + left / crossing.ms), radius);
    pen.fill();
  }
}
