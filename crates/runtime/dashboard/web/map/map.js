// The map: two canvases, and what the pointer does on them.

import { $ } from "../dom.js";
import { works } from "../fleet.js";
import { count, millis, percent } from "../metrics.js";
import { address } from "../panels/parts.js";
import { Camera } from "./camera.js";
import { coasts, distance, distanceToCurve } from "./geometry.js";
import { drawGround } from "./ground.js";
import { animateTraffic } from "./traffic.js";

/** In pixels: how near counts as pointing at something, and how far a click may slip. */
const [SITE_REACH, LINK_REACH, SLIP] = [11, 7, 4];

const prefersStillness = matchMedia("(prefers-reduced-motion: reduce)");

export class WorldMap {
  #camera = new Camera();
  #pens = ["#ground", "#traffic"].map((canvas) => $(canvas).getContext("2d"));
  #isStale = true;
  #links = [];
  #drawTraffic;
  #land;
  #scene;

  /** A scene is the `fleet`, the `metric`, and the `site`, `link` or `leg` that is chosen. */
  constructor(rings, scene) {
    [this.#land, this.#scene] = [coasts(rings), scene];
    new ResizeObserver(() => this.#resize()).observe($("#map"));
    this.#resize();
    this.#listen($("#traffic"));
    this.#frame(0);
  }

  show(scene) {
    [this.#scene, this.#isStale] = [scene, true];
  }

  #move(change) {
    change(this.#camera);
    this.#isStale = true;
  }

  #fit() {
    this.#move((camera) => camera.fit([...this.#scene.fleet.sites.values()]));
  }

  #resize() {
    const { clientWidth: width, clientHeight: height } = $("#map");
    this.#camera.size = [width, height];
    for (const pen of this.#pens) {
      Object.assign(pen.canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
      pen.scale(devicePixelRatio, devicePixelRatio);
    }
    this.#fit();
  }

  #frame(now) {
    requestAnimationFrame((now) => this.#frame(now));
    const [[ground, traffic], camera] = [this.#pens, this.#camera];
    if (this.#isStale) {
      this.#isStale = false;
      ground.clearRect(0, 0, ...camera.size);
      this.#links = drawGround(ground, camera, this.#land, this.#scene);
      this.#drawTraffic = animateTraffic(camera, this.#scene, new Set(this.#links.map(({ link }) => link)));
    }
    traffic.clearRect(0, 0, ...camera.size);
    this.#drawTraffic(traffic, prefersStillness.matches ? 0 : now);
  }

  #listen(canvas) {
    const at = (event) => [event.offsetX, event.offsetY];
    let pressed, last;
    canvas.onpointerdown = (event) => {
      pressed = last = at(event);
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (!event.buttons || !last) return this.#point(at(event));
      this.#move((camera) => camera.pan(at(event).map((value, axis) => value - last[axis])));
      last = at(event);
    };
    canvas.onpointerup = (event) => {
      if (pressed && distance(pressed, at(event)) < SLIP) location.hash = this.#find(at(event))?.href ?? "";
      pressed = last = undefined;
    };
    canvas.onpointerleave = () => ($("#tip").hidden = true);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.#move((camera) => camera.zoom(Math.exp(-event.deltaY / 400), at(event)));
    };
    $("#zoom").onclick = ({ target: { name } }) => {
      if (name === "fit") this.#fit();
      else if (name) this.#move((camera) => camera.zoom(name === "in" ? 1.6 : 1 / 1.6));
    };
  }

  #point([x, y]) {
    const [found, tip] = [this.#find([x, y]), $("#tip")];
    $("#traffic").style.cursor = found ? "pointer" : "grab";
    Object.assign(tip, { hidden: !found, textContent: found?.text });
    const [width, height] = this.#camera.size;
    tip.style.left = `${Math.min(x + 14, width - tip.offsetWidth - 8)}px`;
    tip.style.top = `${Math.min(y + 14, height - tip.offsetHeight - 8)}px`;
  }

  /** The site at a point, or else the link. */
  #find(point) {
    const site = nearest(this.#scene.fleet.sites.values(), SITE_REACH, (site) =>
      distance(point, this.#camera.place(site)),
    );
    if (site) {
      const text = `${site.name}\n${site.ready} of ${site.relays} relays seen ready · ${count(site.callers)} callers`;
      return { href: address("site", site.name), text };
    }
    const toCurves = ({ curves }) => Math.min(...curves.map((curve) => distanceToCurve(point, curve)));
    const link = nearest(this.#links, LINK_REACH, toCurves)?.link;
    if (link) {
      const figures = `${millis(link.delay_ms)} · ${link.loss === undefined ? "loss not known" : `${percent(link.loss)} loss`} · ${percent(link.load)} load`;
      return {
        href: address("link", ...link.ends),
        text: `${link.ends.join(" – ")}\n${works(link) ? figures : link.link_status}`,
      };
    }
  }
}

function nearest(things, reach, distanceTo) {
  let best;
  for (const thing of things) {
    const away = distanceTo(thing);
    if (away < reach) [best, reach] = [thing, away];
  }
  return best;
}
