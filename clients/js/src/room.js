// One person's end of a room: a call with each other person. Relays know nothing of rooms.
//
// The app's backend says who is in the room. See journal/decisions/clients/rooms-of-calls-in-pairs.md.

import { Emitter } from "./emitter.js";
import { usualStorage } from "./memory.js";
import { RoomMail } from "./room-mail.js";
import { RoomUser } from "./room-user.js";
import { Unsettled } from "./unsettled.js";

/** @typedef {import("./call.js").Call} Call */
/** @typedef {import("./call.js").Refusal} Refusal */
/** @typedef {import("./credential.js").Credential} Credential */
/** @typedef {{peer: string, credential: Credential}} Entry A call with one other person, as the minting service gives it. */
/** @typedef {"hung-up" | "refused" | "superseded"} RoomEnding */

/**
 * @typedef {object} RoomEvents
 * @property {{peer: string, call: Call}} call A call with this person has begun. Listen to it for messages and interruptions.
 * It also comes for a call that is over, if that has left messages and there is no other with this person. `left` then follows them.
 * @property {{peer: string}} joined That call is admitted.
 * @property {{peer: string, reason: "removed" | "hung-up" | "peer-hung-up" | "refused" | "lost", refusal?: Refusal}} left
 * That call's media has stopped, or will never begin. The others go on.
 * @property {Refusal & {peer: string}} refused This person is the newcomer, and its call with `peer` does not fit. `ending` follows.
 * @property {{peer: string, message: string}} error That call could not be begun. The next `update` tries again.
 * @property {{reason: RoomEnding}} ending This person is out of the room. The last messages may still come, and then `ended`.
 * @property {{reason: RoomEnding, isSettled: boolean}} ended Every call has ended. If the room is not settled, acknowledged messages
 * may be left, which the next room collects.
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
  /** @type {Map<string, Call>} The calls that are over and have been shown to the app for their messages, by the other person. */
  #shown = new Map();
  /** @type {Set<string>} The names of all calls that were begun. One that is over may still be in the backend's list. */
  #begun = new Set();
  /** @type {Map<string, string>} The tokens that were refused as expired or bad, by the name of the call. Another may be tried. */
  #badTokens = new Map();
  /** How many of them have yet to end. */
  #unended = 0;
  /** @type {RoomEnding | undefined} */
  #ending;
  /** Aborted when a later tab takes over, and when the room ends. */
  #superseded = new AbortController();
  #ended = new AbortController();
  #mail;
  #user;

  /** @param {(entry: Entry, room: import("./call.js").InRoom) => Call} join @param {Unsettled} [unsettled] @param {RoomUser} [user] */
  constructor(join, unsettled = new Unsettled(usualStorage(), usualStorage()), user = new RoomUser(usualStorage())) {
    this.#user = user;
    this.#join = join;
    this.#mail = new RoomMail(unsettled, user, { collect: (...what) => this.#collect(...what), idle: () => this.#endIfDone() });
    globalThis.addEventListener?.("online", () => this.#mail.retry(), { signal: this.#ended.signal });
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
   * Joins the calls that are new in this list, and hangs up those that it lacks. It also collects the messages of calls that
   * earlier rooms have left unsettled. A bad list throws, and changes nothing.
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
    for (const entry of entries) if (!this.#ending && this.#isNew(entry)) this.#begin(entry);
    this.#mail.review(entries);
  }

  /** Hangs up every call. */
  hangUp() {
    this.#leave("hung-up");
  }

  /** Says that the device is on another network. A page need not, since its browser does. */
  networkChanged() {
    this.#current.forEach(({ call }) => call.networkChanged());
    this.#mail.retry();
  }

  /** @param {Entry} entry */
  #isNew({ credential: { call, token } }) {
    return !this.#begun.has(call) || (this.#badTokens.get(call) ?? token) !== token;
  }

  /** @param {Entry} entry @param {boolean} [isRetry] */
  #begin(entry, isRetry = false) {
    const { peer, credential } = entry;
    this.#hide(peer);
    if (this.#ending) return;
    let hasGivenUp = false;
    /** @type {Call} */
    let call;
    this.#unended++;
    try {
      const [{ signal }, gaveUp] = [this.#superseded, () => (hasGivenUp = !isRetry)];
      call = this.#mail.run(entry, (noteLoad) => this.#join(entry, { signal, gaveUp, noteLoad }));
    } catch (error) {
      this.#begun.delete(credential.call);
      this.#emit("error", { peer, message: String(error) });
      return this.#countDown();
    }
    this.#begun.add(credential.call);
    this.#badTokens.delete(credential.call);
    // The app may have hung up in `newConnection`.
    if (this.#ending) call.hangUp();
    else this.#current.set(peer, { name: credential.call, call });
    /** @type {Refusal | undefined} */
    let refusal;
    call.on("admitted", () => this.#has(peer, call) && this.#emit("joined", { peer }));
    call.on("refused", (it) => {
      refusal = it;
      if (it.reason === "expired" || it.reason === "credential") this.#badTokens.set(credential.call, credential.token);
      // Both ends are told. Of the two only the newcomer, which is party B, gives up the room.
      const isTurnedAway = credential.party === "b" && !call.route && DOES_NOT_FIT.includes(it.reason);
      if (!isTurnedAway || !this.#has(peer, call)) return;
      this.#current.delete(peer);
      this.#leave("refused", { peer, ...it });
    });
    call.on("ending", ({ reason }) => {
      if (hasGivenUp) return;
      if (reason !== "superseded") this.#drop(peer, call, { reason, ...(refusal && { refusal }) });
      else if (this.#has(peer, call)) this.#leave(reason);
    });
    call.on("ended", () => {
      // After the app has had this `ended`, which counts the messages that were given up.
      if (hasGivenUp) queueMicrotask(() => this.#takeBack(entry, call));
      else this.#countDown();
    });
    this.#emit("call", { peer, call });
  }

  /** Joins a call again, whose storage was out of date since another device had been in it. @param {Entry} entry @param {Call} call */
  #takeBack(entry, call) {
    if (this.#has(entry.peer, call)) {
      this.#current.delete(entry.peer);
      this.#begin(entry, true);
    }
    this.#countDown();
  }

  /** Joins a call that is over, for its messages. @type {import("./room-mail.js").Hooks["collect"]} */
  #collect(entry, how) {
    const { peer } = entry;
    let wasShown = false;
    // A second `call` and `left` for a person who is here would make the app drop their live call.
    const host = () => {
      const known = this.#current.get(peer)?.call ?? this.#shown.get(peer);
      if (known || wasShown) return known ?? call;
      wasShown = true;
      this.#shown.set(peer, call);
      this.#emit("call", { peer, call });
      return call;
    };
    /** @type {Call} */
    const call = this.#join(entry, { ...how, host });
    call.on("ended", () => this.#shown.get(peer) === call && this.#hide(peer));
    return call;
  }

  /** @param {string} peer */
  #hide(peer) {
    if (this.#shown.delete(peer)) this.#emit("left", { peer, reason: "removed" });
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
    if (reason === "superseded") {
      this.#mail.stop();
      this.#superseded.abort();
    } else {
      calls.forEach((call) => call.hangUp());
      this.#mail.hangUp();
    }
    if (refusal) this.#emit("refused", refusal);
    this.#emit("ending", { reason });
    this.#countDown();
  }

  #countDown() {
    this.#unended--;
    this.#endIfDone();
  }

  #endIfDone() {
    if (!this.#ending || this.#unended > 0 || this.#mail.isBusy || this.#ended.signal.aborted) return;
    this.#ended.abort();
    this.#user.noteEnd(this.#mail.isSettled);
    this.#emit("ended", { reason: this.#ending, isSettled: this.#mail.isSettled });
  }

  /** @template {keyof RoomEvents} Name @param {Name} name @param {RoomEvents[Name]} detail */
  #emit(name, detail) {
    this.#events.emit(name, detail);
  }
}
