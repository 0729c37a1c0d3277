// A stock WebRTC call between two sites, made with `clients/js`. Both parties are in this page.

import { poll, post } from "../api.js";
import { $, h, show } from "../dom.js";
import { join } from "../meshline/index.js";
import { millis } from "../metrics.js";
import { address, harm } from "../panels/parts.js";
import { Felt } from "./felt.js";
import { camera, testCard } from "./media.js";

/** A lab's relays are on loopback, and a browser that sends nothing there says so only after much longer. */
const CONNECT_MS = 20_000;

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

  // The second click of a double click would hang up.
  dial.onclick = (event) => event.detail <= 1;

  let line;
  form.onsubmit = (event) => {
    event.preventDefault();
    if (event.submitter !== dial) return;
    if (line && !line.signal.aborted) return line.abort("The call has ended");
    const mine = (line = new AbortController());
    showLine(true, "Connecting…");
    mine.signal.addEventListener("abort", () => showLine(false, mine.signal.reason));
    converse(fleet, [from.value, to.value], mine).catch((error) => mine.abort(error.message));
  };
}

function showLine(isOpen, words) {
  from.disabled = to.disabled = form.elements.camera.disabled = isOpen;
  Object.assign(dial, { textContent: isOpen ? "Hang up" : "Call", className: isOpen ? "harm" : "primary" });
  $("#phone .screens").hidden = !isOpen;
  $("#phone .felt").hidden = true;
  screens.forEach((screen) => show(screen.lastChild));
  progress.value = words;
}

async function converse(fleet, sites, line) {
  const { signal } = line;
  const credentials = await post(`lab/call/${sites.map(encodeURIComponent).join("/")}`);
  const own = form.elements.camera.checked && (await camera(signal));
  const streams = [own || testCard(sites[0], 0, signal), testCard(sites[1], 1, signal)];
  const peers = streams.map((stream, party) => connection(stream, screens[party]));
  const calls = credentials.map((credential, party) => join(credential, peers[party]));
  const felt = new Felt(calls, sites);

  const render = async () => {
    const reports = await Promise.all(peers.map(measure));
    if (signal.aborted || !calls.every((call) => call.route)) return;
    reports.forEach((report, party) =>
      show(screens[party].lastChild, caption(fleet, calls[party].route, report)),
    );
    show($("#phone .felt"), felt.story());
    $("#phone .felt").hidden = false;
    if (reports[0].rtt) progress.value = `${millis(reports[0].rtt)} round trip`;
  };
  for (const call of calls) {
    for (const name of ["admitted", "route", "gap", "interrupted"]) call.on(name, render);
    call.on("refused", ({ reason }) => line.abort(`The call was refused: ${reason}`));
    signal.addEventListener("abort", () => call.hangUp());
  }
  calls[0].on("admitted", () => (location.hash = address("call", credentials[0].call)));
  setTimeout(
    () => calls[0].route || line.abort("This browser can't reach the lab. Try Chromium."),
    CONNECT_MS,
  );
  poll(render, signal);
}

function connection(stream, screen) {
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  stream.getTracks().forEach((track) => peer.addTrack(track, stream));
  peer.ontrack = ({ streams }) => (screen.firstChild.srcObject = streams[0]);
  return peer;
}

const caption = (fleet, { edge }, { fps, lost }) => [
  h("div.edge", h("span", "at ", h("b", edge)), harm(fleet, "Kill", { kind: "crash", target: edge })),
  `${fps} fps · ${lost} lost`,
];

async function measure(peer) {
  const stats = [...(await peer.getStats()).values()];
  const inbound = stats.filter((stat) => stat.type === "inbound-rtp");
  return {
    // From RTCP, and so from party to party. ICE measures only the way to the edge.
    rtt: 1000 * stats.find((stat) => stat.type === "remote-inbound-rtp" && stat.roundTripTime)?.roundTripTime,
    fps: inbound.find((stat) => stat.kind === "video")?.framesPerSecond ?? 0,
    lost: inbound.reduce((sum, stat) => sum + stat.packetsLost, 0),
  };
}
