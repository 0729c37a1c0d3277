// Shows the view that the backend gives this device, and passes on what its user does.

import { Line } from "./line.js";

/** @typedef {import("../ringing.mjs").View} View */

/** @type {Record<View["state"], string>} */
const WORDS = {
  idle: "",
  calling: "Ringing…",
  ringing: "is calling you",
  talking: "Connecting…",
  "answered-elsewhere": "Answered on another device",
  missed: "Missed call",
  declined: "Declined",
  cancelled: "Cancelled",
  unanswered: "No answer",
  "hung-up": "Call ended",
};

const element = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const address = new URLSearchParams(location.search);
const user = address.get("user")?.trim() ?? "";
const device = await deviceId();

/** @type {View} */
let view = { state: "idle" };
/** @type {View} The backend's last, which is not shown during another call. */
let latest = view;
/** @type {Line | undefined} */
let line;
/** @type {string | undefined} The call that this device has left, which the backend may not know yet. */
let left;

/** It outlives a reload, so that a call does. A duplicated tab has a copy of the storage, but can't get the lock. */
async function deviceId() {
  /** @param {string} id @returns {Promise<string>} */
  const hold = (id) =>
    new Promise((resolve, reject) => {
      navigator.locks.request(id, { signal: AbortSignal.timeout(2000) }, () => new Promise(() => resolve(id))).catch(reject);
    });
  const id = await hold(sessionStorage.getItem("device") ?? crypto.randomUUID()).catch(() => hold(crypto.randomUUID()));
  sessionStorage.setItem("device", id);
  return id;
}

/** @param {string} text */
function complain(text) {
  element("problem").textContent = text;
}

/** If it is too late for an action (409), the next view says why. @param {string} action @param {Record<string, string>} [more] */
async function ask(action, more = { call: view.call ?? "" }) {
  const url = `/api/${action}?${new URLSearchParams({ user, device, ...more })}`;
  const response = await fetch(url, { method: "POST" }).catch(() => complain("The backend does not answer."));
  if (response?.status === 400) complain(`That failed: ${await response.text()}`);
}

/** Media stops at once, whether or not the backend is there. @param {string} reason */
function leave(reason) {
  if (reason === "lost") complain("The other device has gone silent.");
  left = view.call;
  ask("hang-up");
  show(latest.state === "ringing" ? latest : { state: "hung-up", peer: view.peer });
}

/** A device is in a call exactly while its view has a credential. @param {View} next */
function show(next) {
  if (next.credential?.call !== view.credential?.call) {
    line?.close();
    line = next.credential && new Line({ change: render, end: leave, problem: complain });
    if (next.credential) line?.open(next.credential);
  }
  view = next;
  render();
}

function render() {
  const { state, peer = "", call = "" } = view;
  const [isRinging, route] = [state === "ringing", line?.call?.route];
  document.body.dataset.state = state;
  document.title = isRinging ? `${peer} is calling` : user || "Calls";
  const texts = {
    me: user,
    peer,
    avatar: [...new Intl.Segmenter().segment(peer)][0]?.segment ?? "",
    status: line?.isConnected ? "Connected" : WORDS[state],
    "last-peer": peer,
    outcome: WORDS[state],
    edge: route?.edge ?? "",
    standby: route?.standby ?? "",
    name: call,
  };
  for (const [id, text] of Object.entries(texts)) element(id).textContent = text;
  const shown = {
    "sign-in": !user,
    dial: user && !line && !isRinging,
    last: peer,
    call: line || isRinging,
    answer: isRinging,
    decline: isRinging,
    camera: line,
    "hang-up": line,
    route,
  };
  for (const [id, isShown] of Object.entries(shown)) element(id).hidden = !isShown;
  element("camera").ariaPressed = String(!!line?.near.getVideoTracks().length);
  for (const side of /** @type {const} */ (["near", "far"])) {
    const [video, stream] = [/** @type {HTMLVideoElement} */ (element(side)), line?.[side] ?? null];
    if (video.srcObject !== stream) video.srcObject = stream;
    video.hidden = !stream?.getVideoTracks().length;
  }
}

function follow() {
  const [latitude, longitude] = (address.get("at") ?? "51.5,-0.1").split(",");
  new EventSource(`/api/views?${new URLSearchParams({ user, device, latitude, longitude })}`).onmessage = ({ data }) => {
    latest = JSON.parse(data);
    // A call that has been answered needs no backend, so it outlives one that restarts and forgets it.
    const isForgotten = view.state === "talking" && latest.call !== view.call;
    if (!isForgotten && !(latest.credential && latest.call === left)) show(latest);
  };
}

element("dial").onsubmit = (event) => {
  event.preventDefault();
  ask("ring", { to: /** @type {HTMLInputElement} */ (element("to")).value });
};
element("answer").onclick = () => ask("answer");
element("decline").onclick = () => ask("decline");
element("camera").onclick = () => line?.toggleCamera();
element("hang-up").onclick = () => leave("hung-up");
addEventListener("click", () => complain(""), { capture: true });

render();
if (user) follow();
