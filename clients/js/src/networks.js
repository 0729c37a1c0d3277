// Finds a phone's new networks before it needs them.
//
// libwebrtc gathers candidates only when ICE begins. A network that comes up later can't take over until ICE is restarted, which
// costs a second once the old network has gone, and nothing before then. So a connection that talks to nobody gathers now and then.
// See journal/decisions/clients/a-network-that-nobody-announced.md.

/** libwebrtc itself looks for interfaces this often on Linux. */
const LOOK_MS = 2000;

/** With no servers to ask, gathering takes a few steps of 50 ms. */
const GATHER_MS = 500;

/** The addresses of the host candidates in a description, or in a candidate's line. */
const hostsIn = (text = "") => [...text.matchAll(/candidate:(?:\S+ ){4}(\S+) \d+ typ host/g)].map((it) => it[1]);

export class Networks {
  /** A browser allows a page only so many connections, and may hide its addresses. */
  #lookAt = globalThis.document ? Infinity : 0;
  /** @type {string[]} A connection may leave some addresses out for good, so each is tried only once. */
  #tried = [];
  #isNew = false;

  /**
   * Says once for each new address of the device that the call's connection has not gathered it. Call it often.
   * @param {RTCPeerConnection} peer
   */
  review(peer) {
    if (performance.now() >= this.#lookAt) void this.#look(peer);
    const isNew = this.#isNew;
    this.#isNew = false;
    return isNew;
  }

  /** @param {RTCPeerConnection} peer */
  async #look(peer) {
    const gathered = () => hostsIn(peer.localDescription?.sdp);
    this.#lookAt = performance.now() + LOOK_MS;
    try {
      if (gathered().length === 0) return;
      const addresses = await gather(/** @type {typeof RTCPeerConnection} */ (peer.constructor));
      const known = [...this.#tried, ...gathered()];
      this.#isNew = addresses.some((it) => !known.includes(it));
      // A busy device may have gathered nothing in time.
      if (addresses.length > 0) this.#tried = addresses;
    } catch {
      // A binding that can't do this still moves, once its audio has stopped.
      this.#lookAt = Infinity;
    }
  }
}

/** The device's addresses. No packet is sent. @param {typeof RTCPeerConnection} Connection */
async function gather(Connection) {
  const peer = new Connection({});
  try {
    /** @type {string[]} */
    const addresses = [];
    peer.addEventListener("icecandidate", ({ candidate }) => addresses.push(...hostsIn(candidate?.candidate)));
    peer.createDataChannel("");
    await peer.setLocalDescription(await peer.createOffer());
    await new Promise((resolve) => setTimeout(resolve, GATHER_MS));
    return addresses;
  } finally {
    peer.close();
  }
}
