// The age of the other party's audio, which only its receiver can know. See docs/use/pages.md.

export const USUAL_DEADLINE_MS = 400;

/** The quickest packet of about this long ago had no wait. A queue that stands for longer is for the edges to see. */
const QUICKEST_MS = 5000;

/** When a path grows longer, the two parties forget the old one at different times. This outlasts both. */
const BASE_MS = 3 * QUICKEST_MS;

/** Video shares the path of audio that came this recently. */
const BESIDE_MS = 100;

/**
 * A stamp is the padding of an Opus packet of one frame (RFC 6716, section 3.2.5), so any decoder can play it.
 * It has a zero byte, the sender's clock, and the least delay that the sender has seen the other way.
 */
const [STAMP_BYTES, ONE_PADDED_FRAME, UNKNOWN] = [9, 0x41, -(2 ** 31)];

const OPUS_TICKS_PER_MS = 48;

/** So many sources of audio are told apart. */
const MOST_SOURCES = 16;

/** The least of the values of the last one or two periods in which there were any. */
class Least {
  #periodMs;
  #turnedAt = -Infinity;
  #values = [Infinity, Infinity];

  /** @param {number} periodMs */
  constructor(periodMs) {
    this.#periodMs = periodMs;
  }

  get value() {
    return Math.min(...this.#values);
  }

  /** @param {number} value @param {number} now */
  add(value, now) {
    if (now - this.#turnedAt > this.#periodMs) [this.#turnedAt, this.#values] = [now, [value, this.#values[0]]];
    this.#values[0] = Math.min(this.#values[0], value);
  }
}

/** libwebrtc takes a larger step in the sequence numbers for a restart of the stream, and counts no loss for it. */
const MOST_COUNTED_STEP = 50;

/** Finds the audio that is lost in an outage of over a second, which the browser's statistics leave out. */
export class Outages {
  #source = -1;
  #highest = 0;

  /** How many such packets came before this one. @param {number} source Its SSRC. @param {number} sequence */
  lostBefore(source, sequence) {
    const step = source === this.#source ? ((sequence - this.#highest) << 16) >> 16 : 1;
    if (step > 0) [this.#source, this.#highest] = [source, sequence];
    return step > MOST_COUNTED_STEP ? step - 1 : 0;
  }
}

export class Ages {
  deadlineMs = USUAL_DEADLINE_MS;
  /** How much later the last packet could have come. */
  slackMs = Infinity;
  /**
   * For each source, since a party that joins again may have another clock. The one that was heard last is last.
   * A delay is arrival less stamp, and so includes the difference of the two clocks. The base is half of the quickest round trip.
   * @type {Map<number, {delays: Least, bases: Least}>}
   */
  #sources = new Map();
  #leastDelay = UNKNOWN;
  #heardAt = -Infinity;
  #lateAt = -Infinity;

  /** @param {Uint8Array<ArrayBuffer>} packet Of Opus. @param {number} now */
  stamp(packet, now) {
    if (packet.length === 0 || packet[0] & 3) return packet;
    const stamped = new Uint8Array(packet.length + 2 + STAMP_BYTES);
    stamped.set([packet[0] | 3, ONE_PADDED_FRAME, STAMP_BYTES]);
    stamped.set(packet.subarray(1), 3);
    const view = new DataView(stamped.buffer, stamped.length - 8);
    view.setInt32(0, now);
    view.setInt32(4, now - this.#heardAt < QUICKEST_MS ? this.#leastDelay : UNKNOWN);
    return stamped;
  }

  /**
   * The packet as it was before its stamp, or nothing if it is late.
   * @param {Uint8Array<ArrayBuffer>} packet
   * @param {number} now
   * @param {number} source Its SSRC.
   */
  accept(packet, now, source = 0) {
    this.slackMs = Infinity;
    const end = packet.length - STAMP_BYTES;
    const isStamped = (packet[0] & 3) === 3 && packet[1] === ONE_PADDED_FRAME && packet[2] === STAMP_BYTES;
    if (!isStamped || end < 3 || packet[end] !== 0) return packet;
    const view = new DataView(packet.buffer, packet.byteOffset + end + 1);
    const [delay, back] = [(now - view.getInt32(0)) | 0, view.getInt32(4)];
    const { delays, bases } = this.#of(source);
    delays.add(delay, now);
    bases.add(back === UNKNOWN ? Infinity : ((delays.value + back) | 0) / 2, now);
    const base = bases.value === Infinity ? 0 : Math.max(bases.value, 0);
    [this.#heardAt, this.#leastDelay] = [now, delays.value];
    this.slackMs = this.deadlineMs - (delay - delays.value + base);
    if (this.slackMs < 0) return void (this.#lateAt = now);
    const plain = packet.slice(2, end);
    plain[0] = packet[0] & ~3;
    return plain;
  }

  /** Whether audio came a moment ago. @param {number} now */
  isFresh(now) {
    return now - this.#heardAt < BESIDE_MS;
  }

  /** Whether late audio came a moment ago. @param {number} now */
  isLate(now) {
    return now - this.#lateAt < BESIDE_MS;
  }

  /** @param {number} source */
  #of(source) {
    const known = this.#sources.get(source) ?? { delays: new Least(QUICKEST_MS), bases: new Least(BASE_MS) };
    this.#sources.delete(source);
    this.#sources.set(source, known);
    if (this.#sources.size > MOST_SOURCES) this.#sources.delete([...this.#sources.keys()][0]);
    return known;
  }
}

/**
 * A packet of RED (RFC 2198) with its latest frame changed, or nothing if that is dropped. That frame is last, and has no length to mend.
 * @param {Uint8Array<ArrayBuffer>} packet
 * @param {number[]} opus The payload types of the frames that may be changed.
 * @param {(frame: Uint8Array<ArrayBuffer>) => Uint8Array<ArrayBuffer> | undefined} change
 * @param {() => number} slackMs After the change: how much older than that frame the copies may be. Otherwise they are taken out.
 */
export function withLatestFrame(packet, opus, change, slackMs = () => Infinity) {
  let [header, earlierBytes] = [0, 0];
  for (; packet[header] & 0x80; header += 4) earlierBytes += ((packet[header + 2] & 3) << 8) | packet[header + 3];
  const start = header + 1 + earlierBytes;
  if (start >= packet.length || !opus.includes(packet[header])) return packet;
  const frame = change(packet.subarray(start));
  if (!frame) return undefined;
  const oldestMs = header > 0 ? ((packet[1] << 6) | (packet[2] >> 2)) / OPUS_TICKS_PER_MS : 0;
  if (oldestMs > slackMs()) return Uint8Array.of(packet[header], ...frame);
  const changed = new Uint8Array(start + frame.length);
  changed.set(packet.subarray(0, start));
  changed.set(frame, start);
  return changed;
}
