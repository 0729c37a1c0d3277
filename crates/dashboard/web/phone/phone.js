// A stock WebRTC call between two sites. Both parties are in this page, and may reach each other only by TURN.

import { pause, poll, post } from "../api.js";
import { $, h, show } from "../dom.js";
import { millis } from "../metrics.js";
import { address } from "../panels/parts.js";
import { camera, testCard } from "./media.js";

/** Inside the 1.5 Mbit/s that is reserved for video. */
const MAX_BITRATE = 1_200_000;

const form = $("#phone");
const { from, to, dial, sound, progress } = form.elements;
const screens = [...form.querySelectorAll("figure")];

export function installPhone(fleet) {
  const names = [...fleet.sites.keys()].sort();
  for (const menu of [from, to])
    show(
      menu,
      names.map((name) => h("option", name)),
    );
  [from.value, to.value] = [[...fleet.sites.keys()][0], [...fleet.sites.keys()].at(-1)];
  sound.onchange = () => screens.forEach((screen) => (screen.firstChild.muted = !sound.checked));
  form.hidden = false;

  let line;
  form.onsubmit = (event) => {
    event.preventDefault();
    if (line && !line.signal.aborted) return line.abort("The call has ended");
    const mine = (line = new AbortController());
    showLine(true, "Connecting…");
    mine.signal.addEventListener("abort", () => showLine(false, mine.signal.reason));
    converse(fleet, [from.value, to.value], mine.signal).catch((error) => mine.abort(error.message));
  };
}

function showLine(isOpen, words) {
  from.disabled = to.disabled = form.elements.camera.disabled = isOpen;
  Object.assign(dial, { textContent: isOpen ? "Hang up" : "Call", className: isOpen ? "harm" : "primary" });
  $("#phone .screens").hidden = !isOpen;
  screens.forEach((screen) => show(screen.lastChild));
  progress.value = words;
}

async function converse(fleet, sites, signal) {
  const servers = await Promise.all(sites.map((site) => post("lab/turn", site)));
  const own = form.elements.camera.checked && (await camera(signal));
  const streams = [own || testCard(sites[0], 0, signal), testCard(sites[1], 1, signal)];
  const parties = servers.map((server, party) => join(server, streams[party], screens[party], signal));
  await introduce(...parties);

  let isShown = false;
  poll(async () => {
    const reports = await Promise.all(parties.map(measure));
    if (signal.aborted) return;
    reports.forEach(({ fps, lost }, party) =>
      show(screens[party].lastChild, `in ${sites[party]} · ${fps} fps · ${lost} lost`),
    );
    const leg = !isShown && overlayCall(fleet, servers);
    if (leg) [isShown, location.hash] = [true, address("call", leg.call)];
    if (reports[0].rtt) progress.value = `${millis(reports[0].rtt)} round trip`;
  }, signal);

  while (!signal.aborted && parties.every((party) => party.connectionState !== "failed")) await pause(200);
  throw new Error(isShown ? "The call was lost." : "The call could not be connected.");
}

function join(server, stream, screen, signal) {
  const party = new RTCPeerConnection({
    iceServers: [server],
    iceTransportPolicy: "relay",
    bundlePolicy: "max-bundle",
  });
  stream.getTracks().forEach((track) => party.addTrack(track, stream));
  party.ontrack = ({ streams }) => (screen.firstChild.srcObject = streams[0]);
  signal.addEventListener("abort", () => party.close());
  return party;
}

/** Signalling, which needs no server here. */
async function introduce(a, b) {
  for (const [speaker, listener] of [
    [a, b],
    [b, a],
  ]) {
    const candidate = new Promise(
      (resolve) => (speaker.onicecandidate = (event) => resolve(event.candidate)),
    );
    await speaker.setLocalDescription();
    if (!(await candidate)) throw new Error("This browser can't reach the lab's TURN servers.");
    await listener.setRemoteDescription(speaker.localDescription);
    const video = speaker.getSenders().find((sender) => sender.track.kind === "video");
    const parameters = video.getParameters();
    parameters.encodings[0].maxBitrate = MAX_BITRATE;
    await video.setParameters(parameters);
  }
}

async function measure(party) {
  const stats = [...(await party.getStats()).values()];
  const inbound = stats.filter((stat) => stat.type === "inbound-rtp");
  return {
    rtt: 1000 * stats.find((stat) => stat.type === "candidate-pair" && stat.nominated)?.currentRoundTripTime,
    fps: inbound.find((stat) => stat.kind === "video")?.framesPerSecond ?? 0,
    lost: inbound.reduce((sum, stat) => sum + stat.packetsLost, 0),
  };
}

/** The call that the two TURN servers opened for this one: the video call between them that has only just begun. */
function overlayCall(fleet, servers) {
  const JUST_BEGUN_S = 10;
  const joins = (leg) => servers.every(({ relay }) => [leg.edge, leg.far_edge].includes(relay));
  const young = fleet.calls.filter(
    (leg) => leg.video_kbps > 0 && leg.seconds < JUST_BEGUN_S && joins(leg),
  );
  return young.sort((a, b) => a.seconds - b.seconds)[0];
}
