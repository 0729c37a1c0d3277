// For apps that use Meshline as a TURN server. See docs/turn.md.

import { selectedCandidate, watchArrivals } from "./arrivals.js";

/** While ICE stays broken, the next server is tried this often. */
const RETRY_MS = 3000;

/**
 * Moves a relayed call to the next of its TURN servers when its audio stops. A browser would take seconds to
 * notice, and would then try the dead server first.
 *
 * This restarts ICE, so the app must answer `negotiationneeded` with an offer over its own signalling.
 *
 * @param {RTCPeerConnection} peer Its `iceServers` must have an entry for each of at least two relays.
 * @param {{signal?: AbortSignal}} [options] The signal stops the watching, as does closing the connection.
 */
export function failOverTurn(peer, { signal } = {}) {
  let [movedAt, hasTried] = [-Infinity, false];
  watchArrivals(
    () => peer,
    signal,
    ({ hasStopped }, stats) => {
      const isBroken = ["disconnected", "failed"].includes(peer.iceConnectionState);
      hasTried &&= hasStopped;
      if (!(isBroken || (hasStopped && !hasTried)) || performance.now() - movedAt < RETRY_MS) return;
      [movedAt, hasTried] = [performance.now(), true];
      const configuration = peer.getConfiguration();
      const servers = configuration.iceServers ?? [];
      const inUse = selectedCandidate(stats, "localCandidateId")?.url?.split("?")[0];
      const dead = servers.find(({ urls }) => [urls].flat().some((url) => url.split("?")[0] === inUse)) ?? servers[0];
      peer.setConfiguration({ ...configuration, iceServers: [...servers.filter((server) => server !== dead), dead] });
      peer.restartIce();
    },
  );
}
