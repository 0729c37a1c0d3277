// Plain uses of `join`, in Chromium, with no fault. Usage: node plain-pages.mjs CASE [--control]
import { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";

/** The README's example. `kinds` are the tracks that the connection has as `join` is called. */
const start = (tab, kinds = ["audio"], more = {}) =>
  tab.page.evaluate(async (credential, kinds, more) => {
    const { join } = await import("/src/index.js");
    window.media = (kinds) => navigator.mediaDevices.getUserMedia({
      audio: kinds.includes("audio") && { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: kinds.includes("video") && { width: 320, height: 240, frameRate: 15 } });
    window.stream = kinds.length ? await media(kinds) : new MediaStream();
    window.add = async (kind) => { const [track] = (await media([kind])).getTracks(); stream.addTrack(track); peer.addTrack(track, stream); };
    window.got = async (kind) => peer.signalingState === "closed" ? 0 : [...(await peer.getStats()).values()]
      .filter((it) => it.type === "inbound-rtp" && it.kind === kind).reduce((sum, it) => sum + (kind === "video" ? it.framesDecoded ?? 0 : it.packetsReceived), 0);
    const newConnection = () => {
      const peer = (window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
      stream.getTracks().forEach((track) => peer.addTrack(track, stream));
      if (more.channel) window.channel = peer.createDataChannel("app", { negotiated: true, id: 1 });
      peer.ontrack = ({ track }) => Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]), autoplay: true });
      return peer;
    };
    window.call = join(credential, newConnection(), { newConnection });
    for (const name of ["admitted", "route", "refused", "message", "acked", "error", "ended", "interrupted", "restored"]) call.on(name, (fields) => report({ name, ...fields }));
  }, tab.credential, kinds, more);
const gets = async (tab, kind = "audio", ms = 15_000) => {
  let least = Infinity;
  return until(async () => { const n = await tab.page.evaluate((kind) => got(kind), kind); least = Math.min(least, n); return n > least + 10; }, ms);
};
const again = async (tab, ...rest) => (await tab.page.reload(), start(tab, ...rest));
const both = async (a, b, kind, ms) => (await Promise.all([gets(a, kind, ms), gets(b, kind, ms)]));
const verdict = (what, seen) => [!seen.every(Boolean), `${what}: ${seen}`];
const mute = (tab, kind, is = true) => tab.page.evaluate((kind, is) => peer.getTransceivers().find((it) => it.receiver.track.kind === kind).sender.replaceTrack(is ? null : stream.getTracks().find((it) => it.kind === kind)), kind, is);
const AV = ["audio", "video"];

const cases = {
  // A joins first and asks for its microphone afterwards. Control: B does that.
  async "track-later"(a, b) {
    const [late, other] = isControl ? [b, a] : [a, b];
    await Promise.all([start(late, []), start(other)]);
    await sleep(3000);
    await late.page.evaluate(() => add("audio"));
    return verdict("A hears, B hears", await both(a, b, "audio", 25_000));
  },
  async "listener"(a, b) {
    const [listener, other] = isControl ? [b, a] : [a, b];
    await Promise.all([start(listener, []), start(other)]);
    return verdict("the listener hears", [await gets(listener, "audio", 25_000)]);
  },
  async "long-hold"(a, b) {
    await Promise.all([start(a, AV), start(b, AV)]);
    await need("audio", async () => (await both(a, b)).every(Boolean));
    for (const tab of [a, b]) for (const kind of AV) await mute(tab, kind);
    await sleep(70_000);
    log("unmute");
    for (const tab of [a, b]) for (const kind of AV) await mute(tab, kind, false);
    const seen = [...(await both(a, b, "audio", 3000))]; log("audio"); seen.push(...(await both(a, b, "video", 5000))); log("video");
    return verdict("audio, video", seen);
  },
  async "reloads"(a, b) {
    await Promise.all([start(a), start(b)]);
    await need("audio", async () => (await both(a, b)).every(Boolean));
    const seen = [], check = async (what, more = []) => { const it = [...(await both(a, b)), ...more]; log(what, it); seen.push(...it); };
    await b.page.evaluate(() => add("video"));
    await check("B adds video", [await gets(a, "video")]);
    await again(a); await check("A reloads", [await gets(a, "video")]);
    await again(b, AV); await check("B reloads", [await gets(a, "video")]);
    await again(a, AV); await check("A reloads with video", await both(a, b, "video"));
    await Promise.all([again(a), again(b, AV)]); await check("both reload", [await gets(a, "video")]);
    await again(b); await check("B without video");
    await b.page.evaluate(() => add("video")); await check("B adds video", [await gets(a, "video")]);
    await a.page.evaluate(() => peer.restartIce()); await sleep(2000); await check("A restarts");
    await b.page.evaluate(() => peer.restartIce()); await sleep(2000); await check("B restarts");
    await b.page.evaluate(() => peer.getTransceivers().find((it) => it.sender.track?.kind === "video").stop()); await sleep(2000); await check("B stops video");
    await again(a); await check("A reloads");
    await a.page.evaluate(() => add("video")); await check("A adds video", [await gets(b, "video")]);
    await again(b); await check("B reloads", [await gets(b, "video")]);
    return verdict("all", seen);
  },
  // The app stops its first transceiver, and adds another microphone.
  async "stop-first"(a, b) {
    await Promise.all([start(a, AV), start(b, AV)]);
    await need("audio", async () => (await both(a, b)).every(Boolean));
    await a.page.evaluate(() => peer.getTransceivers()[0].stop());
    await sleep(3000);
    const seen = await both(a, b, "video");
    await Promise.all([a, b].map((it) => it.page.evaluate(() => add("audio"))));
    await sleep(3000);
    return verdict("video, audio", [...seen, ...(await both(a, b))]);
  },
  // Several calls have london/0 as A's edge. In each B mutes (replaceTrack(null)) and listens. So many seconds later
  // london/0 is killed. Control: nobody mutes.
  "muted-crash": (...all) => cases.crash(...all, (a, b) => mute(b, "audio")),
  // The same, but B's page is reloaded instead. Both go on talking.
  "reloaded-crash": (...all) => cases.crash(...all, (a, b) => again(b)),
  // The same, but A's page gets an `online` event.
  "online-crash": (...all) => cases.crash(...all, (a) => a.page.evaluate(() => dispatchEvent(new Event("online")))),
  "video-crash": (...all) => cases.crash(...all, (a) => a.page.evaluate(() => add("video"))),
  async crash(_a, _b, fleet, browser, trigger) {
    const afters = (process.env.AFTER_S ?? "24,12,8,4").split(",").map(Number), calls = [];
    const victim = process.env.SWAP ? "paris/0" : "london/0";
    while (calls.length < afters.length) {
      // With SWAP=1 the roles of A and B are exchanged.
      const pair = process.env.SWAP ? fleet.mint("--video").reverse() : fleet.mint("--video");
      if (pair[0].edges[0].name !== victim) continue;
      const [a, b] = await Promise.all(pair.map((it) => Tab.open(browser, it.party + calls.length, it)));
      await Promise.all([start(a), start(b)]);
      await need("audio", async () => (await both(a, b)).every(Boolean));
      calls.push([a, b]);
    }
    await sleep(1000 * Number(process.env.AGE_S ?? 5));
    await Promise.all(calls.map(async ([a, b], n) => {
      await sleep(1000 * (afters[0] - afters[n]));
      if (!isControl) await trigger(a, b);
      await sleep(1000 * afters[n]);
    }));
    await Promise.all(calls.map(([, b]) => b.page.evaluate(() => void (async () => {
      for (let last; ; await new Promise((it) => setTimeout(it, 60))) {
        const at = [...(await peer.getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === "audio")?.lastPacketReceivedTimestamp ?? last;
        [window.gap, last] = [Math.max(window.gap ?? 0, at - (last ?? at), Date.now() - at - 200), at];
      }
    })())));
    if (process.env.PAIRS) for (const [a] of calls) log(a.name, await a.page.evaluate(async () => { const stats = await peer.getStats();
      return [...stats.values()].filter((it) => it.type === "candidate-pair").map((it) => `${stats.get(it.localCandidateId).port}>${stats.get(it.remoteCandidateId).address.slice(8)}/${stats.get(it.remoteCandidateId).protocol} ${it.state} w=${it.writable} req=${it.requestsSent} ago=${Math.round(Date.now() - it.lastPacketReceivedTimestamp)}`).join("\n      "); }));
    await sleep(200);
    log("killing", victim);
    await fleet.kill(victim);
    await sleep(10_000);
    const gaps = await Promise.all(calls.map(([, b]) => b.page.evaluate(() => Math.round(gap))));
    return [gaps.some((it) => it > 1000), `B heard nothing for ${gaps.map((it, n) => `${it} ms (${afters[n]} s after the trigger)`).join(", ")}`];
  },
  async "ringing"(a, b) {
    await start(a, AV); await sleep(25_000); await again(a, AV); await sleep(25_000); await start(b, AV);
    return verdict("audio, video", [...(await both(a, b)), ...(await both(a, b, "video"))]);
  },
  async "channel"(a, b) {
    await Promise.all([start(a, ["audio"], { channel: true }), start(b, ["audio"], { channel: true })]);
    await need("audio", async () => (await both(a, b)).every(Boolean));
    await b.page.evaluate(() => { window.bytes = 0; channel.onmessage = ({ data }) => (bytes += data.length); });
    await a.page.evaluate(() => { for (let n = 0; n < 300; n++) channel.send("x".repeat(16000)); });
    const before = await b.heard(); await sleep(20_000);
    log("bytes", await b.page.evaluate(() => bytes), "audio", (await b.heard()) - before);
    await again(b, ["audio"], { channel: true });
    return verdict("audio", await both(a, b));
  },
  async "nul"(a, b) {
    await Promise.all([start(a), start(b)]);
    const bodies = ["\0".repeat(16384), "\ud800x", "\ufeffbom", "", "\u2028\n", "😀".repeat(4096)];
    for (const body of bodies) await a.page.evaluate((it) => call.send(JSON.parse(it)), JSON.stringify(body));
    await until(() => b.bodies.length === 6, 40_000);
    return verdict("same", bodies.map((it, n) => it === b.bodies[n]));
  },
};

main(async () => {
  const fleet = await Fleet.start({ relays: 3, stores: Number(process.env.STORES ?? 0) });
  const browser = await chromium();
  const said = [];
  let isBroken = false;
  for (const name of CASE.split(",")) {
    log("==", name);
    const tabs = await Promise.all(fleet.mint("--video").map((it) => Tab.open(browser, it.party, it)));
    const [is, saw] = await cases[name](...tabs, fleet, browser).catch((error) => (CASE.includes(",") ? [true, String(error)] : Promise.reject(error)));
    (isBroken ||= is), said.push(`${name}: ${saw}`), log(said.at(-1));
    await Promise.all(tabs.map((it) => it.page.close()));
  }
  return [isBroken, said.join("\n")];
});
