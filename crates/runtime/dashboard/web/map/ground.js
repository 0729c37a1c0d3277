// The layer that changes once a second: land, links, the chosen call, sites and their names.

import { siteOf, trouble } from "../fleet.js";
import { colour, ink, millis, severity } from "../metrics.js";
import { WORLD, along, circle, distance, trace } from "./geometry.js";

const [LAND, COAST] = ["#141e34", "#243252"];
const FONT = "500 11.5px Inter, system-ui, sans-serif";

/** Where a name may stand, best first: below, right, left, above. */
const SIDES = [[0, 1], [1, 0], [-1, 0], [0, -1]];

/** More bold lines than this would hide the sites. */
const CROWD = 30;

/** Draws the layer, and returns the links that were drawn, with their curves. */
export function drawGround(pen, camera, land, scene) {
  drawLand(pen, camera, land);
  const links = drawLinks(pen, camera, scene);
  const labels = new Labels(pen, camera);
  const sites = [...scene.fleet.sites.values()];
  sites.forEach((site) => labels.avoid(camera.place(site)));
  if (scene.leg) drawCall(pen, camera, scene, labels);
  drawSites(pen, camera, scene, labels);
  return links;
}

function drawLand(pen, camera, land) {
  for (const shift of [-WORLD, 0, WORLD]) {
    pen.save();
    pen.translate(...camera.toScreen([shift, 0]));
    pen.scale(camera.scale, camera.scale);
    Object.assign(pen, { fillStyle: LAND, strokeStyle: COAST, lineWidth: 0.7 / camera.scale });
    pen.fill(land, "evenodd");
    pen.stroke(land);
    pen.restore();
  }
}

function stroke(pen, curves, style, dashes = []) {
  pen.save();
  Object.assign(pen, { lineCap: "round" }, style).setLineDash(dashes);
  trace(pen, curves);
  pen.stroke();
  pen.restore();
}

function drawLinks(pen, camera, { fleet, metric, site, link: chosen, leg }) {
  const usage = fleet.usage();
  const own = new Set(chosen ? [chosen] : site?.links);
  const links = [...new Set([...fleet.worthDrawing(metric), ...own])];
  const [isCrowded, isStormy] = [own.size > CROWD, links.filter(trouble).length > CROWD];
  return links.map((link) => {
    const curves = camera.curves(...link.ends.map((name) => fleet.sites.get(name)));
    const isShort = distance(curves[0][0], curves[0][2]) < 100;
    const calls = usage.get(link) ?? 0;
    const notable = metric.isGeography ? 0 : severity(metric, link);
    let globalAlpha = Math.min(1, (calls ? 0.7 : isShort ? 0.5 : 0.17) + notable);
    let lineWidth = 1 + Math.min(2, Math.sqrt(calls) / 3 + notable);
    if (own.has(link)) globalAlpha = isCrowded ? 0.45 : 0.95;
    else if (own.size || leg) globalAlpha *= 0.55;
    if (link === chosen) lineWidth = 3.5;

    const wrong = trouble(link);
    if (!wrong) stroke(pen, curves, { strokeStyle: colour(metric, link), globalAlpha, lineWidth });
    else {
      const weight = isStormy
        ? { lineWidth, globalAlpha: wrong.tone === "move" ? 0.25 : 0.55 }
        : { lineWidth: Math.max(2, lineWidth) };
      stroke(pen, curves, { strokeStyle: ink(wrong.tone), ...weight }, [5, 6]);
    }
    return { link, curves };
  });
}

function drawCall(pen, camera, { fleet, leg }, labels) {
  const draw = (hops, strokeStyle, style, dashes) => {
    for (const hop of hops ?? []) {
      const curves = camera.curves(fleet.sites.get(hop.from), fleet.sites.get(hop.to));
      stroke(pen, curves, { strokeStyle, shadowColor: strokeStyle, ...style }, dashes);
      // Halfway along the part that is on the screen, and clear of the sparks.
      for (const curve of curves) {
        const seen = Array.from({ length: 41 }, (_, step) => along(curve, step / 40)).filter((at) =>
          camera.sees(at),
        );
        if (!seen.length || distance(seen[0], seen.at(-1)) < 70) continue;
        labels.later(beside(curve, seen[seen.length >> 1]), millis(hop.delay_ms), strokeStyle);
      }
    }
  };
  draw(leg.backup, ink("backup"), { lineWidth: 2.2 }, [0.5, 6]);
  draw(leg.path, ink("good"), { lineWidth: 3, shadowBlur: 14 });
}

function beside([a, , b], [x, y]) {
  const [across, down] = [(b[0] - a[0]) / distance(a, b), (b[1] - a[1]) / distance(a, b)];
  const upwards = across > 0 ? 1 : -1;
  return [x + 36 * down * upwards, y - 19 * across * upwards];
}

function drawSites(pen, camera, { fleet, site: chosenSite, link, leg }, labels) {
  const hops = [...(leg?.path ?? []), ...(leg?.backup ?? [])];
  const chosen = new Set([
    chosenSite?.name,
    ...(link?.ends ?? []),
    leg && siteOf(leg.edge),
    ...hops.map((hop) => hop.to),
  ]);
  const isSalient = (site) => chosen.has(site.name) || fleet.tone(site) !== "good";
  const troubled = new Set(fleet.troubled().flatMap((link) => link.ends));
  const rank = (site) => 2 * isSalient(site) + troubled.has(site.name);
  // The last are drawn on top, and named first. Among equals, that is the directory's first.
  const sites = [...fleet.sites.values()].reverse().sort((a, b) => rank(a) - rank(b) || a.relays - b.relays);
  const radius = sites.length > 40 ? Math.min(4, 1.9 + camera.scale / 6) : 4;
  for (const site of sites) {
    const [at, tone] = [camera.place(site), fleet.tone(site)];
    const fillStyle = ink(tone === "good" ? "text" : tone);
    circle(pen, at, isSalient(site) ? 11 : radius * 2);
    Object.assign(pen, { fillStyle, globalAlpha: isSalient(site) ? 0.22 : 0.07 }).fill();
    circle(pen, at, isSalient(site) ? 5 : radius);
    Object.assign(pen, { globalAlpha: 1, strokeStyle: ink("sea"), lineWidth: 2.5 }).stroke();
    pen.fill();
  }
  labels.flush();
  for (const site of sites.reverse()) {
    labels.name(camera.place(site), site.name, isSalient(site));
  }
}

/** Text that is left out where it would cover other text or a site. Zooming in makes space for it. */
class Labels {
  #taken = [];
  #dots = [];
  #figures = [];

  constructor(pen, camera) {
    Object.assign(this, { pen, camera });
    Object.assign(pen, { font: FONT, textAlign: "center", textBaseline: "middle", lineJoin: "round" });
  }

  avoid([x, y]) {
    this.#dots.push({ x, y, width: 2, height: 2 });
  }

  /** A figure on a line, which waits for `flush` so that no other line crosses it. */
  later([x, y], text, colour) {
    this.#figures.push({ x, y, text, colour, width: this.pen.measureText(text).width + 14, height: 19 });
  }

  flush() {
    const pen = this.pen;
    for (const figure of this.#figures.reverse()) {
      if (this.#taken.some((other) => overlap(figure, other))) continue;
      const { x, y, text, colour, width, height } = figure;
      pen.beginPath();
      pen.roundRect(x - width / 2, y - height / 2, width, height, height / 2);
      Object.assign(pen, { fillStyle: ink("sea"), strokeStyle: colour, lineWidth: 1 }).fill();
      pen.stroke();
      Object.assign(pen, { fillStyle: colour }).fillText(text, x, y + 0.5);
      this.#taken.push(figure);
    }
  }

  name([x, y], text, isSalient) {
    if (!this.camera.sees([x, y])) return;
    const [width, height, gap] = [this.pen.measureText(text).width + 4, 13, isSalient ? 11 : 6];
    const [across, down] = [gap + width / 2, gap + height / 2];
    const boxes = SIDES.map(([dx, dy]) => ({ x: x + dx * across, y: y + dy * down, width, height }));
    const avoids = (obstacles) => (box) => !obstacles.some((other) => overlap(box, other));
    const free = boxes.filter(avoids(this.#taken));
    const box = free.find(avoids(this.#dots)) ?? (isSalient && free[0]);
    if (!box) return;
    Object.assign(this.pen, {
      strokeStyle: "#0a111fcc",
      lineWidth: 3,
      fillStyle: isSalient ? "#fff" : "#9dacc8",
    });
    this.pen.strokeText(text, box.x, box.y);
    this.pen.fillText(text, box.x, box.y);
    this.#taken.push({ ...box, width: width + 16, height: height + 10 });
  }
}

const overlap = (a, b) =>
  Math.abs(a.x - b.x) * 2 < a.width + b.width && Math.abs(a.y - b.y) * 2 < a.height + b.height;
