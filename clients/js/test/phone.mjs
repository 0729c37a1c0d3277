// A stand-in for a phone: native libwebrtc, without what React Native lacks. Its parent process sends it orders.

import { createRequire } from "node:module";
import WebSocket from "ws";
import { startParty } from "./party.mjs";

const { RTCPeerConnection, nonstandard } = createRequire(new URL("../../../tests/outside/webrtc/", import.meta.url))("@roamhq/wrtc");
const settings = JSON.parse(process.argv[2]);

const LACKS = ["navigator", "Worker", "EventTarget", "Event", "CustomEvent", "sessionStorage", "localStorage", "structuredClone"];
const ONLY_FOR_MESSAGES = ["crypto", "TextEncoder", "TextDecoder", "atob", "btoa"];
const NOT_ON_A_CONNECTION = /^(getConfiguration|(current|pending)(Local|Remote)Description)$/;

for (const name of [...LACKS, ...(settings.way === "messages" ? [] : ONLY_FOR_MESSAGES)]) delete globalThis[name];
globalThis.WebSocket = class extends WebSocket {
  constructor(url) {
    // A browser's only closes.
    super(url, { rejectUnauthorized: false }).on("error", () => {});
  }
};

const microphone = new nonstandard.RTCAudioSource();
const samples = Int16Array.from({ length: 480 }, (_, index) => 8000 * Math.sin((index * Math.PI) / 24));
(function speak(due) {
  microphone.onData({ samples, sampleRate: 48000 });
  setTimeout(speak, due + 10 - performance.now(), due + 10);
})(performance.now());

function connect(configuration) {
  const peer = new RTCPeerConnection(configuration);
  peer.addTrack(microphone.createTrack());
  return new Proxy({}, { get: (_, key) => (NOT_ON_A_CONNECTION.test(key) ? undefined : (peer[key]?.bind?.(peer) ?? peer[key])) });
}

const party = await startParty(settings, { meshline: await import("../src/index.js"), connect, say: (it) => process.send(it) });
process.on("message", async ({ id, order, value }) => process.send({ id, answer: await party[order](value) }));
process.on("disconnect", () => process.kill(process.pid, "SIGKILL"));
process.send({ id: 0 });
