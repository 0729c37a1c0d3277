// Shows the view that the backend gives this device, and passes on what its user does.

import { Chat } from "./chat.js";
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
  unavailable: "Not signed in",
  busy: "Busy",
  "hung-up": "Call ended",
};

/** A room holds four. */
const MOST_OTHERS = 3;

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
/** @type {Chat | undefined} That of this call or the last, whose last messages may come after its end. */
let chat;
/** @type {string | undefined} The call that this device has left, which the backend may not know yet. */
let left;
/** @type {string | undefined} The user whom the backend has been asked to ring, until it answers. */
let dialled;
/** @type {Map<string, Element>} One for each other person. */
const tiles = new Map();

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

/** Returns true if it is too late for the action. The next view then says why. @param {string} action @param {Record<string, string>} [more] */
async function ask(action, more = { call: view.call ?? "" }) {
  const url = `/api/${action}?${new URLSearchParams({ user, device, ...more })}`;
  const response = await fetch(url, { method: "POST" }).catch(() => complain("The backend does not answer."));
  if (response?.status === 400) complain(`That failed: ${await response.text()}`);
  return response?.status === 409;
}

/** @param {string} guest */
async function invite(guest) {
  if (guest === user || line?.people.has(guest)) return complain(`${guest} is in the call already.`);
  if (!(await ask("invite", { to: guest }))) return;
  const isForgotten = latest.call !== view.call;
  complain(isForgotten ? "The backend has restarted, so nobody can be added to this call." : `${guest} is being called already.`);
}

/** A line that comes after its call has ended brings that chat back. @param {Chat} changed */
function onChat(changed) {
  if (!line) chat = changed;
  render();
}

/** Media stops at once, whether or not the backend is there. @param {string} reason */
function leave(reason) {
  if (reason === "lost") complain("The other device has gone silent.");
  left = view.call;
  ask("hang-up");
  show(latest.state === "ringing" ? latest : { state: "hung-up", call: view.call, peer: element("peer").textContent ?? "" });
}

/** A device is in a call exactly while its view has entries. @param {View} next */
function show(next) {
  if (!next.entries || !view.entries || next.call !== view.call) {
    line?.close();
    line = next.entries && new Line(next.call ?? "", { change: render, chat: onChat, end: leave, problem: complain });
    chat = line?.chat ?? (next.call === view.call || next.call === chat?.room ? chat : undefined);
  }
  view = next;
  line?.update(view.entries ?? []);
  sessionStorage.setItem("talking", JSON.stringify({ user, device, view: view.state === "talking" ? view : undefined }));
  render();
}

function render() {
  const { state, peer = "", invitation } = view;
  const people = [...(line?.people.values() ?? [])];
  const isPaused = (/** @type {HTMLVideoElement} */ it) => it.paused && it.readyState >= it.HAVE_METADATA;
  const needsClick = line && (line.isSuspended || farVideos().some(isPaused));
  const names = people.length > 0 ? people.map((it) => it.name) : [peer];
  const [isRinging, route] = [state === "ringing", people[0]?.call?.route];
  document.body.dataset.state = state;
  document.title = isRinging ? `${peer} is calling` : user || "Calls";
  const texts = {
    me: user,
    peer: names.join(", "),
    status: needsClick ? "The sound is off" : (["Connected", "Reconnecting…"].find((words) => people.some((it) => it.status === words)) ?? WORDS[state]),
    invited: invitation?.peer ?? "",
    reply: WORDS[invitation?.state ?? "idle"],
    "last-peer": dialled ?? peer,
    outcome: dialled ? "Calling…" : WORDS[state],
    edge: route?.edge ?? "",
    standby: route?.standby ?? "",
    name: people[0]?.callName ?? "",
  };
  for (const [id, text] of Object.entries(texts)) element(id).textContent = text;
  const shown = {
    "sign-in": !user,
    dial: user && !line && !isRinging,
    last: dialled ?? peer,
    call: line || isRinging,
    answer: isRinging,
    decline: isRinging,
    sound: needsClick,
    camera: line,
    "hang-up": line,
    route,
    invite: state === "talking" && people.length > 0 && people.length < MOST_OTHERS,
    invitation,
    chat: people.length,
    messages: !isRinging && chat?.lines.length,
  };
  for (const [id, isShown] of Object.entries(shown)) element(id).hidden = !isShown;
  renderChat();
  element("camera").ariaPressed = String(!!line?.near.getVideoTracks().length);
  play(/** @type {HTMLVideoElement} */ (element("near")), line?.near);
  renderTiles(names);
}

const farVideos = () => [...element("far").querySelectorAll("video")];

/** @param {HTMLVideoElement} video @param {MediaStream} [stream] */
function play(video, stream) {
  // A browser may refuse to start it until the user has clicked.
  video.onloadedmetadata = () => video.play().then(render, render);
  video.onplaying = render;
  if (video.srcObject !== (stream ?? null)) video.srcObject = stream ?? null;
  video.hidden = !stream?.getVideoTracks().length;
}

/** A tile stays with its person, since a video that is moved stops for a moment. @param {string[]} names */
function renderTiles(names) {
  for (const [name, tile] of tiles) if (!names.includes(name)) tiles.delete(name), tile.remove();
  for (const name of names) {
    const template = /** @type {HTMLTemplateElement} */ (element("tile")).content.children[0];
    const tile = tiles.get(name) ?? element("far").appendChild(/** @type {Element} */ (document.importNode(template, true)));
    tiles.set(name, tile);
    const [avatar, video, who, how] = tile.querySelectorAll(".avatar, video, bdi, span");
    const person = line?.people.get(name);
    avatar.textContent = [...new Intl.Segmenter().segment(name)][0]?.segment ?? "";
    who.textContent = name;
    how.textContent = person?.status === "Connected" ? "" : ` · ${person?.status ?? WORDS.talking}`;
    play(/** @type {HTMLVideoElement} */ (video), person?.far);
  }
}

function renderChat() {
  const [list, lines] = [element("messages"), chat?.lines ?? []];
  const isLonger = lines.length > list.children.length;
  while (list.children.length > lines.length) list.lastChild?.remove();
  for (const [place, { text, state, from }] of lines.entries()) {
    const item = list.children[place] ?? list.appendChild(document.createElement("li"));
    if (item.textContent !== text) item.textContent = text;
    item.className = state;
    item.setAttribute("data-from", from ?? "");
  }
  if (isLonger) list.lastElementChild?.scrollIntoView({ block: "nearest" });
}

function follow() {
  // A reload goes on with its call, though the backend may have restarted and forgotten that.
  const last = JSON.parse(sessionStorage.getItem("talking") ?? "{}");
  const isReload = last.user === user && last.device === device;
  if (isReload && last.view) show(last.view);
  let mayHaveMail = isReload && !last.view;
  const [latitude, longitude] = (address.get("at") ?? "51.5,-0.1").split(",");
  const query = new URLSearchParams({ user, device, load: crypto.randomUUID(), latitude, longitude });
  addEventListener("pagehide", () => navigator.sendBeacon(`/api/unload?${query}`));
  new EventSource(`/api/views?${query}`).onmessage = ({ data }) => {
    latest = JSON.parse(data);
    // A call that has been answered needs no backend, so it outlives one that restarts and forgets it.
    const isForgotten = view.state === "talking" && latest.call !== view.call;
    if (!isForgotten && !(latest.entries && latest.call === left)) show(latest);
    if (mayHaveMail && !line) Chat.collect(user.normalize(), onChat);
    mayHaveMail = false;
  };
}

element("dial").onsubmit = async (event) => {
  event.preventDefault();
  if (dialled) return;
  dialled = /** @type {HTMLInputElement} */ (element("to")).value;
  render();
  await ask("ring", { to: dialled });
  dialled = undefined;
  render();
};
element("invite").onsubmit = (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (element("guest"));
  invite(field.value.trim().normalize());
  field.value = "";
};
element("answer").onclick = () => ask("answer");
element("decline").onclick = () => ask("decline");
element("sound").onclick = () => (line?.resume(), farVideos().forEach((it) => it.play().catch(() => {})));
element("camera").onclick = () => line?.toggleCamera();
element("hang-up").onclick = () => leave("hung-up");
element("chat").onsubmit = (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (element("text"));
  try {
    line?.say(field.value);
    field.value = "";
  } catch (error) {
    complain(`That was not sent: ${/** @type {Error} */ (error).message}.`);
  }
};

/** @type {EventTarget | null} */
let clicked = null;
addEventListener(
  "click",
  (event) => {
    // The second half of a double click must not press the button that the first has put in that place.
    if (event.detail > 1 && event.target !== clicked) return event.stopPropagation(), event.preventDefault();
    clicked = event.target;
    complain("");
  },
  { capture: true },
);

render();
if (user) follow();
