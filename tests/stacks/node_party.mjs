// One party on werift or libdatachannel. party.py describes its input and output. Its media is made up.

import { randomBytes, randomInt } from "node:crypto";
import { createInterface } from "node:readline";

const [stack, options] = [process.argv[2], JSON.parse(process.argv[3])];
const kinds = options.kinds.filter((kind) => kind !== "data");
const iceTransportPolicy = options.turn ? "relay" : "all";
const say = (what) => console.log(JSON.stringify(what));

/** Sends RTP: 50 packets of audio a second, or ten frames of two packets. */
function stream(kind, type, ssrc, send) {
  const [ms, ticks, sizes] = kind === "audio" ? [20, 960, [80]] : [100, 9000, [1000, 1000]];
  const began = performance.now();
  let [sequence, frame] = [0, 0];
  (function next() {
    for (const [place, size] of sizes.entries()) {
      const packet = randomBytes(12 + size);
      packet.set([0x80, type | (place === 1 ? 0x80 : 0)]);
      packet.writeUInt16BE(sequence++ & 0xffff, 2);
      packet.writeUInt32BE(frame * ticks, 4);
      packet.writeUInt32BE(ssrc, 8);
      send(packet);
    }
    setTimeout(next, began + ++frame * ms - performance.now());
  })();
}

/** Each of these gives the function that takes the other party's description. */
async function werift() {
  const { RTCPeerConnection, MediaStreamTrack } = await import("werift");
  // Without a STUN server it would use a public one.
  const iceServers = [{ urls: options.stun }, ...(options.turn ? [options.turn] : [])];
  const peer = new RTCPeerConnection({ iceServers, iceTransportPolicy, bundlePolicy: "max-bundle" });
  peer.connectionStateChange.subscribe((state) => say({ state }));
  peer.onTrack.subscribe(({ kind, onReceiveRtp }) =>
    onReceiveRtp.subscribe(({ header }) => (kind === "audio" || header.marker) && say({ got: kind })),
  );
  for (const kind of kinds) {
    const track = new MediaStreamTrack({ kind });
    peer.addTrack(track);
    stream(kind, 96, 1, (packet) => peer.connectionState === "connected" && track.writeRtp(packet));
  }
  if (options.local) {
    const { ufrag: localUsername, pwd: localPassword } = options.local;
    Object.assign(peer.iceTransports[0].connection, { localUsername, localPassword });
  }
  const talk = (channel) => {
    channel.onMessage.subscribe(() => say({ got: "data" }));
    setInterval(() => channel.readyState === "open" && channel.send("hello"), 100);
  };
  peer.onDataChannel.subscribe(talk);
  const describe = async (description) => {
    await peer.setLocalDescription(description);
    say({ type: peer.localDescription.type, sdp: peer.localDescription.sdp });
  };
  if (options.offers && options.kinds.includes("data")) talk(peer.createDataChannel("data"));
  if (options.offers) await describe(await peer.createOffer());
  return async (theirs) => {
    await peer.setRemoteDescription(theirs);
    if (theirs.type === "offer") await describe(await peer.createAnswer());
  };
}

async function libdatachannel() {
  const { PeerConnection, Audio, Video } = await import("node-datachannel");
  const iceServers = [options.turn].filter(Boolean).map(({ urls, username, credential }) => {
    const [, hostname, port] = urls.split(":");
    return { hostname, port: Number(port), username, password: credential, relayType: "TurnUdp" };
  });
  const settings = { iceServers, iceTransportPolicy, disableAutoNegotiation: true, forceMediaTransport: true };
  const peer = new PeerConnection("party", settings);
  peer.onStateChange((state) => say({ state }));
  peer.onGatheringStateChange((state) => state === "complete" && say(peer.localDescription()));
  for (const [mid, kind] of kinds.entries()) {
    const [isAudio, ssrc] = [kind === "audio", randomInt(2 ** 31)];
    const [media, type] = [new (isAudio ? Audio : Video)(String(mid), "SendRecv"), isAudio ? 111 : 96];
    media[isAudio ? "addOpusCodec" : "addVP8Codec"](type);
    media.addSSRC(ssrc, "party", "party", kind);
    const track = peer.addTrack(media);
    track.onMessage((packet) => (packet[1] & 0x7f) === type && (isAudio || packet[1] & 0x80) && say({ got: kind }));
    stream(kind, type, ssrc, (packet) => track.isOpen() && track.sendMessageBinary(packet));
  }
  const talk = (channel) => {
    channel.onMessage(() => say({ got: "data" }));
    setInterval(() => channel.isOpen() && channel.sendMessage("hello"), 100);
  };
  peer.onDataChannel(talk);
  const local = options.local ? { iceUfrag: options.local.ufrag, icePwd: options.local.pwd } : {};
  if (options.offers && options.kinds.includes("data")) talk(peer.createDataChannel("data"));
  if (options.offers) peer.setLocalDescription("offer", local);
  return ({ sdp, type }) => {
    peer.setRemoteDescription(sdp, type);
    if (type === "offer") peer.setLocalDescription("answer", local);
  };
}

const take = await { werift, libdatachannel }[stack]();
for await (const line of createInterface({ input: process.stdin })) await take(JSON.parse(line));
process.exit();
