// Whose room this is, which decides whose mail it may collect. People may take turns at one browser, and an empty list names nobody.

import { userOf } from "./credential.js";
import { read, write } from "./unsettled.js";

const KEY = "meshline/room";

/** An open room notes its user this often. */
const NOTE_MS = 5000;

/** A room that begins this soon after the tab's last was cut short, or ended unsettled, is taken for its reload. */
const RELOAD_MS = 60_000;

export class RoomUser {
  /** @type {string | undefined} As tokens name the user. */
  name;
  #tab;
  /** @type {any} */
  #timer;

  /**
   * @param {import("./storage.js").StateStorage} tab A storage that no other tab has.
   * @param {string} [name] The app's word.
   */
  constructor(tab, name) {
    const last = read(tab, KEY);
    this.#tab = tab;
    this.name = name ?? (Math.abs(Date.now() - last?.at) < RELOAD_MS ? last.name : undefined);
  }

  /** @param {import("./room.js").Entry[]} entries */
  noteList([first]) {
    this.name = (first && userOf(first.credential)) ?? this.name;
    if (this.name === undefined) return;
    const note = () => write(this.#tab, KEY, { name: this.name, at: Date.now() });
    note();
    this.#timer ??= setInterval(note, NOTE_MS);
    // It must not keep a phone's process alive.
    this.#timer?.unref?.();
  }

  /** After a room that has finished, the next may be another user's. @param {boolean} isSettled */
  noteEnd(isSettled) {
    if (this.#timer === undefined) return;
    clearInterval(this.#timer);
    if (isSettled) write(this.#tab, KEY, undefined);
  }
}
