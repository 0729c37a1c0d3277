// One party in Chromium or Firefox, without `clients/js`. party.py describes its input and output.

import { createInterface } from "node:readline";
import { Browser } from "../../clients/js/test/browser.mjs";

/** This runs in the page. It counts packets of audio, and decoded frames. */
async function join({ offers, kinds, turn }) {
  const say = (what) => console.log(JSON.stringify(what));
  const relayed = turn && { iceServers: [turn], iceTransportPolicy: "relay" };
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle", ...relayed });
  peer.onconnectionstatechange = () => say({ state: peer.connectionState });
  peer.ontrack = ({ track }) =>
    Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]), autoplay: true });
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const video = kinds.includes("video") && { width: 160, height: 120, frameRate: 10 };
  const stream = await navigator.mediaDevices.getUserMedia({ audio, video });
  for (const track of stream.getTracks()) peer.addTrack(track, stream);

  const [totals, told] = [{ data: 0 }, {}];
  const talk = (channel) => {
    channel.onmessage = () => totals.data++;
    setInterval(() => channel.readyState === "open" && channel.send("hello"), 100);
  };
  peer.ondatachannel = ({ channel }) => talk(channel);
  setInterval(async () => {
    for (const { type, kind, packetsReceived, framesDecoded } of (await peer.getStats()).values()) {
      if (type === "inbound-rtp") totals[kind] = (kind === "audio" ? packetsReceived : framesDecoded) ?? 0;
    }
    for (const [got, total] of Object.entries(totals)) {
      if (total > (told[got] ?? 0)) say({ got, count: total - (told[got] ?? 0) });
      told[got] = total;
    }
  }, 250);

  const describe = async () => {
    await peer.setLocalDescription();
    while (!peer.localDescription.sdp.includes("a=candidate")) await new Promise((resolve) => setTimeout(resolve, 50));
    say(peer.localDescription);
  };
  window.take = async (theirs) => {
    await peer.setRemoteDescription(theirs);
    if (theirs.type === "offer") await describe();
  };
  if (offers && kinds.includes("data")) talk(peer.createDataChannel("data"));
  if (offers) await describe();
}

const endings = [];
const page = await (await Browser.start({ after: (end) => endings.push(end) }, process.argv[2])).open();
page.on("console", (message) => console.log(message.text()));
await page.evaluate(join, JSON.parse(process.argv[3]));
for await (const line of createInterface({ input: process.stdin })) {
  await page.evaluate((theirs) => window.take(theirs), JSON.parse(line));
}
await Promise.all(endings.map((end) => end()));
