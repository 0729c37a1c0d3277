// One other person in the call: the connection to them, and what comes on it.

export class Person {
  name;
  /** @type {import("../../../clients/js/src/index.js").MeshlineCall | undefined} */
  call;
  /** Meshline's name for that call. */
  callName = "";
  far = new MediaStream();
  /** Their audio has stopped. */
  #isInterrupted = false;
  /** @type {RTCPeerConnection | undefined} */
  #connection;
  /** @type {RTCRtpTransceiver | undefined} The camera's. Each new one would make every later offer longer. */
  #video;
  #onChange;

  /** @param {string} name @param {() => void} onChange */
  constructor(name, onChange) {
    this.name = name;
    this.#onChange = onChange;
  }

  /** Nothing, until they are first connected. */
  get status() {
    if (this.#isInterrupted) return "Reconnecting…";
    return this.#connection?.connectionState === "connected" ? "Connected" : undefined;
  }

  /** Makes the first connection, or one in its place. @param {MediaStream} near What it sends. */
  connect(near) {
    const connection = (this.#connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
    this.#video = undefined;
    near.getTracks().forEach((track) => this.send(track, near));
    connection.onconnectionstatechange = this.#onChange;
    connection.ontrack = ({ streams }) => {
      [this.far] = streams;
      this.far.onremovetrack = this.#onChange;
      this.#onChange();
    };
    return connection;
  }

  /** @param {import("../../../clients/js/src/index.js").MeshlineCall} call @param {string} name */
  follow(call, name) {
    [this.call, this.callName] = [call, name];
    call.on("interrupted", () => ((this.#isInterrupted = true), this.#onChange()));
    call.on("restored", () => ((this.#isInterrupted = false), this.#onChange()));
    call.on("admitted", this.#onChange);
    call.on("route", this.#onChange);
  }

  /** @param {MediaStreamTrack} track @param {MediaStream} near */
  send(track, near) {
    if (track.kind === "video" && this.#video) {
      this.#video.sender.replaceTrack(track);
      this.#video.direction = "sendrecv";
      return;
    }
    const sender = this.#connection?.addTrack(track, near);
    if (track.kind === "video") this.#video = this.#connection?.getTransceivers().find((it) => it.sender === sender);
  }

  /** @param {MediaStreamTrack} track */
  stopSending(track) {
    this.#connection?.getSenders().forEach((sender) => sender.track === track && this.#connection?.removeTrack(sender));
  }
}
