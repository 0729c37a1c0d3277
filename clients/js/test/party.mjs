// One party's app, for a page or a phone.

/**
 * It is sent to pages as text, so it uses nothing but its arguments. The `way` is "app" for the app's signalling, "messages"
 * for Meshline's, or "turn" for an app that knows only its `iceServers`. Returns what the test may ask of it.
 */
export async function startParty({ way, credential }, { meshline, connect, say }) {
  let peer, call;
  const newConnection = () => (peer = connect({ bundlePolicy: "max-bundle" }));
  if (way === "turn") {
    peer = connect({ bundlePolicy: "max-bundle", iceServers: credential.iceServers, iceTransportPolicy: "relay" });
    peer.onicecandidate = ({ candidate }) => candidate && say({ signal: candidate.toJSON() });
  } else {
    call = meshline.join(credential, newConnection(), way === "app" ? { sendDescription: (signal) => say({ signal }) } : { newConnection });
    const began = performance.now();
    for (const name of ["admitted", "refused", "error", "message", "acked", "interrupted", "restored", "ending", "ended"]) {
      call.on(name, (detail) => say({ event: { name, afterMs: Math.round(performance.now() - began), ...detail } }));
    }
  }
  const describe = () => peer.setLocalDescription().then(() => say({ signal: peer.localDescription.toJSON() }));
  if (way === "turn" && credential.party === "a") await describe();

  (async () => {
    for (let last = 0; peer.signalingState !== "closed"; await new Promise((resolve) => setTimeout(resolve, 25))) {
      // Firefox never answers if the connection is replaced meanwhile.
      const report = await Promise.race([peer.getStats().catch(() => {}), new Promise((resolve) => setTimeout(resolve, 1000))]);
      const stats = [...(report?.values() ?? [])];
      const packets = stats.find((it) => it.type === "inbound-rtp")?.packetsReceived ?? last;
      const named = (id) => stats.find((it) => it.id === id);
      const pair = named(stats.find((it) => it.type === "transport")?.selectedCandidatePairId);
      const [own, edge] = [named(pair?.localCandidateId), named(pair?.remoteCandidateId)];
      if (packets > last) say({ got: "audio", count: packets - last, edge: edge?.address, from: own?.address, by: own?.relayProtocol ?? own?.protocol });
      last = packets;
    }
  })();

  return {
    async handle(signal) {
      if (call) return call.handle(signal);
      await peer.setRemoteDescription(signal);
      if (signal.type === "offer") await describe();
    },
    send: (text) => call.send(text),
    hangUp: () => call.hangUp(),
    networkChanged: () => call.networkChanged(),
    hasStandby: () => !call || Boolean(call.route?.standby),
  };
}
