// Puts the worker that drops late media between a connection and its codecs.

import { USUAL_DEADLINE_MS } from "./age.js";
import { startWorker } from "./worker.js";

/**
 * Gives a filter for `failOverTurn`, once its worker runs. `join` has one of its own.
 * @param {AbortSignal} [signal] Ends the worker, and with it the media of the connections that it filters.
 */
export async function lateFilter(signal = new AbortController().signal) {
  const filter = new LateFilter(signal, () => {
    throw new Error("age-worker.js does not run, so this page can't drop late packets");
  });
  await filter.loaded;
  return filter;
}

export class LateFilter {
  /** How many packets of audio and frames of video have been dropped. */
  count = 0;
  /** How many of them were audio. */
  audioCount = 0;
  /** How many packets of audio were lost in outages that the browser does not count. */
  uncountedAudio = 0;
  /** Older media is dropped. It must be set before a connection is watched. */
  deadlineMs = USUAL_DEADLINE_MS;
  /** Fulfilled when the worker runs, or has failed. */
  loaded = Promise.resolve();
  /** @type {Worker | undefined} */
  #worker;

  /**
   * @param {AbortSignal} signal
   * @param {() => void} failed The worker does not run. A connection that was watched may now carry nothing.
   */
  constructor(signal, failed) {
    if (!globalThis.RTCRtpScriptTransform || signal.aborted) return;
    this.loaded = new Promise((resolve, reject) => {
      const worker = (this.#worker = startWorker());
      worker.onmessage = ({ data }) => {
        if (typeof data === "number") return void (this.uncountedAudio += data);
        if (data === "late") this.audioCount++;
        if (data === "late" || data === "late video") this.count++;
        else resolve(undefined);
      };
      worker.onerror = reject;
      signal.addEventListener("abort", () => worker.terminate());
    }).catch(() => {
      this.#worker = undefined;
      if (!signal.aborted) failed();
    });
  }

  /** A sender or receiver that has the app's own transform is left alone. @param {RTCPeerConnection} peer */
  watch(peer) {
    if (!this.#worker) return;
    // The older interface, which excludes this one.
    if (Reflect.get(peer.getConfiguration(), "encodedInsertableStreams")) return;
    const attach = () => {
      const worker = this.#worker;
      if (!worker || peer.signalingState === "closed") return;
      const sdp = [peer.localDescription?.sdp, peer.remoteDescription?.sdp].join("");
      const [opus, red] = [/^a=rtpmap:(\d+) opus\//gim, /^a=rtpmap:(\d+) red\/48000/gim].map((it) => [...sdp.matchAll(it)].map((match) => Number(match[1])));
      worker.postMessage({ opus, red, deadlineMs: this.deadlineMs });
      for (const { sender, receiver } of peer.getTransceivers()) {
        const isAudio = receiver.track.kind === "audio";
        for (const end of isAudio ? [sender, receiver] : [receiver]) {
          if (end.transform) continue;
          end.transform = new RTCRtpScriptTransform(worker, !isAudio ? "video" : end === sender ? "stamp" : "accept");
        }
      }
    };
    attach();
    for (const name of ["signalingstatechange", "track"]) peer.addEventListener(name, attach);
    // Chromium ignores a transform that is not set in the task that made its sender or receiver, and fires no event in it.
    for (const name of /** @type {const} */ (["addTrack", "addTransceiver"])) {
      const add = /** @type {(...args: any[]) => any} */ (peer[name].bind(peer));
      peer[name] = (...args) => (queueMicrotask(attach), add(...args));
    }
  }
}
