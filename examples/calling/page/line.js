// This device's end of one call: its microphone and camera, and all that the page does with Meshline.

import { join } from "../../../clients/js/src/index.js"; // In your app: from "meshline"
import { Chat } from "./chat.js";

export class Line {
  /** @type {import("../../../clients/js/src/index.js").MeshlineCall | undefined} */
  call;
  chat;
  /** The other party's audio has stopped. */
  isInterrupted = false;
  /** What this device sends, and what it is sent. */
  near = new MediaStream();
  far = new MediaStream();
  /** @type {RTCPeerConnection | undefined} */
  #peer;
  /** @type {RTCRtpTransceiver | undefined} The camera's. Each new one would make every later offer longer. */
  #video;
  #isClosed = false;
  #wantsCamera = false;
  #credential;
  #on;

  /**
   * @param {import("../../../clients/js/src/index.js").Credential} credential
   * @param {{change: () => void, end: (reason: string) => void, problem: (text: string) => void}} on
   */
  constructor(credential, on) {
    this.#credential = credential;
    this.#on = on;
    this.chat = new Chat(credential.call, on.change);
    this.#open();
  }

  get isConnected() {
    return this.#peer?.connectionState === "connected";
  }

  async #open() {
    const microphone = await this.#capture("microphone", { audio: true });
    if (this.#isClosed) return microphone?.stop();
    // The other page judges the call by its audio, so silence is sent in place of none.
    this.near.addTrack(microphone ?? silence());
    const newConnection = () => this.#newConnection();
    this.call = join(this.#credential, newConnection(), { newConnection, window: 256 });
    this.chat.follow(this.call);
    // A reload leaves the camera as it was.
    if (sessionStorage.getItem("camera") === this.#credential.call && !this.#wantsCamera) this.toggleCamera();
    this.call.on("interrupted", () => ((this.isInterrupted = true), this.#on.change()));
    this.call.on("restored", () => ((this.isInterrupted = false), this.#on.change()));
    this.call.on("error", ({ code }) => code === "unreachable" && this.#on.problem("This network does not let the call through. Still trying."));
    this.call.on("admitted", this.#on.change);
    this.call.on("route", this.#on.change);
    this.call.on("refused", ({ reason }) => this.#on.problem(`The call was refused: ${reason}.`));
    for (const event of /** @type {const} */ (["ending", "ended"])) {
      this.call.on(event, ({ reason }) => this.#isClosed || this.#on.end(reason));
    }
  }

  /** The package makes the new offer and answer. */
  async toggleCamera() {
    this.#wantsCamera = !this.#wantsCamera;
    const camera = this.#wantsCamera ? await this.#capture("camera", { video: { width: 640, height: 360 } }) : undefined;
    if (this.#isClosed || (camera && !this.#wantsCamera)) return camera?.stop();
    for (const track of this.near.getVideoTracks()) {
      this.#peer?.getSenders().forEach((sender) => sender.track === track && this.#peer?.removeTrack(sender));
      this.near.removeTrack(track);
      track.stop();
    }
    this.#wantsCamera = !!camera;
    sessionStorage.setItem("camera", camera ? this.#credential.call : "");
    if (camera) {
      this.near.addTrack(camera);
      this.#send(camera);
    }
    this.#on.change();
  }

  close() {
    this.#isClosed = true;
    this.call?.hangUp();
    this.near.getTracks().forEach((track) => track.stop());
  }

  #newConnection() {
    const peer = (this.#peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
    this.#video = undefined;
    this.near.getTracks().forEach((track) => this.#send(track));
    peer.onconnectionstatechange = this.#on.change;
    peer.ontrack = ({ streams }) => {
      [this.far] = streams;
      this.far.onremovetrack = this.#on.change;
      this.#on.change();
    };
    return peer;
  }

  /** @param {MediaStreamTrack} track */
  #send(track) {
    if (track.kind === "video" && this.#video) {
      this.#video.sender.replaceTrack(track);
      this.#video.direction = "sendrecv";
      return;
    }
    const sender = this.#peer?.addTrack(track, this.near);
    if (track.kind === "video") this.#video = this.#peer?.getTransceivers().find((it) => it.sender === sender);
  }

  /** @param {string} what @param {MediaStreamConstraints} constraints */
  async #capture(what, constraints) {
    try {
      return (await navigator.mediaDevices.getUserMedia(constraints)).getTracks()[0];
    } catch {
      this.#on.problem(`There is no ${what}, or this page may not use it.`);
    }
  }
}

function silence() {
  const audio = new AudioContext();
  const [source, output] = [new ConstantSourceNode(audio, { offset: 0 }), audio.createMediaStreamDestination()];
  source.connect(output);
  source.start();
  return output.stream.getTracks()[0];
}
