// One call's chat. Meshline hands each message over once, so the page keeps them for its own reload.

/** @typedef {{id: string, text: string, seq?: number}} Entry Only this device's own have a `seq`. */

export class Chat {
  /** @type {{call: string, entries: Entry[], acked: number}} */
  #saved;
  #onChange;

  /** @param {string} call @param {() => void} onChange */
  constructor(call, onChange) {
    const saved = JSON.parse(sessionStorage.getItem("chat") ?? "{}");
    this.#saved = saved.call === call ? saved : { call, entries: [], acked: 0 };
    this.#onChange = onChange;
  }

  /** @param {import("../../../clients/js/src/index.js").MeshlineCall} call */
  follow(call) {
    // With a window of messages, a page that has lost its storage may be given one again.
    call.on("message", ({ id, body }) => this.#saved.entries.some((it) => it.id === id) || this.#add({ id, text: body }));
    call.on("acked", ({ seq }) => this.#save({ acked: seq }));
  }

  /** Throws if the call can't take it. @param {import("../../../clients/js/src/index.js").MeshlineCall} call @param {string} text */
  send(call, text) {
    const seq = call.send(text);
    this.#add({ id: `own/${seq}`, text, seq });
  }

  /** @returns {{text: string, state: "theirs" | "sending" | "sent"}[]} */
  get lines() {
    const { entries, acked } = this.#saved;
    return entries.map(({ text, seq }) => ({ text, state: seq === undefined ? "theirs" : seq > acked ? "sending" : "sent" }));
  }

  /** @param {Entry} entry */
  #add(entry) {
    this.#save({ entries: [...this.#saved.entries, entry] });
  }

  /** @param {{entries?: Entry[], acked?: number}} changes */
  #save(changes) {
    Object.assign(this.#saved, changes);
    this.#onChange();
    sessionStorage.setItem("chat", JSON.stringify(this.#saved));
  }
}
