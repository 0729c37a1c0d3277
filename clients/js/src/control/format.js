// What is inside the seals: a header in JSON, a newline, and perhaps a piece of a batch of messages.

import { utf8 } from "../seal.js";

/** @typedef {import("../seal.js").Bytes} Bytes */

export const Kind = { APP: 1, SIGNAL: 2, GOODBYE: 3 };

/**
 * @typedef {object} Message
 * @property {string} from The incarnation that wrote it. With `number`, this names it for good.
 * @property {number} number For one of the app's, what `send` returned. Version 0.2.0 counted all kinds, from 1 in each load.
 * @property {number} kind
 * @property {string} text
 * @property {string[]} [heirs] Incarnations that carried it over. All their own messages come after it.
 * @property {number} [writtenAt] It was written no sooner, by its receiver's clock. Only the direct way says.
 */

/** @typedef {[from: string, number: number]} Cursor A message, and with it all earlier ones of that incarnation. */

/** Whether `cursor` has come to a message. @param {Cursor | undefined} cursor @param {Cursor} message */
export const covers = (cursor, [from, number]) => cursor?.[0] === from && cursor[1] >= number;

/** Whether `cursor` comes after `other`, among one party's messages. @param {Cursor | null} cursor @param {Cursor | null} other */
export const isAfter = (cursor, other) => cursor !== null && !(other && (other[0] > cursor[0] || covers(other, cursor)));

/** @param {(Cursor | null | undefined)[]} cursors Of one party's messages. */
export const latest = (...cursors) => cursors.map((it) => it ?? null).reduce((last, it) => (isAfter(it, last) ? it : last));

/**
 * The first of `messages`, up to the last that `cursor` has come to.
 * @template {Message} M
 * @param {M[]} messages
 * @param {Cursor | null} cursor
 */
export const upTo = (messages, cursor) =>
  messages.slice(0, messages.findLastIndex(({ from, number }) => covers(cursor ?? undefined, [from, number])) + 1);

/** @typedef {{bytes: Bytes, isFirst: boolean, isLast: boolean}} Piece */

/** With the longest header and the seal, this fits the 1,150 bytes that relays carry. */
const PIECE_BYTES = 690;

const NEWLINE = 10;

/** As in the library. */
export const MOST_MESSAGE_BYTES = 16 * 1024;
export const MOST_PENDING_CHARACTERS = 128 * 1024;
export const MOST_PENDING_MESSAGES = 1024;

/**
 * How many of `messages` it takes to fill so many send `windows`. It is `Infinity` if they leave room.
 * @param {Message[]} messages
 */
export function countToFill(messages, windows = 1) {
  let characters = 0;
  for (const [place, { text }] of messages.entries()) {
    characters += text.length;
    if (characters >= windows * MOST_PENDING_CHARACTERS || place + 1 >= windows * MOST_PENDING_MESSAGES) return place + 1;
  }
  return Infinity;
}

/** Over 256 KiB. JSON can make a message six times as long, and a description has some kilobytes for each track. */
const MOST_PIECES = 400;

/** Whether it has the form of an incarnation's name. @param {unknown} name */
export const isName = (name) => typeof name === "string" && /^[0-9a-z]{1,24}$/.test(name);

/** Whether a page could have written it. @param {Message} message */
function isWellFormed({ from, number, kind, text, heirs = [] }) {
  if (typeof text !== "string" || !Object.values(Kind).includes(kind) || !Number.isSafeInteger(number)) return false;
  return [from, ...heirs].every(isName) && (kind === Kind.SIGNAL || utf8(text).length <= MOST_MESSAGE_BYTES);
}

/** @param {object} header @param {Bytes} [bytes] */
export const encode = (header, bytes = new Uint8Array()) =>
  Uint8Array.of(...utf8(JSON.stringify(header)), NEWLINE, ...bytes);

/** @param {Bytes} plain @returns {[any, Bytes]} */
export function decode(plain) {
  const end = plain.indexOf(NEWLINE);
  return [JSON.parse(new TextDecoder().decode(plain.subarray(0, end))), plain.slice(end + 1)];
}

/**
 * Makes a batch of the first of `messages`: as many as fit one piece, or else one.
 * @template {Message} M
 * @param {M[]} messages
 * @returns {{last: M | undefined, pieces: Piece[]}}
 */
export function cut(messages) {
  let [bytes, count] = [new Uint8Array(), 0];
  for (const { from, number, kind, text, heirs = [] } of messages) {
    const line = utf8(`${JSON.stringify([from, number, kind, text, ...heirs])}\n`);
    if (count > 0 && bytes.length + line.length > PIECE_BYTES) break;
    [bytes, count] = [concat([bytes, line]), count + 1];
  }
  const length = Math.ceil(bytes.length / PIECE_BYTES) || 1;
  const pieces = Array.from({ length }, (_, place) => ({
    bytes: bytes.slice(place * PIECE_BYTES, (place + 1) * PIECE_BYTES),
    isFirst: place === 0,
    isLast: place === length - 1,
  }));
  return { last: messages[count - 1], pieces };
}

/** Puts pieces together again. A batch that its writer gave up is dropped when the next begins. */
export class Batches {
  /** @type {Bytes[] | undefined} */
  #parts;

  /**
   * Throws for a batch that no page could have written, and drops it.
   * @param {Piece} piece
   * @returns {Message[]} Those that the piece completes.
   */
  take({ bytes, isFirst, isLast }) {
    if (isFirst) this.#parts = [];
    const parts = this.#parts;
    if (!parts || (parts.push(bytes) <= MOST_PIECES && !isLast)) return [];
    this.#parts = undefined;
    const lines = new TextDecoder("utf-8", { fatal: true }).decode(concat(parts)).split("\n").slice(0, -1);
    const fields = lines.map((line) => JSON.parse(line));
    const messages = fields.map(([from, number, kind, text, ...heirs]) => ({ from, number, kind, text, heirs }));
    if (isLast && messages.every(isWellFormed)) return messages;
    throw new Error("the other party has sent a malformed message");
  }
}

/** @param {Bytes[]} parts */
const concat = (parts) => Uint8Array.from(parts.flatMap((part) => [...part]));
