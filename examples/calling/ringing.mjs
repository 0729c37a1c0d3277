// Rings all of a user's devices, and lets the first to answer win.
//
// Whoever joins with a party's credential replaces whoever joined before. So the callee's credential stays here until a
// device has won, and only that device is ever shown it.

/** For how long devices ring, and for how long they are then told how a call ended. */
const [RING_MS, REMEMBER_MS] = [120_000, 120_000];

/** Time for a device to connect, as after a reload, before the caller is told that the user has none. */
export const WAKE_MS = 5000;

/** @typedef {{id: string, user: string, load?: string}} Device `load` changes at each reload. */
/** @typedef {import("../../clients/js/src/index.js").Credential} Credential */
/** @typedef {{call: string, a: Credential, b: Credential}} Minted */
/** @typedef {"declined" | "cancelled" | "unanswered" | "unavailable" | "busy" | "hung-up"} Ending */
/** @typedef {import("../../clients/js/src/index.js").RoomEntry} Entry */
/** @typedef {(newcomer: string, members: string[]) => Promise<(Entry & {user: string})[]>} MintRoom */

/** @typedef {{name: string, room: Seat[], caller: Device, callee: string, minted?: Minted, winner?: Device, ending?: Ending, parted?: Record<string, string>}} Call
 * Only a room's first is `minted` before it rings. `parted` has the people whom each of its devices was with at last. */
/** @typedef {{device: Device, call: Call, entries: Entry[], isIntroduced: boolean}} Seat A device's place in a room, and the call that brought it there. */

/**
 * All that one device is told. It is a state, and no event, so a device that connects late or again needs nothing else.
 * @typedef {object} View
 * @property {"idle" | "calling" | "ringing" | "talking" | "answered-elsewhere" | "missed" | Ending} state
 * @property {string} [call]
 * @property {string} [peer] The user that it has called, or that has called it. After a call, those whom it was with at last.
 * @property {Entry[]} [entries] A credential for each other person. Only a device that is in a room has them.
 * @property {{peer: string, state: "calling" | Ending}} [invitation] The last that it has made, unless that was accepted.
 */

/** No change awaits, so each is atomic. With several backends, make each one a conditional write to a database. */
export class Switchboard {
  /** @type {Map<string, Call>} Oldest first. */
  #calls = new Map();
  /** @type {Map<string, Seat>} By the device. */
  #seats = new Map();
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
    const { state, call: incoming = "", peer, entries } = this.view(caller);
    if (entries) return false;
    // Two users who call each other at once get one call.
    if (state === "ringing" && peer === callee && this.#calls.get(incoming)?.minted) return this.answer(caller, incoming);
    /** @type {Call} */
    const call = { name: minted.call, room: [], caller, callee, minted };
    this.#seat(caller, call, [{ peer: callee, credential: minted.a }]);
    return this.#start(call);
  }

  /** Rings one more person for the room that the `caller` is talking in. @param {Device} caller @param {string} callee */
  invite(caller, callee) {
    const room = this.#seats.get(caller.id)?.call.room ?? [];
    const isAsked = [...this.#calls.values()].some((it) => it.room === room && it.callee === callee && isOpen(it));
    if (room.length < 2 || isAsked || room.some((it) => it.device.user === callee)) return false;
    return this.#start({ name: crypto.randomUUID(), room, caller, callee });
  }

  /** Returns whether this `device` has won. @param {Device} device @param {string} name */
  answer(device, name) {
    const call = this.#calls.get(name);
    if (call && ringsAt(call, device) && !this.#seats.has(device.id)) {
      this.#seat(device, call, call.minted && [{ peer: call.caller.user, credential: call.minted.b }]);
      this.#change(call, { winner: device });
      this.noteDevices(device.user);
    }
    return call?.winner?.id === device.id && this.#seats.get(device.id)?.call === call;
  }

  /**
   * Gives a `device` that has accepted an invitation a call with each one who was seated before it. It has its seat already,
   * so one who answers meanwhile gets a call with it too.
   * @param {Device} device
   * @param {MintRoom} mint It fails if the room is full.
   */
  async introduce(device, mint) {
    const seat = this.#seats.get(device.id);
    if (!seat || seat.isIntroduced) return true;
    seat.isIntroduced = true;
    const { room, name } = seat.call;
    const members = room.slice(0, room.indexOf(seat));
    const entries = await mint(device.user, members.map((it) => it.device.user)).catch((error) => {
      this.hangUp(device, name);
      throw error;
    });
    const seatOf = (/** @type {string} */ user) => [seat, ...members].find((it) => it.device.user === user && room.includes(it));
    for (const { user, peer, credential } of entries) if (seatOf(peer)) seatOf(user)?.entries.push({ peer, credential });
    return this.#change(seat.call, {});
  }

  /** Stops all devices, unless one has answered. @param {Device} device @param {string} name */
  decline(device, name) {
    const call = this.#calls.get(name);
    return !!call && ringsAt(call, device) && this.#change(call, { ending: "declined" });
  }

  /** The others go on, if two are left. @param {Device} device @param {string} name */
  hangUp(device, name) {
    const seat = this.#seats.get(device.id);
    if (seat?.call.name !== name) return false;
    const { room } = seat.call;
    for (const it of room.length === 2 ? room : [seat]) {
      const others = room.filter((other) => other !== it).map((other) => other.device.user);
      it.call.parted = { ...it.call.parted, [it.device.id]: others.join(", ") };
    }
    room.splice(room.indexOf(seat), 1);
    this.#seats.delete(device.id);
    room.forEach((it) => (it.entries = it.entries.filter(({ peer }) => peer !== device.user)));
    if (room.length < 2) this.#close(room);
    return this.#change(seat.call, {});
  }

  /** Stops ringing a `user` who can't answer. Call it when one of their devices has gone. @param {string} user */
  noteDevices(user) {
    const ringing = [...this.#calls.values()].filter((it) => it.callee === user && isOpen(it));
    const devices = this.#devicesOf?.(user);
    if (devices?.length === 0) {
      const giveUp = (/** @type {Call} */ it) => isOpen(it) && this.#change(it, { ending: "unavailable" });
      setTimeout(() => this.#devicesOf?.(user).length || ringing.forEach(giveUp), WAKE_MS).unref();
    } else if (devices?.every((device) => this.#seats.has(device.id))) ringing.forEach((it) => this.#change(it, { ending: "busy" }));
  }

  /** @param {Device} device @returns {View} */
  view(device) {
    const [seat, calls] = [this.#seats.get(device.id), [...this.#calls.values()]];
    if (seat) return viewFrom(seat, calls);
    const own = calls.filter((it) => (it.minted && it.caller.id === device.id) || it.callee === device.user);
    const call = own.find((it) => ringsAt(it, device)) ?? own.at(-1);
    if (!call) return { state: "idle" };
    const { name, caller, callee, winner, ending, parted } = call;
    const about = { call: name, peer: parted?.[device.id] || (caller.id === device.id ? callee : caller.user) };
    if (caller.id === device.id) return { ...about, state: ending ?? "hung-up" };
    if (winner) return { ...about, state: winner.id !== device.id && this.#seats.get(winner.id)?.call === call ? "answered-elsewhere" : "hung-up" };
    return { ...about, state: !ending ? "ringing" : ending === "declined" ? ending : "missed" };
  }

  /** @param {Call} call */
  #start(call) {
    this.#calls.set(call.name, call);
    setTimeout(() => isOpen(call) && this.#change(call, { ending: "unanswered" }), RING_MS).unref();
    this.noteDevices(call.callee);
    return this.#change(call, {});
  }

  /** @param {Device} device @param {Call} call @param {Entry[]} [entries] */
  #seat(device, call, entries) {
    const seat = { device, call, entries: entries ?? [], isIntroduced: entries !== undefined };
    call.room.push(seat);
    this.#seats.set(device.id, seat);
  }

  /** @param {Seat[]} room */
  #close(room) {
    room.splice(0).forEach(({ device }) => this.#seats.delete(device.id));
    for (const call of this.#calls.values()) {
      if (call.room === room && !call.ending) this.#change(call, { ending: call.winner ? "hung-up" : "cancelled" });
    }
  }

  /** @param {Call} call @param {Partial<Call>} change */
  #change(call, change) {
    Object.assign(call, change);
    if (change.ending) setTimeout(() => this.#calls.delete(call.name), REMEMBER_MS).unref();
    if (change.ending && call.minted) this.#close(call.room);
    new Set([call.caller.user, call.callee, ...call.room.map((it) => it.device.user)]).forEach((user) => this.#onChange(user));
    return true;
  }
}

/** @param {Seat} seat @param {Call[]} calls @returns {View} */
function viewFrom({ device, call, entries }, calls) {
  const last = calls.findLast((it) => it.room === call.room && !it.minted && it.caller.id === device.id);
  const isAskedAgain = last && calls.findLast((it) => it.room === call.room && it.callee === last.callee) !== last;
  return {
    state: call.winner ? "talking" : "calling",
    call: call.name,
    peer: call.caller.id === device.id ? call.callee : call.caller.user,
    entries,
    invitation: last && !last.winner && !isAskedAgain ? { peer: last.callee, state: last.ending ?? "calling" } : undefined,
  };
}

/** @param {Call} call */
function isOpen({ winner, ending }) {
  return !winner && !ending;
}

/** @param {Call} call @param {Device} device */
function ringsAt(call, device) {
  return isOpen(call) && call.callee === device.user && call.caller.id !== device.id;
}
