// Stamps the audio that a page sends, and drops what comes late. Browsers allow that only in a worker.

import { Ages, Outages, withLatestFrame } from "./age.js";

/** After a silence, video waits this long for the audio that was held up with it. */
const WAIT_MS = 30;

const [ages, outages] = [new Ages(), new Outages()];
const now = () => Math.floor(performance.timeOrigin + performance.now());

/** @typedef {{data: ArrayBuffer, getMetadata: () => {mimeType?: string, payloadType?: number, synchronizationSource?: number, sequenceNumber?: number}}} Frame */

/** @type {number[][]} The payload types of Opus and of RED, since Firefox does not name a frame's codec. */
let [opus, red] = [[], []];
onmessage = ({ data }) => {
  [opus, red] = [[...new Set([...opus, ...data.opus])], [...new Set([...red, ...data.red])]];
  ages.deadlineMs = data.deadlineMs;
};

/** @param {Frame} frame @param {"stamp" | "accept"} step */
function audio(frame, step) {
  const { payloadType = -1, synchronizationSource, sequenceNumber } = frame.getMetadata();
  const lost = step === "accept" && sequenceNumber !== undefined && outages.lostBefore(synchronizationSource ?? 0, sequenceNumber);
  if (lost) postMessage(lost);
  if (!opus.includes(payloadType) && !red.includes(payloadType)) return true;
  const change = (/** @type {Uint8Array<ArrayBuffer>} */ packet) => ages[step](packet, now(), synchronizationSource);
  const data = new Uint8Array(frame.data);
  const packet = opus.includes(payloadType) ? change(data) : withLatestFrame(data, opus, change, step === "accept" ? () => ages.slackMs : undefined);
  if (packet) frame.data = packet.buffer;
  return packet !== undefined;
}

/** A frame's own age would count the time that its sender took to send it, so it is judged by the audio beside it. */
function video(/** @type {any} */ transformer) {
  let [hasWaited, hasDropped] = [false, false];
  return async () => {
    if (!ages.isFresh(now()) && !hasWaited) await new Promise((resolve) => setTimeout(resolve, WAIT_MS));
    hasWaited = !ages.isFresh(now());
    const isLate = ages.isLate(now());
    if (hasDropped && !isLate) transformer.sendKeyFrameRequest?.().catch(() => {});
    hasDropped = isLate;
    return !isLate;
  };
}

addEventListener("rtctransform", (/** @type {any} */ { transformer }) => {
  const step = transformer.options;
  const passes = step === "video" ? video(transformer) : (/** @type {Frame} */ frame) => audio(frame, step);
  const filter = new TransformStream({
    transform: async (frame, output) => ((await passes(frame)) ? output.enqueue(frame) : postMessage(step === "video" ? "late video" : "late")),
  });
  transformer.readable
    .pipeThrough(filter)
    .pipeTo(transformer.writable)
    .catch(() => {});
});

postMessage("loaded");
