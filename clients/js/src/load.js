// Which of two loads of a party came later, if they share neither storage nor a clock.
//
// Each names itself and its age on its sockets. A relay has one socket for a party, and gives that name to the one that it closes.

export class Load {
  #id = Math.floor(Math.random() * 2 ** 32).toString(36);
  #began = [performance.now(), Date.now()];

  get name() {
    return `${this.#id}.${Math.round(this.#ageMs)}`;
  }

  /** @param {string} name Another socket's, which may be this load's own. */
  isBefore(name) {
    const [id, ageMs] = name.split(".");
    return id !== this.#id && Number(ageMs) < this.#ageMs;
  }

  /** The first clock may stop while the device sleeps, and the second may be set back. */
  get #ageMs() {
    return Math.max(performance.now() - this.#began[0], Date.now() - this.#began[1]);
  }
}
