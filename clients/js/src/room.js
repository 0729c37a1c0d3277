// One person's end of a room: a call with each other person. Relays know nothing of rooms.
//
// The app's backend says who is in the room. See journal/decisions/clients/rooms-of-calls-in-pairs.md.

import { Emitter } from "./emitter.js";

/** @typedef {import("./call.js").Call} Call */
/** @typedef {import("./call.js").Refusal} Refusal */
/** @typedef {import("./credential.js").Credential} Credential */
/** @typedef {{peer: string, credential: Credential}} Entry A call with one other person, as the minting service gives it. */
/** @typedef {"hung-up" | "refused" | "superseded"} RoomEnding */

/**
 * @typedef {object} RoomEvents
 * @property {{peer: string, call: Call}} call A call with this person has begun. Listen to it for messages and interruptions.
 * @property {{peer: string}} joined That call is admitted.
 * @property {{peer: string, reason: "removed" | "hung-up" | "peer-hung-up" | "refused" | "lost", refusal?: Refusal}} left
 * That call's media has stopped, or will never begin. The others go on.
 * @property {Refusal & {peer: string}} refused This person is the newcomer, and its call with `peer` does not fit. `ending` follows.
 * @property {{peer: string, message: string}} error That call could not be begun. The next `update` tries again.
 * @property {{reason: RoomEnding}} ending This person is out of the room. The last messages may still come, and then `ended`.
 * @property {{reason: RoomEnding}} ended Every call has ended.
 */

/** The minting service has the same limit. */
const MOST_OTHERS = 3;

/** The refusals which say that the fleet can't carry a call. The others are about one user or one token, which may be the member's. */
const DOES_NOT_FIT = ["capacity", "unreachable", "slow"];

/** @param {any} it */
const isEntry = (it) => typeof it?.peer === "string" && typeof it.credential?.call === "string";

export class Room {
  #events = new Emitter();
  #join;
  /** @type {Map<string, {name: string, call: Call}>} The calls whose media has not stopped, by the other person. */
  #current = new Map();
  /** @type {Set<string>} The names of all calls that were begun. One that is over may still be in the backend's list. */
  #begun = new Set();
  /** How many of them have yet to end. */
  #unended = 0;
  /** @type {RoomEnding | undefined} */
  #ending;

  /** @param {(entry: Entry) => Call} join */
  constructor(join) {
    this.#join = join;
  }

  /** The call with each other person, whether it is admitted or still waits. */
  get calls() {
    return new Map([...this.#current].map(([peer, { call }]) => [peer, call]));
  }

  /**
   * Listens for an event. Returns a function that stops listening.
   * @template {keyof RoomEvents} Name
   * @param {Name} name
   * @param {(event: RoomEvents[Name]) => void} listener
   */
  on(name, listener) {
    return this.#events.on(name, listener);
  }

  /**
   * Joins the calls that are new in this list, and hangs up those that it lacks. A bad list throws, and changes nothing.
   * @param {Entry[]} entries All of this person's.
   */
  update(entries) {
    if (!Array.isArray(entries) || !entries.every(isEntry)) throw new TypeError("`update` takes a list of objects with a `peer` and a `credential`");
    const names = new Map(entries.map(({ peer, credential }) => [peer, credential.call]));
    if (names.size < entries.length || new Set(names.values()).size < entries.length) {
      throw new TypeError("a `peer` or a call is listed twice; give only this user's entries, and drop those of a person who has left");
    }
    if (names.size > MOST_OTHERS) throw new RangeError(`a room has at most ${MOST_OTHERS} other people`);
    for (const [peer, { name, call }] of [...this.#current]) {
      if (names.get(peer) === name || this.#ending) continue;
      call.hangUp();
      this.#drop(peer, call, { reason: "removed" });
    }
    for (const entry of entries) if (!this.#ending && !this.#begun.has(entry.credential.call)) this.#begin(entry);
  }

  /** Hangs up every call. */
  hangUp() {
    this.#leave("hung-up");
  }

  /** Says that the device is on another network. A page need not, since its browser does. */
  networkChanged() {
    this.#current.forEach(({ call }) => call.networkChanged());
  }

  /** @param {Entry} entry */
  #begin(entry) {
    const { peer, credential } = entry;
    /** @type {Call} */
    let call;
    try {
      call = this.#join(entry);
    } catch (error) {
      return this.#emit("error", { peer, message: String(error) });
    }
    this.#begun.add(credential.call);
    this.#unended++;
    this.#current.set(peer, { name: credential.call, call });
    /** @type {Refusal | undefined} */
    let refusal;
    call.on("admitted", () => this.#has(peer, call) && this.#emit("joined", { peer }));
    call.on("refused", (it) => {
      refusal = it;
      // Both ends are told. Of the two only the newcomer, which is party B, gives up the room.
      const isTurnedAway = credential.party === "b" && !call.route && DOES_NOT_FIT.includes(it.reason);
      if (!isTurnedAway || !this.#has(peer, call)) return;
      this.#current.delete(peer);
      this.#leave("refused", { peer, ...it });
    });
    call.on("ending", ({ reason }) => {
      if (reason !== "superseded") this.#drop(peer, call, { reason, ...(refusal && { refusal }) });
      else if (this.#has(peer, call)) this.#leave(reason);
    });
    call.on("ended", () => this.#countDown());
    this.#emit("call", { peer, call });
  }

  /** @param {string} peer @param {Call} call */
  #has(peer, call) {
    return this.#current.get(peer)?.call === call;
  }

  /** @param {string} peer @param {Call} call @param {Omit<RoomEvents["left"], "peer">} why */
  #drop(peer, call, why) {
    if (!this.#has(peer, call)) return;
    this.#current.delete(peer);
    this.#emit("left", { peer, ...why });
  }

  /** @param {RoomEnding} reason @param {RoomEvents["refused"]} [refusal] */
  #leave(reason, refusal) {
    if (this.#ending) return;
    const calls = this.calls;
    this.#ending = reason;
    this.#current.clear();
    // So that `ended` comes after `ending`, even with no calls.
    this.#unended++;
    // The later tab takes over each call, and a goodbye from this one would end it there too.
    if (reason !== "superseded") calls.forEach((call) => call.hangUp());
    if (refusal) this.#emit("refused", refusal);
    this.#emit("ending", { reason });
    this.#countDown();
  }

  #countDown() {
    if (--this.#unended === 0 && this.#ending) this.#emit("ended", { reason: this.#ending });
  }

  /** @template {keyof RoomEvents} Name @param {Name} name @param {RoomEvents[Name]} detail */
  #emit(name, detail) {
    this.#events.emit(name, detail);
  }
}
