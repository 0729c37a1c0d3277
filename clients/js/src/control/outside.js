// A load that no edge has let in only reads the mailbox. If its token has expired, it may collect and do no more.
//
// To collect is to take over, and it can't carry the call on. So it must not replace a load that can. That one holds its log
// as a lease: it adds a summary again and again for as long as mail waits. The library's rule is the same.

/** A load that has not added one for this long has lost the call. */
const LEASE_MS = 63_000;

/** The most that counts of the time between two answers. While the mailbox is down, nobody can collect from it. */
const LONGEST_GAP_MS = 3000;

export class Outside {
  /** For how long the party's log has been seen not to change. */
  watchedMs = 0;
  /** @type {{highest: number, at: number} | undefined} */
  #last;
  /** The incarnation that wrote its last record. */
  writer = "";

  /** @param {number} highest The last record of the party's log, as a fetch has just found it. */
  noteRead(highest) {
    const [last, at] = [this.#last, performance.now()];
    this.watchedMs = last?.highest === highest ? this.watchedMs + Math.min(at - last.at, LONGEST_GAP_MS) : 0;
    this.#last = { highest, at };
  }

  /**
   * Whether this load is to take over and collect. It gives nothing until that is known.
   * @param {import("./log.js").Log} log
   * @param {import("../state.js").Saved} saved
   * @param {boolean | undefined} isAlone No other tab of this browser is in the call. If one is, the storage is still that tab's.
   * @param {string[]} [deadLoads] A room gives these. Nobody has asked it to collect, so it replaces no other load even after a hang-up.
   */
  mayCollect(log, saved, isAlone, deadLoads) {
    if (!log.isCurrent || isAlone === undefined) return undefined;
    if (log.highest === 0 && !saved.wasLetIn && !saved.writer) return false;
    const isHeir = isAlone && (log.highest === 0 || (saved.writer !== "" && saved.writer === this.writer));
    const hasHungUp = log.wasFoundClosed || (isHeir && (saved.inTime ?? saved).hasHungUp);
    const mayBeLive = deadLoads !== undefined && !isHeir && !deadLoads.includes(this.writer);
    if (((hasHungUp || log.hasPeerClosed) && !mayBeLive) || (isHeir && saved.pending.length > 0)) return true;
    if (!log.hasMail) return false;
    return isHeir || this.watchedMs > LEASE_MS || undefined;
  }
}
