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
/** @type {import("./chat.js").Chat | undefined} That of this call or the last, whose last messages may come after its end. */
let chat;
/** @type {string | undefined} The call that this device has left, which the backend may not know yet. */
let left;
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

/** A device is in a call exactly while its view has entries. @param {View} next */
function show(next) {
  if (!next.entries || !view.entries || next.call !== view.call) {
    line?.close();
    line = next.entries && new Line(next.call ?? "", { change: render, end: leave, problem: complain });
    chat = line?.chat ?? chat;
  }
  view = next;
  line?.update(view.entries ?? []);
  sessionStorage.setItem("talking", JSON.stringify(view.state === "talking" ? { user, device, view } : {}));
  render();
}

function render() {
  const { state, peer = "", invitation } = view;
  const people = [...(line?.people.values() ?? [])];
  const names = people.length > 0 ? people.map((it) => it.name) : [peer];
  const [isRinging, route] = [state === "ringing", people[0]?.call?.route];
  document.body.dataset.state = state;
  document.title = isRinging ? `${peer} is calling` : user || "Calls";
  const texts = {
    me: user,
    peer: names.join(", "),
    status: ["Connected", "Reconnecting…"].find((words) => people.some((it) => it.status === words)) ?? WORDS[state],
    invited: invitation?.peer ?? "",
    reply: WORDS[invitation?.state ?? "idle"],
    "last-peer": peer,
    outcome: WORDS[state],
    edge: route?.edge ?? "",
    standby: route?.standby ?? "",
    name: people[0]?.callName ?? "",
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

/** @param {HTMLVideoElement} video @param {MediaStream} [stream] */
function play(video, stream) {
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
  if (isLonger) list.scrollTop = list.scrollHeight;
}

function follow() {
  // A reload goes on with its call, though the backend may have restarted and forgotten that.
  const last = JSON.parse(sessionStorage.getItem("talking") ?? "{}");
  if (last.user === user && last.device === device) show(last.view);
  const [latitude, longitude] = (address.get("at") ?? "51.5,-0.1").split(",");
  new EventSource(`/api/views?${new URLSearchParams({ user, device, latitude, longitude })}`).onmessage = ({ data }) => {
    latest = JSON.parse(data);
    // A call that has been answered needs no backend, so it outlives one that restarts and forgets it.
    const isForgotten = view.state === "talking" && latest.call !== view.call;
    if (!isForgotten && !(latest.entries && latest.call === left)) show(latest);
  };
}

element("dial").onsubmit = (event) => {
  event.preventDefault();
  ask("ring", { to: /** @type {HTMLInputElement} */ (element("to")).value });
};
element("invite").onsubmit = (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (element("guest"));
  ask("invite", { to: field.value });
  field.value = "";
};
element("answer").onclick = () => ask("answer");
element("decline").onclick = () => ask("decline");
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
