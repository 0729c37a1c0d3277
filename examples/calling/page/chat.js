// One room's chat. Meshline hands each message over once, so the page keeps them for its own reload.

import { joinRoom } from "../../../clients/js/src/index.js"; // In your app: from "meshline"

/** @typedef {Record<string, number>} Numbers A message's number in each call, by the call's name. */
/** @typedef {{text: string, id?: string, from?: string, seqs?: Numbers}} Entry Only this device's own have `seqs`. */

export class Chat {
  /** @type {{room: string, entries: Entry[], acked: Numbers}} */
  #saved;
  #onChange;

  /** @param {string} room @param {(chat: Chat) => void} onChange */
  constructor(room, onChange) {
    const saved = JSON.parse(sessionStorage.getItem("chat") ?? "{}");
    this.#saved = saved.room === room ? saved : { room, entries: [], acked: {} };
    this.#onChange = onChange;
  }

  /** The backend's name for its call. */
  get room() {
    return this.#saved.room;
  }

  /** Fetches the last lines of a call that ended while this tab was away. @param {string} user @param {(chat: Chat) => void} onChange */
  static collect(user, onChange) {
    const chat = new Chat(JSON.parse(sessionStorage.getItem("chat") ?? "{}").room ?? "", onChange);
    const room = joinRoom({ newConnection: () => new RTCPeerConnection(), window: 256, user });
    room.on("call", ({ peer, call }) => chat.follow(call, "", peer));
    room.update([]);
    room.hangUp();
  }

  /** @param {import("../../../clients/js/src/index.js").MeshlineCall} call @param {string} name Its own. @param {string} from The other person's. */
  follow(call, name, from) {
    // With a window of messages, a page that has lost its storage may be given one again.
    call.on("message", ({ id, body }) => this.#saved.entries.some((it) => it.id === id) || this.#add({ id, from, text: body }));
    call.on("acked", ({ seq }) => this.#save({ acked: { ...this.#saved.acked, [name]: seq } }));
  }

  /** Sends a copy in each person's call. Throws if one can't take it. @param {import("./person.js").Person[]} people @param {string} text */
  send(people, text) {
    const slow = people.find(({ call }) => call?.isFull);
    if (slow) throw new Error(`too many messages wait for ${slow.name}`);
    this.#add({ text, seqs: Object.fromEntries(people.map(({ call, callName }) => [callName, call?.send(text) ?? 0])) });
  }

  /** @returns {{text: string, from?: string, state: "theirs" | "sending" | "sent"}[]} */
  get lines() {
    const { entries, acked } = this.#saved;
    const isSafe = (/** @type {Numbers} */ seqs) => Object.entries(seqs).every(([name, seq]) => acked[name] >= (seq ?? Infinity));
    return entries.map(({ text, from, seqs }) => ({ text, from, state: !seqs ? "theirs" : isSafe(seqs) ? "sent" : "sending" }));
  }

  /** @param {Entry} entry */
  #add(entry) {
    this.#save({ entries: [...this.#saved.entries, entry] });
  }

  /** @param {{entries?: Entry[], acked?: Numbers}} changes */
  #save(changes) {
    Object.assign(this.#saved, changes);
    this.#onChange(this);
    sessionStorage.setItem("chat", JSON.stringify(this.#saved));
  }
}
