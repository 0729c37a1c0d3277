// Collects the acknowledged messages of a room's calls that no longer run: those that were removed while this page was
// away, and those that were lost. See journal/decisions/clients/a-room-collects-its-own-mail.md.

import { isVoid } from "./credential.js";
import { isRunning } from "./presence.js";
import { keyOf } from "./unsettled.js";

/** @typedef {import("./call.js").Call} Call */
/** @typedef {import("./room.js").Entry} Entry */

/** A call that has not settled is tried again after the first of these, and then ever more slowly. */
const [RETRY_MS, LONGEST_RETRY_MS] = [1000, 60_000];

/**
 * A call that no list has had for this long is hung up. The other page has lost it by then. To do so sooner would end
 * the calls of an app that gives its room an empty list while it waits for the backend's.
 */
const MISSING_MS = 60_000;

/** How many of its own loads a device remembers of a call. Any of the last few may have written the last record. */
const MOST_LOADS = 8;

/**
 * @typedef {object} Task One call that has not settled.
 * @property {Entry} entry
 * @property {Call} [call] While the room itself runs it.
 * @property {AbortController} [attempt] While its mail is being collected.
 * @property {ReturnType<typeof setTimeout>} [timer] While it waits for the next attempt.
 * @property {boolean} [isElsewhere] Another room or tab runs it.
 * @property {number} pauseMs
 */

/**
 * @typedef {object} Hooks
 * @property {(entry: Entry, how: {signal: AbortSignal, hangsUp: boolean, loads: string[]}) => Call} collect Joins a call for its mail alone.
 * @property {() => void} idle An attempt is over.
 */

export class RoomMail {
  /** @type {Map<string, Task>} */
  #tasks = new Map();
  /** @type {Set<string>} The calls in the last list. */
  #listed = new Set();
  #user;
  /** @type {"hung-up" | "superseded" | undefined} */
  #closed;
  #unsettled;
  #hooks;

  /** @param {import("./unsettled.js").Unsettled} unsettled @param {import("./room-user.js").RoomUser} user @param {Hooks} hooks */
  constructor(unsettled, user, hooks) {
    this.#user = user;
    this.#unsettled = unsettled;
    this.#hooks = hooks;
  }

  /** Whether any mail is being collected. */
  get isBusy() {
    return [...this.#tasks.values()].some(({ attempt }) => attempt);
  }

  /** Whether no acknowledged message can be left. */
  get isSettled() {
    const mayBeOwn = this.#user.name === undefined && this.#unsettled.hasUsers;
    return !mayBeOwn && [...this.#tasks.values()].every(({ isElsewhere }) => isElsewhere);
  }

  /**
   * Runs a call, which is stored first. Only then may the mailbox acknowledge the other party's messages.
   * @param {Entry} entry
   * @param {(noteLoad: (name: string) => boolean) => Call} join
   */
  run(entry, join) {
    const key = keyOf(entry);
    const [earlier, wasKept] = [this.#tasks.get(key), this.#unsettled.get(key)];
    this.#tasks.delete(key);
    clearTimeout(earlier?.timer);
    earlier?.attempt?.abort();
    this.#unsettled.keep(entry, { missingSince: undefined });
    /** @type {Task} */
    const task = { entry, pauseMs: RETRY_MS };
    try {
      task.call = join((name) => this.#unsettled.keep(entry, { loads: [...(wasKept?.loads ?? []), name].slice(-MOST_LOADS) }));
    } catch (error) {
      if (!wasKept) this.#unsettled.drop(key);
      throw error;
    }
    this.#tasks.set(key, task);
    task.call.on("ended", ({ isSettled, reason }) => this.#onEnded(task, isSettled, reason === "lost"));
    return task.call;
  }

  /** Takes the backend's list, and tries each stored call that does not run. @param {Entry[]} entries */
  review(entries) {
    if (this.#closed) return;
    this.#user.noteList(entries);
    this.#noteList(entries);
    for (const entry of this.#unsettled.of(this.#user.name)) {
      if (!this.#tasks.has(keyOf(entry))) this.#tasks.set(keyOf(entry), { entry, pauseMs: RETRY_MS });
    }
    this.retry();
  }

  /** Makes at once each attempt that was to come. */
  retry() {
    if (!this.#closed) this.#tasks.forEach((task) => ((task.pauseMs = RETRY_MS), this.#attempt(task)));
  }

  /** Hangs up the calls of the last list, and makes one last attempt at each that does not run. */
  hangUp() {
    this.review([]);
    this.#closed = "hung-up";
  }

  /** Leaves all calls to a later tab. */
  stop() {
    this.#closed = "superseded";
    this.#tasks.forEach(({ timer, attempt }) => (clearTimeout(timer), attempt?.abort()));
  }

  /** A listed entry is stored again, since it may have a new token, and another room may have found it missing. @param {Entry[]} entries */
  #noteList(entries) {
    const before = this.#listed;
    this.#listed = new Set(entries.map(keyOf));
    for (const [key, task] of this.#tasks) {
      task.entry = entries.find((it) => keyOf(it) === key) ?? task.entry;
      if (this.#listed.has(key)) this.#unsettled.keep(task.entry, { missingSince: undefined });
      else if (before.has(key) || task.call) this.#unsettled.keep(task.entry, { missingSince: 0 });
    }
  }

  /** @param {Task} task @param {boolean} [hasJustEnded] Its lock may still be held, by the call that this room ran. */
  async #attempt(task, hasJustEnded = false) {
    if (task.call || task.attempt) return;
    const [key, { signal }] = [keyOf(task.entry), (task.attempt = new AbortController())];
    clearTimeout(task.timer);
    task.isElsewhere = (await isRunning(task.entry.credential)) && !hasJustEnded;
    const kept = this.#unsettled.get(key);
    if (!kept || task.isElsewhere || signal.aborted) return this.#onEnded(task, false);
    const missingSince = this.#listed.has(key) ? undefined : (kept.missingSince ?? Date.now());
    if (missingSince !== kept.missingSince) this.#unsettled.keep(kept, { missingSince });
    const hangsUp = missingSince === 0 || Date.now() - (missingSince ?? Infinity) > MISSING_MS;
    try {
      const call = this.#hooks.collect(kept, { signal, hangsUp, loads: kept.loads ?? [] });
      call.on("ended", ({ isSettled }) => this.#onEnded(task, isSettled));
    } catch {
      // Its stored state can't be read.
      this.#onEnded(task, false);
    }
  }

  /** @param {Task} task @param {boolean} isSettled @param {boolean} [isLost] It has not waited for its mail, so even a closed room tries once more. */
  #onEnded(task, isSettled, isLost = false) {
    const key = keyOf(task.entry);
    if (this.#tasks.get(key) !== task) return;
    [task.call, task.attempt] = [undefined, undefined];
    if (isSettled || !this.#unsettled.get(key) || isVoid(task.entry.credential)) {
      this.#tasks.delete(key);
      this.#unsettled.drop(key);
    } else if (isLost && this.#closed === "hung-up") {
      this.#attempt(task, true);
    } else if (!this.#closed) {
      task.timer = setTimeout(() => this.#attempt(task), task.pauseMs);
      task.pauseMs = Math.min(2 * task.pauseMs, LONGEST_RETRY_MS);
    }
    this.#hooks.idle();
  }
}
