// Seals what one party says to the other with the call's secret, which no relay has.
//
// AES-256-GCM with random nonces, under a key for each direction (HKDF, RFC 5869). A record's number is its
// associated data, so it can't be renumbered or reflected.

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

const NONCE_BYTES = 12;

export const utf8 = (/** @type {string} */ text) => /** @type {Bytes} */ (new TextEncoder().encode(text));
export const toBase64 = (/** @type {Bytes} */ bytes) => btoa(String.fromCharCode(...bytes));
export const fromBase64 = (/** @type {string} */ text) =>
  Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));

/** By what the mailbox names a sealed `body` that it has taken: its last four bytes. @param {string} body */
export function stampOf(body) {
  const bytes = fromBase64(body);
  return new DataView(bytes.buffer).getUint32(bytes.length - 4, true);
}

export class Seal {
  #own;
  #other;

  /** @param {import("./credential.js").Credential} credential */
  constructor({ call, party, secret }) {
    this.#own = deriveKey(secret, `meshline page ${party} ${call}`);
    this.#other = deriveKey(secret, `meshline page ${party === "a" ? "b" : "a"} ${call}`);
  }

  /**
   * @param {number} number A record's number in the mailbox, or 0 for a note.
   * @param {Bytes} plain
   */
  async close(number, plain) {
    const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const sealed = await crypto.subtle.encrypt(cipher(number, iv), await this.#own, plain);
    return toBase64(Uint8Array.of(...iv, ...new Uint8Array(sealed)));
  }

  /**
   * Gives nothing unless the other party sealed it under this number.
   * @param {number} number
   * @param {string} body
   */
  async open(number, body, key = this.#other) {
    try {
      const bytes = fromBase64(body);
      const [iv, sealed] = [bytes.slice(0, NONCE_BYTES), bytes.slice(NONCE_BYTES)];
      return new Uint8Array(await crypto.subtle.decrypt(cipher(number, iv), await key, sealed));
    } catch {
      return undefined;
    }
  }

  /** The same, for what this party sealed. @param {number} number @param {string} body */
  openOwn(number, body) {
    return this.open(number, body, this.#own);
  }
}

/** @param {number} number @param {Bytes} iv */
const cipher = (number, iv) => ({ name: "AES-GCM", iv, additionalData: utf8(String(number)) });

/** @param {string} secret @param {string} purpose */
async function deriveKey(secret, purpose) {
  const material = await crypto.subtle.importKey("raw", fromBase64(secret), "HKDF", false, ["deriveKey"]);
  const hkdf = { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info: utf8(purpose) };
  return crypto.subtle.deriveKey(hkdf, material, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}
