// Both parties of a call, on any stock WebRTC stack. It runs in a page and in Node alike.

/** All that an app must do to the other party's description. See docs/use/webrtc.md. */
export function throughMeshline({ type, sdp }, { ufrag, pwd, candidates }) {
  const lines = sdp.split("\r\n").flatMap((line) => {
    if (/^a=(candidate|end-of-candidates|ice-lite)/.test(line)) return [];
    if (line.startsWith("a=ice-ufrag:")) return [`a=ice-ufrag:${ufrag}`];
    if (line.startsWith("a=ice-pwd:")) return [`a=ice-pwd:${pwd}`, ...candidates.map((it) => `a=${it}`)];
    return [line];
  });
  return { type, sdp: lines.join("\r\n") };
}

/** What the party that made the first offer does with its answer, so as to keep its standby through later offers. */
export async function takeFirstAnswer(party, answer, ice) {
  await party.setRemoteDescription(throughMeshline(answer, { ...ice, ufrag: `${ice.ufrag}0`, candidates: [] }));
  await party.setRemoteDescription(throughMeshline({ type: "offer", sdp: answer.sdp }, { ...ice, candidates: [] }));
  await party.setLocalDescription(await party.createAnswer());
  for (const candidate of ice.candidates) await party.addIceCandidate({ candidate, sdpMLineIndex: 0 });
}

/**
 * Connects two parties, each with its credential's `ice` part. Returns a function that reads their statistics.
 * If the call `isTimed`, which only Chromium can do, those say when each packet of audio came.
 * Unless it `isGuided`, the offerer leaves out `takeFirstAnswer`, and on a slow last mile gives up some candidates.
 */
export async function connect({ RTCPeerConnection, MediaStream, tracks, play }, { ice, offerer, video, isTimed, isGuided }) {
  const parties = ice.map(() => new RTCPeerConnection({ bundlePolicy: "max-bundle", encodedInsertableStreams: isTimed }));
  for (const party of parties) {
    // In one stream, so that the receiver keeps the sound in step with the picture.
    const stream = new MediaStream(await tracks(video));
    for (const track of stream.getTracks()) party.addTrack(track, stream);
    party.ontrack = ({ track }) => play(track);
    if (isTimed) time(party);
  }
  const answerer = 1 - offerer;
  const offer = await parties[offerer].createOffer();
  await parties[offerer].setLocalDescription(offer);
  await parties[answerer].setRemoteDescription(throughMeshline(offer, ice[answerer]));
  const answer = await parties[answerer].createAnswer();
  await parties[answerer].setLocalDescription(answer);
  if (isGuided) await takeFirstAnswer(parties[offerer], answer, ice[offerer]);
  else await parties[offerer].setRemoteDescription(throughMeshline(answer, ice[offerer]));
  return () => Promise.all(parties.map(statistics));
}

function time(party) {
  party.heard = [];
  for (const end of [...party.getSenders(), ...party.getReceivers()]) {
    const { readable, writable } = end.createEncodedStreams();
    const isHearing = end instanceof RTCRtpReceiver && end.track.kind === "audio";
    const transform = (frame, output) => (isHearing && party.heard.push(Date.now()), output.enqueue(frame));
    readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable);
  }
}

async function statistics(party) {
  const [found, all] = [{ state: party.connectionState, heard: party.heard, pairs: 0 }, await party.getStats()];
  all.forEach((stats) => {
    if (stats.type === "candidate-pair") found.pairs++;
    if (stats.selectedCandidatePairId) {
      const pair = all.get(stats.selectedCandidatePairId);
      [found.local, found.remote] = [all.get(pair.localCandidateId), all.get(pair.remoteCandidateId)];
    }
    if (stats.type === "inbound-rtp") found[stats.kind] = stats;
    if (stats.type === "outbound-rtp" && stats.kind === "video") found.sending = stats;
    if (stats.type === "candidate-pair" && stats.availableOutgoingBitrate) found.estimate = stats.availableOutgoingBitrate;
  });
  return found;
}
