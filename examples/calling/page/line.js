// This device's end of a call with up to three others: its microphone and camera, and its room.

import { joinRoom } from "../../../clients/js/src/index.js"; // In your app: from "meshline"
import { Chat } from "./chat.js";
import { Person } from "./person.js";

export class Line {
  /** @type {Map<string, Person>} The others, by name. */
  people = new Map();
  chat;
  /** What this device sends. */
  near = new MediaStream();
  #room;
  /** @type {import("../../../clients/js/src/index.js").RoomEntry[]} */
  #entries = [];
  #isClosed = false;
  #wantsCamera = false;
  /** @type {AudioContext | undefined} It makes the silence that is sent if there is no microphone. */
  #audio;
  #name;
  #on;

  /**
   * @param {string} name The backend's, which stays the same through a reload.
   * @param {{change: () => void, chat: (chat: Chat) => void, end: (reason: string) => void, problem: (text: string) => void}} on
   */
  constructor(name, on) {
    this.#name = name;
    this.#on = on;
    this.chat = new Chat(name, on.chat);
    const end = (/** @type {string} */ reason) => this.#isClosed || on.end(reason);
    const room = (this.#room = joinRoom({ newConnection: (peer) => this.#person(peer).connect(this.near), window: 256 }));
    room.on("call", ({ peer, call }) => {
      // A call that is over brings only its last lines.
      if (room.calls.get(peer) !== call) return this.chat.follow(call, "", peer);
      const callName = this.#entries.find((it) => it.peer === peer)?.credential.call ?? "";
      this.#person(peer).follow(call, callName);
      this.chat.follow(call, callName, peer);
      call.on("error", ({ code }) => code === "unreachable" && on.problem("This network does not let the call through. Still trying."));
      on.change();
    });
    room.on("left", ({ peer, reason, refusal }) => {
      this.people.delete(peer);
      if (refusal) on.problem(`The call with ${peer} was refused: ${refusal.reason}.`);
      if (this.people.size === 0 && reason !== "removed") end(reason);
      else on.change();
    });
    room.on("refused", ({ reason }) => on.problem(`The call was refused: ${reason}.`));
    room.on("error", ({ peer, message }) => (this.people.delete(peer), on.problem(`The call with ${peer} failed: ${message}`)));
    room.on("ending", ({ reason }) => end(reason));
    this.#open();
  }

  /** The room joins the calls that are new, and leaves those that are gone. @param {import("../../../clients/js/src/index.js").RoomEntry[]} entries */
  update(entries) {
    this.#entries = entries;
    if (this.near.getAudioTracks().length > 0) this.#room.update(entries);
  }

  /** Whether the browser waits for a click before it makes any sound, as it may after a reload without a microphone. */
  get isSuspended() {
    return this.#audio?.state === "suspended";
  }

  resume() {
    this.#audio?.resume();
  }

  /** Throws if a call can't take it. @param {string} text */
  say(text) {
    this.chat.send([...this.people.values()], text);
  }

  async #open() {
    const microphone = await this.#capture("microphone", { audio: true });
    if (this.#isClosed) return microphone?.stop();
    // The other page judges the call by its audio, so silence is sent in place of none.
    this.near.addTrack(microphone ?? this.#silence());
    this.update(this.#entries);
    // A reload leaves the camera as it was.
    if (sessionStorage.getItem("camera") === this.#name && !this.#wantsCamera) this.toggleCamera();
  }

  /** The package makes the new offers and answers. */
  async toggleCamera() {
    this.#wantsCamera = !this.#wantsCamera;
    const camera = this.#wantsCamera ? await this.#capture("camera", { video: { width: 640, height: 360 } }) : undefined;
    if (this.#isClosed || (camera && !this.#wantsCamera)) return camera?.stop();
    for (const track of this.near.getVideoTracks()) {
      this.people.forEach((person) => person.stopSending(track));
      this.near.removeTrack(track);
      track.stop();
    }
    this.#wantsCamera = !!camera;
    sessionStorage.setItem("camera", camera ? this.#name : "");
    if (camera) {
      this.near.addTrack(camera);
      this.people.forEach((person) => person.send(camera, this.near));
    }
    this.#on.change();
  }

  close() {
    this.#isClosed = true;
    // The call may have ended before the microphone was ready. Its last lines come only if it is joined.
    if (this.near.getAudioTracks().length === 0) this.#room.update(this.#entries);
    this.#room.hangUp();
    this.near.getTracks().forEach((track) => track.stop());
    this.#audio?.close();
  }

  /** @param {string} name */
  #person(name) {
    const person = this.people.get(name) ?? new Person(name, this.#on.change);
    this.people.set(name, person);
    return person;
  }

  /** @param {string} what @param {MediaStreamConstraints} constraints */
  async #capture(what, constraints) {
    try {
      return (await navigator.mediaDevices.getUserMedia(constraints)).getTracks()[0];
    } catch {
      this.#on.problem(`There is no ${what}, or this page may not use it.`);
    }
  }

  #silence() {
    const audio = (this.#audio = new AudioContext());
    const [source, output] = [new ConstantSourceNode(audio, { offset: 0 }), audio.createMediaStreamDestination()];
    source.connect(output);
    source.start();
    audio.onstatechange = this.#on.change;
    return output.stream.getTracks()[0];
  }
}
