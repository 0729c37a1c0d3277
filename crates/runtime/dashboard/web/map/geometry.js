// The flat world. x is degrees east, and y grows southwards, by Miller's projection.

export const WORLD = 360;

const RADIAN = 180 / Math.PI;

/** How far an arc bows towards the nearer pole, as a share of its length: enough to tell links apart. */
const BOW = 0.16;

export function project([north, east]) {
  return [east, -1.25 * RADIAN * Math.log(Math.tan(Math.PI / 4 + (0.4 * north) / RADIAN))];
}

/** The coasts, from rings of steps in twentieths of a degree (see scripts/draw-land). */
export function coasts(rings) {
  const path = new Path2D();
  for (const steps of rings) {
    for (let at = 0, east = 0, north = 0; at < steps.length; at += 2) {
      [east, north] = [east + steps[at], north + steps[at + 1]];
      path[at ? "lineTo" : "moveTo"](...project([north / 20, east / 20]));
    }
    path.closePath();
  }
  return path;
}

/** The curves from one site to another: two, leaving by opposite sides, if the short way is over the date line. */
export function arcs(from, to) {
  const [[ax, ay], [bx, by]] = [project(from.position), project(to.position)];
  const wrap = WORLD * Math.round((ax - bx) / WORLD);
  if (!wrap) return [arc([ax, ay], [bx, by])];
  return [arc([ax, ay], [bx + wrap, by]), arc([ax - wrap, ay], [bx, by])];
}

function arc([ax, ay], [bx, by]) {
  const bow = BOW * (ax < bx ? 1 : -1) * (ay + by < 0 ? 1 : -1);
  return [
    [ax, ay],
    [(ax + bx) / 2 + (by - ay) * bow, (ay + by) / 2 - (bx - ax) * bow],
    [bx, by],
  ];
}

/** The point so far along a quadratic curve, from 0 to 1. */
export function along([a, control, b], t) {
  return [0, 1].map((axis) => (1 - t) ** 2 * a[axis] + 2 * t * (1 - t) * control[axis] + t ** 2 * b[axis]);
}

export const distance = ([ax, ay], [bx, by]) => Math.hypot(bx - ax, by - ay);

export function distanceToCurve(point, curve) {
  const steps = Math.ceil(distance(curve[0], curve[2]) / 6) + 1;
  return Math.min(...Array.from({ length: steps }, (_, step) => distance(point, along(curve, step / steps))));
}

export function trace(pen, curves) {
  pen.beginPath();
  for (const [a, control, b] of curves) {
    pen.moveTo(...a);
    pen.quadraticCurveTo(...control, ...b);
  }
}

export function circle(pen, [x, y], radius) {
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
}
