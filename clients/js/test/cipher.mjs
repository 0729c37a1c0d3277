// WebCrypto would take most of a history's time. This cipher is as long, and shows any change too, but hides nothing.

import { createHash } from "node:crypto";
// It replaces the same functions, and must be first.
import "./world.mjs";

const tagOf = ({ iv, additionalData }, key, plain) => createHash("md5").update(key).update(additionalData).update(iv).update(plain).digest();
Object.assign(crypto.subtle, {
  importKey: async () => {},
  deriveKey: async ({ info }) => info,
  encrypt: async (cipher, key, plain) => Buffer.concat([plain, tagOf(cipher, key, plain)]),
  async decrypt(cipher, key, sealed) {
    const plain = sealed.subarray(0, -16);
    if (tagOf(cipher, key, plain).equals(sealed.subarray(-16))) return plain;
    throw new Error("it was changed");
  },
});
