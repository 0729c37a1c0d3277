// For apps that use Meshline as a TURN server. See docs/turn.md.

import { selectedCandidate, watchArrivals } from "./arrivals.js";
import { LateFilter, lateFilter } from "./late.js";
import { Spare } from "./spare.js";

/** While ICE stays broken, the next server is tried this often. */
const RETRY_MS = 3000;

// A connection whose worker fails to load carries nothing for good, and is not ours to replace. So a worker is tried first.
let workerRuns = false;
const trial = new AbortController();
lateFilter(trial.signal)
  .then(() => (workerRuns = true))
  .catch(() => {})
  .finally(() => trial.abort());

/**
 * Moves a relayed call to the next of its TURN servers when its audio stops. A browser would take seconds to
 * notice, and would then try the dead server first.
 *
 * This restarts ICE, so the app must answer `negotiationneeded` with an offer over its own signalling.
 *
 * @param {RTCPeerConnection} peer Its `iceServers` must have an entry for each of at least two relays.
 * @param {object} [options]
 * @param {AbortSignal} [options.signal] Stops the watching, as does closing the connection.
 * @param {(tracks: MediaStreamTrack[]) => void} [options.play] If both parties give it, they keep a spare connection through
 *   their other servers, and it is called with the tracks to play from now on. Only that is sure to take under a second.
 * @param {LateFilter} [options.late] From `lateFilter`. Without it, one is made if its worker is known to run by now.
 * @returns {LateFilter | undefined} It drops media that comes after 400 ms, if both parties have one, and call this before
 *   any track is added, or in the same task.
 */
export function failOverTurn(peer, { signal, play, late } = {}) {
  let [movedAt, hasTried] = [-Infinity, false];
  const closed = new AbortController();
  const warn = () => console.error("age-worker.js does not run, so this page can't drop late packets");
  if (workerRuns) late ??= new LateFilter(closed.signal, warn);
  if (late) late.watch(peer);
  else warn();
  const spare = play && new Spare(peer, play, late);
  watchArrivals(
    () => peer,
    signal,
    ({ hasStopped }, stats) => {
      const configuration = peer.getConfiguration();
      const servers = configuration.iceServers ?? [];
      const own = selectedCandidate(stats, "localCandidateId")?.url?.split("?")[0];
      const inUse = servers.find(({ urls }) => [urls].flat().some((url) => url.split("?")[0] === own)) ?? servers[0];
      const others = servers.filter((server) => server !== inUse);
      spare?.review(hasStopped, others);

      const isBroken = ["disconnected", "failed"].includes(peer.iceConnectionState);
      hasTried &&= hasStopped;
      if (!(isBroken || (hasStopped && !hasTried)) || performance.now() - movedAt < RETRY_MS) return;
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
