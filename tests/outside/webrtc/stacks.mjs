// The WebRTC stacks that hold the calls. Each has `connect(call)`, which gives a function that reads statistics, and `stop()`.

import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { connect } from "./party.mjs";

// The page runs whatever it is handed, one order at a time.
const PAGE = `<body><script type="module">
  import { connect } from "/party.mjs";
  const tracks = async (height) => {
    const video = height > 0 && { width: height * 16 / 9, height, frameRate: 30 };
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    return (await navigator.mediaDevices.getUserMedia({ audio, video })).getTracks();
  };
  const play = (track) => document.body.append(
    Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]), autoplay: true, width: 64 }));
  const calls = [];
  for (let result = null; ; ) {
    const order = await (await fetch("/next", { method: "POST", body: JSON.stringify(result) })).json();
    const work = order.call ? connect({ RTCPeerConnection, MediaStream, tracks, play }, order.call).then((it) => calls.push(it) - 1) : calls[order.read]();
    result = await work.then((value) => ({ value }), (error) => ({ error: String(error) }));
  }
</script>`;

async function browser(command) {
  const orders = [];
  let waiting;
  const handOut = () => {
    if (waiting && orders.length) waiting = void waiting.end(JSON.stringify(orders[0].order));
  };
  const server = createServer(async (request, response) => {
    if (request.url !== "/next") {
      const isScript = request.url === "/party.mjs";
      response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
      return response.end(isScript ? readFileSync(new URL("party.mjs", import.meta.url)) : PAGE);
    }
    const result = JSON.parse(Buffer.concat(await request.toArray()));
    if (result) result.error ? orders.shift().reject(new Error(result.error)) : orders.shift().resolve(result.value);
    waiting = response;
    handOut();
  });
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  const ask = (order) => new Promise((resolve, reject) => (orders.push({ order, resolve, reject }), handOut()));

  const profile = mkdtempSync(`${tmpdir()}/meshline-webrtc-`);
  const [program, ...flags] = command(profile);
  const child = spawn(program, [...flags, `http://127.0.0.1:${server.address().port}/`], { stdio: "ignore", detached: true });
  return {
    connect: (call) => ask({ call }).then((read) => () => ask({ read })),
    stop() {
      process.kill(-child.pid, "SIGKILL");
      rmSync(profile, { recursive: true, force: true, maxRetries: 5 });
    },
  };
}

/** Writes a film that would take any bitrate. Chromium's own test picture needs under 1 Mbit/s. */
function noise(file, height) {
  const width = (height * 16) / 9;
  const texture = randomBytes(width * height);
  const frame = (number) => {
    const luma = Uint8Array.from({ length: width * height }, (_, at) => {
      const block = Math.floor(at / width / 8) * width + Math.floor((at % width) / 8);
      return 64 + (texture[block] >> 1) + (texture[(block + number * 7919) % texture.length] >> 5);
    });
    return [Buffer.from("FRAME\n"), luma, Buffer.alloc((width * height) / 2, 128)];
  };
  const frames = Array.from({ length: 15 }, (_, number) => frame(number)).flat();
  writeFileSync(file, Buffer.concat([Buffer.from(`YUV4MPEG2 W${width} H${height} F30:1 Ip A1:1 C420jpeg\n`), ...frames]));
  return file;
}

/** It can connect to no hosts but `relays`, which are patterns. */
const chromium = ({ video, picture, relays = [] }) =>
  browser((profile) => [
    "chromium",
    ...["--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server", "--disable-sync", "--disable-quic"],
    ...["--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage"],
    `--host-resolver-rules=${["MAP * ~NOTFOUND", "127.*", ...relays].join(", EXCLUDE ")}`,
    ...["--use-fake-device-for-media-stream=fps=30", "--use-fake-ui-for-media-stream"],
    "--autoplay-policy=no-user-gesture-required",
    ...(relays.length === 0 ? ["--allow-loopback-in-peer-connection"] : []),
    ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
    ...(picture === "noise" ? [`--use-file-for-fake-video-capture=${noise(`${profile}/noise.y4m`, Number(video))}`] : []),
    `--user-data-dir=${profile}`,
  ]);

/** Native libwebrtc, with a tone and a moving picture. Run `npm ci` here first. */
async function wrtc() {
  const { RTCPeerConnection, MediaStream, nonstandard } = (await import("@roamhq/wrtc")).default;
  const tone = Int16Array.from({ length: 480 }, (_, index) => 8000 * Math.sin((index * Math.PI) / 24));
  function tracks(height) {
    const [microphone, camera] = [new nonstandard.RTCAudioSource(), new nonstandard.RTCVideoSource()];
    every(10, () => microphone.onData({ samples: tone, sampleRate: 48000 }));
    if (height === 0) return [microphone.createTrack()];
    const width = (height * 16) / 9;
    const data = new Uint8ClampedArray(width * height * 1.5);
    every(1000 / 30, (frame) => camera.onFrame({ width, height, data: data.fill(128).fill(255, 0, (frame % height) * width) }));
    return [microphone.createTrack(), camera.createTrack()];
  }
  return { connect: (call) => connect({ RTCPeerConnection, MediaStream, tracks, play() {} }, call), stop() {} };
}

/** Unlike `setInterval`, it does not drift. */
function every(ms, act, began = performance.now(), count = 0) {
  act(count);
  setTimeout(every, began + (count + 1) * ms - performance.now(), ms, act, began, count + 1);
}

export const STACKS = { chromium, wrtc };
