// Rings all of a user's devices, and lets the first to answer win.
//
// Whoever joins with a party's credential replaces whoever joined before. So the callee's credential stays here until a
// device has won, and only that device is ever shown it.

/** For how long devices ring, and for how long they are then told how a call ended. */
const [RING_MS, REMEMBER_MS] = [120_000, 120_000];

/** Time for a device to connect, as after a reload, before the caller is told that the user has none. */
const WAKE_MS = 5000;

/** @typedef {{id: string, user: string}} Device */
/** @typedef {import("../../clients/js/src/index.js").Credential} Credential */
/** @typedef {{call: string, a: Credential, b: Credential}} Minted */
/** @typedef {"declined" | "cancelled" | "unanswered" | "unavailable" | "busy" | "hung-up"} Ending */
/** @typedef {{minted: Minted, caller: Device, callee: string, winner?: Device, ending?: Ending}} Call */

/**
 * All that one device is told. It is a state, and no event, so a device that connects late or again needs nothing else.
 * @typedef {object} View
 * @property {"idle" | "calling" | "ringing" | "talking" | "answered-elsewhere" | "missed" | Ending} state
 * @property {string} [call]
 * @property {string} [peer] The other user.
 * @property {Credential} [credential]
 */

/** Nothing here awaits, so each change is atomic. With several backends, make each one a conditional write to a database. */
export class Switchboard {
  /** @type {Map<string, Call>} Oldest first. */
  #calls = new Map();
  #onChange;
  #devicesOf;

  /**
   * @param {(user: string) => void} onChange Called when the views of a user's devices may have changed.
   * @param {(user: string) => Device[]} [devicesOf] Those that are connected. Without it every call rings, as it should if a push can wake a device.
   */
  constructor(onChange, devicesOf) {
    this.#onChange = onChange;
    this.#devicesOf = devicesOf;
  }

  /** Returns false if the `caller` is in a call already. @param {Device} caller @param {string} callee @param {Minted} minted */
  ring(caller, callee, minted) {
    const { state, call: incoming = "", peer, credential } = this.view(caller);
    if (credential) return false;
    // Two users who call each other at once get one call.
    if (state === "ringing" && peer === callee) return this.answer(caller, incoming);
    /** @type {Call} */
    const call = { minted, caller, callee };
    this.#calls.set(minted.call, call);
    const giveUp = (/** @type {Ending} */ ending) => call.winner || call.ending || this.#change(call, { ending });
    setTimeout(() => giveUp("unanswered"), RING_MS).unref();
    const devices = this.#devicesOf?.(callee);
    if (devices?.length === 0) setTimeout(() => this.#devicesOf?.(callee).length || giveUp("unavailable"), WAKE_MS).unref();
    const isBusy = devices?.length && devices.every((device) => this.view(device).credential);
    return this.#change(call, isBusy ? { ending: "busy" } : {});
  }

  /** Returns whether this `device` has won. @param {Device} device @param {string} name */
  answer(device, name) {
    const call = this.#calls.get(name);
    if (call && ringsAt(call, device) && !this.view(device).credential) this.#change(call, { winner: device });
    return call?.winner?.id === device.id && !call.ending;
  }

  /** Stops all devices, unless one has answered. @param {Device} device @param {string} name */
  decline(device, name) {
    const call = this.#calls.get(name);
    return !!call && ringsAt(call, device) && this.#change(call, { ending: "declined" });
  }

  /** @param {Device} device @param {string} name */
  hangUp(device, name) {
    const call = this.#calls.get(name);
    return !!call && isIn(call, device) && this.#change(call, { ending: call.winner ? "hung-up" : "cancelled" });
  }

  /** @param {Device} device @returns {View} */
  view(device) {
    const own = [...this.#calls.values()].filter((it) => it.caller.id === device.id || it.callee === device.user);
    const call = own.find((it) => isIn(it, device)) ?? own.find((it) => ringsAt(it, device)) ?? own.at(-1);
    if (!call) return { state: "idle" };
    const { minted, caller, callee, winner, ending } = call;
    if (caller.id === device.id) {
      const state = ending ?? (winner ? "talking" : "calling");
      return { state, call: minted.call, peer: callee, credential: ending ? undefined : minted.a };
    }
    const about = { call: minted.call, peer: caller.user };
    if (winner?.id === device.id) return { ...about, state: ending ?? "talking", credential: ending ? undefined : minted.b };
    if (winner) return { ...about, state: "answered-elsewhere" };
    return { ...about, state: !ending ? "ringing" : ending === "declined" ? ending : "missed" };
  }

  /** @param {Call} call @param {Partial<Call>} change */
  #change(call, change) {
    Object.assign(call, change);
    if (change.ending) setTimeout(() => this.#calls.delete(call.minted.call), REMEMBER_MS).unref();
    new Set([call.caller.user, call.callee]).forEach((user) => this.#onChange(user));
    return true;
  }
}

/** @param {Call} call @param {Device} device */
function ringsAt({ caller, callee, winner, ending }, device) {
  return !ending && !winner && callee === device.user && caller.id !== device.id;
}

/** @param {Call} call @param {Device} device */
function isIn({ caller, winner, ending }, device) {
  return !ending && (caller.id === device.id || winner?.id === device.id);
}
