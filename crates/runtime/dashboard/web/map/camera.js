// Which part of the world is on the screen.

import { WORLD, arcs, project } from "./geometry.js";

/** The highest zoom, in pixels per degree. Beyond it the coasts look like polygons. */
const CLOSEST = 60;

/** Margin around the sites for their names, as a share of the width and of the height. */
const MARGIN = [0.06, 0.08];

/** The pixels that the legend covers at the bottom. */
const LEGEND = 70;

export class Camera {
  size = [1, 1];
  centre = [0, 0];
  scale = 1;

  toScreen = (point) =>
    point.map((value, axis) => (value - this.centre[axis]) * this.scale + this.size[axis] / 2);

  place(site) {
    return this.toScreen(project(site.position));
  }

  curves(from, to) {
    return from && to ? arcs(from, to).map((curve) => curve.map(this.toScreen)) : [];
  }

  sees(point) {
    return point.every((value, axis) => value >= 0 && value <= this.size[axis]);
  }

  fit(sites) {
    const points = sites.map((site) => project(site.position));
    const bounds = [0, 1].map((axis) =>
      [Math.min, Math.max].map((end) => end(...points.map((at) => at[axis]))),
    );
    const legend = Math.min(LEGEND, this.size[1] / 4);
    const scales = bounds.map(
      ([low, high], axis) => (this.size[axis] * (1 - 2 * MARGIN[axis]) - axis * legend) / (high - low || 1),
    );
    this.centre = bounds.map(([low, high]) => (low + high) / 2);
    this.scale = Math.min(...scales, CLOSEST / 3);
    this.centre[1] += legend / 2 / this.scale;
  }

  pan(by) {
    const within = (value) => Math.max(-WORLD / 2, Math.min(WORLD / 2, value));
    this.centre = this.centre.map((value, axis) => within(value - by[axis] / this.scale));
  }

  /** Zooms, keeping the point `about` fixed on the screen. */
  zoom(factor, about = this.size.map((length) => length / 2)) {
    const offset = about.map((value, axis) => value - this.size[axis] / 2);
    this.pan(offset.map((value) => -value));
    this.scale = Math.max(this.size[0] / WORLD / 2, Math.min(CLOSEST, this.scale * factor));
    this.pan(offset);
  }
}
