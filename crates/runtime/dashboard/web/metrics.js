// How figures are written, and how links are coloured by them.

export const count = (number) => number.toLocaleString("en");
export const millis = (ms) => `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
export const percent = (share) => `${+(share * 100).toFixed(1)}%`;

export function rate(mbps) {
  const [size, unit] = mbps >= 1e6 ? [mbps / 1e6, "T"] : mbps >= 1e3 ? [mbps / 1e3, "G"] : [mbps, "M"];
  return `${size.toFixed(size < 10 ? 1 : 0)} ${unit}bit/s`;
}

/** `worst` is where the colours end: half of a call's 300 ms, more loss than repair hides well, a full link. */
export const METRICS = {
  delay: {
    of: (link) => link.delay_ms,
    worst: 150,
    write: millis,
    heading: "Slowest links",
    isGeography: true,
  },
  loss: { of: (link) => link.loss, worst: 0.1, write: (share) => (share === undefined ? "not known" : percent(share)), heading: "Lossiest links" },
  load: { of: (link) => link.load, worst: 1, write: percent, heading: "Fullest links" },
};

/** The colour scale stops short of red, which is kept for what is down. */
const RAMP = [
  [56, 214, 196],
  [92, 160, 255],
  [190, 140, 255],
  [255, 176, 80],
];

export const GRADIENT = `linear-gradient(90deg, ${RAMP.map((rgb) => `rgb(${rgb})`)})`;

export const severity = (metric, link) => Math.min(1, (metric.of(link) ?? 0) / metric.worst);

export function colour(metric, link) {
  const place = severity(metric, link) * (RAMP.length - 1);
  const low = Math.min(Math.floor(place), RAMP.length - 2);
  return `rgb(${RAMP[low].map((from, channel) => from + (RAMP[low + 1][channel] - from) * (place - low))})`;
}

/** One of the style sheet's colours, for a canvas. */
const sheet = getComputedStyle(document.documentElement);
export const ink = (name) => sheet.getPropertyValue(`--${name}`);
