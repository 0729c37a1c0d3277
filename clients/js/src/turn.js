// For apps that use Meshline as a TURN server. See docs/use/turn.md.

import { USUAL_DEADLINE_MS } from "./age.js";
import { selectedCandidate, watchArrivals } from "./arrivals.js";
import { IS_FIREFOX } from "./description.js";
import { LateFilter, lateFilter } from "./late.js";
import { Spare } from "./spare.js";

/** While ICE stays broken, the next server is tried this often. */
const RETRY_MS = 3000;

/** A server that passes anything is well, and the other party has only muted. Beside video, RTCP comes every 250 ms or sooner. */
const DEAD_MS = 350;

/** Whether anything has lately come through the server in use. @param {any[]} stats */
export function isServerHeard(stats) {
  const own = selectedCandidate(stats, "localCandidateId");
  const pairs = stats.filter((it) => it.type === "candidate-pair" && it.localCandidateId === own?.id);
  return pairs.some((it) => it.timestamp - it.lastPacketReceivedTimestamp < DEAD_MS);
}

// A connection whose worker fails to load carries nothing for good, and is not ours to replace. So a worker is tried first.
let workerRuns = false;
const trial = new AbortController();
lateFilter(trial.signal)
  .then(() => (workerRuns = true))
  .catch(() => {})
  .finally(() => trial.abort());

/**
 * Which of the `servers` a candidate is from, or else the first. A browser adds the default port to its `url`.
 * @param {RTCIceServer[]} servers
 * @param {string} [url]
 */
export function serverOf(servers, url = "") {
  const whole = (/** @type {string} */ it) => {
    const address = it.split("?")[0].toLowerCase();
    return /:\d+$/.test(address) ? address : `${address}:${address.startsWith("turns:") ? 5349 : 3478}`;
  };
  return servers.find(({ urls }) => [urls].flat().some((it) => whole(it) === whole(url))) ?? servers[0];
}

/** The deadline that the user names at these `servers` ask for, in ms. @param {RTCIceServer[]} servers */
function deadlineOf(servers) {
  const asked = servers.map(({ username }) => Number(username?.match(/^\d+\+(\d+)/)?.[1] ?? 0));
  return Math.max(USUAL_DEADLINE_MS, ...asked);
}

/**
 * Given the choice, Firefox answers an ICE restart as the DTLS client though it is the server. libwebrtc refuses that answer,
 * and can never restart again. So offers to a server leave it no choice.
 * @param {RTCPeerConnection} peer
 */
function keepDtlsRole(peer) {
  const set = peer.setRemoteDescription;
  const fingerprintOf = (sdp = "") => sdp.match(/^a=fingerprint:.*/m)?.[0];
  /** @param {RTCSessionDescriptionInit} description @param {any[]} callbacks */
  peer.setRemoteDescription = (description, ...callbacks) => {
    const [local, remote] = [peer.currentLocalDescription?.sdp ?? "", peer.currentRemoteDescription?.sdp ?? ""];
    const isServer = /^a=setup:passive/m.test(local) || /^a=setup:active/m.test(remote);
    if (isServer && description?.type === "offer" && fingerprintOf(description.sdp) === fingerprintOf(remote)) {
      description = { type: "offer", sdp: description.sdp?.replaceAll("a=setup:actpass", "a=setup:active") };
    }
    return Reflect.apply(set, peer, [description, ...callbacks]);
  };
}

/**
 * Moves a relayed call to the next of its TURN servers when its audio stops. A browser would take seconds to
 * notice, and would then try the dead server first.
 *
 * This restarts ICE, so the app must answer `negotiationneeded` with an offer over its own signalling.
 *
 * @param {RTCPeerConnection} peer Its `iceServers` must have an entry for each of at least two relays. A move needs a new
 *   allocation, so give it new credentials by `setConfiguration` before they expire.
 * @param {object} [options]
 * @param {AbortSignal} [options.signal] Stops the watching, as does closing the connection.
 * @param {(tracks: MediaStreamTrack[]) => void} [options.play] If both parties give it, they keep a spare connection through
 *   their other servers, and it is called with the tracks to play from now on. Only that is sure to take under a second.
 *   It is off because it costs a second allocation, and the app must change tracks. Give it where a longer gap matters.
 *   See `journal/bugs/turn/bug-turn-call-dies-with-its-server.md`.
 * @param {LateFilter} [options.late] From `lateFilter`. Without it, one is made if its worker is known to run by now.
 * @returns {LateFilter | undefined} It drops media that comes after its deadline, if both parties have one, and call this before
 *   any track is added, or in the same task.
 */
export function failOverTurn(peer, { signal, play, late } = {}) {
  let [movedAt, hasTried] = [-Infinity, false];
  const closed = new AbortController();
  const warn = () => console.error("age-worker.js does not run, so this page can't drop late packets");
  if (workerRuns) late ??= new LateFilter(closed.signal, warn);
  if (late) {
    late.deadlineMs = deadlineOf(peer.getConfiguration().iceServers ?? []);
    late.watch(peer);
  } else warn();
  if (IS_FIREFOX) keepDtlsRole(peer);
  const spare = play && new Spare(peer, play, late);
  watchArrivals(
    () => peer,
    signal,
    ({ hasStopped }, stats) => {
      const configuration = peer.getConfiguration();
      const servers = configuration.iceServers ?? [];
      const inUse = serverOf(servers, selectedCandidate(stats, "localCandidateId")?.url);
      const others = servers.filter((server) => server !== inUse);
      spare?.review(hasStopped, others, stats);

      // Firefox stays `connected` after a restart that has reached no server, or in which the other party has nominated no pair.
      const has = (/** @type {string} */ type) => stats.some((it) => it.type === type);
      const hasNoWay = !has("local-candidate") || (has("candidate-pair") && !selectedCandidate(stats, "localCandidateId"));
      const isStranded = hasStopped && peer.iceGatheringState === "complete" && hasNoWay;
      const isBroken = isStranded || ["disconnected", "failed"].includes(peer.iceConnectionState);
      hasTried &&= hasStopped;
      const isSilent = hasStopped && !hasTried && !isServerHeard(stats);
      if (!(isBroken || isSilent) || performance.now() - movedAt < RETRY_MS) return;
      [movedAt, hasTried] = [performance.now(), true];
      peer.setConfiguration({ ...configuration, iceServers: [...others, inUse] });
      peer.restartIce();
    },
  ).then(() => {
    spare?.close();
    // An open connection's media still passes through the worker.
    if (peer.signalingState === "closed") closed.abort();
  });
  return late;
}
