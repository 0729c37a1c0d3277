// What is inside the seals.

/** @typedef {import("../seal.js").Bytes} Bytes */

/** A fragment's first byte. Only the last fragment of a message says what kind of message it is. */
export const Kind = { MORE: 0, APP: 1, SIGNAL: 2, GOODBYE: 3 };

/** With its kind, a note's header and the seal, this fits the 1,150 bytes that relays carry. */
export const PIECE_BYTES = 1100;

/** The `peerId` of a page that takes no more notes. No state has it. */
export const NOBODY = 2 ** 32 - 1;

/**
 * What one page says directly to the other.
 * @typedef {object} Note
 * @property {number} id The sender's state.
 * @property {number} peerId The state that its `cursor` counts the fragments of, or 0.
 * @property {number} cursor Its receipt for all fragments up to this.
 * @property {number} written Its own last fragment.
 * @property {number} number The fragment that follows the header, or 0.
 */

const FIELDS = /** @type {const} */ (["id", "peerId", "cursor", "written", "number"]);
const HEADER_BYTES = 4 * FIELDS.length;

/** @param {Note} note @param {Bytes} fragment */
export function writeNote(note, fragment) {
  const bytes = new Uint8Array(HEADER_BYTES + fragment.length);
  FIELDS.forEach((field, place) => new DataView(bytes.buffer).setUint32(4 * place, note[field]));
  bytes.set(fragment, HEADER_BYTES);
  return bytes;
}

/** @param {Bytes} bytes @returns {[Note, Bytes]} */
export function readNote(bytes) {
  const [id, peerId, cursor, written, number] = FIELDS.map((_, place) =>
    new DataView(bytes.buffer).getUint32(4 * place),
  );
  return [{ id, peerId, cursor, written, number }, bytes.slice(HEADER_BYTES)];
}
