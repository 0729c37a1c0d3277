// A call's listeners. They are called as by an `EventTarget`, which a phone's JavaScript may lack.

export class Emitter {
  /** @type {Set<{name: string, listener: (detail: any) => void}>} */
  #entries = new Set();

  /** Returns a function that stops listening. @param {string} name @param {(detail: any) => void} listener */
  on(name, listener) {
    const entry = { name, listener };
    this.#entries.add(entry);
    return () => void this.#entries.delete(entry);
  }

  /** A listener's exception is reported as uncaught, and stops neither the call nor the other listeners. @param {string} name @param {unknown} detail */
  emit(name, detail) {
    for (const entry of [...this.#entries]) {
      try {
        if (entry.name === name && this.#entries.has(entry)) entry.listener(detail);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
