// Stock Chromium as docs/use/webrtc.md says, or with ONLY_EDIT=1 without its step for the first answer. A makes a second offer, as for any new track. AFTER_S (60) later its edge is killed (or gets SIGNAL).
// Usage: node bare-offer.mjs [--control]   The control makes no second offer.
import { Fleet, Tab, chromium, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";
import { takeFirstAnswer, throughMeshline } from "../../webrtc/party.mjs";

main(async () => {
  const fleet = await Fleet.start({ stores: 0, relays: 3 });
  const { page } = await Tab.open(await chromium(), "page");
  await page.evaluate(`${throughMeshline}; ${takeFirstAnswer}`);
  const calls = [];
  while (calls.length < 3) { const it = fleet.mint(); if (it[0].edges[0].name === "london/0") calls.push(it); }
  await page.evaluate(async (calls, isGuided) => {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, noiseSuppression: false } });
    const edit = ({ type, sdp }, { ice }, suffix) => ({ type, sdp: sdp.split("\r\n").filter((it) => !/^a=(candidate|end-of-candidates|ice-lite)/.test(it)).flatMap((line) =>
      line.startsWith("a=ice-ufrag:") ? [`a=ice-ufrag:${ice.ufrag}${suffix}`] : line.startsWith("a=ice-pwd:") ? [`a=ice-pwd:${ice.pwd}`, ...ice.candidates.map((it) => `a=${it}`)] : [line]).join("\r\n") });
    window.pairs = calls.map(() => [0, 1].map(() => { const it = new RTCPeerConnection({ bundlePolicy: "max-bundle" }); it.addTrack(stream.getTracks()[0]); return it; }));
    window.negotiate = (iceRestart) => Promise.all(pairs.map(async ([a, b], n) => {
      await a.setLocalDescription(await a.createOffer({ iceRestart }));
      await b.setRemoteDescription(edit(a.localDescription, calls[n][1], iceRestart ? "1" : ""));
      await b.setLocalDescription();
      if (a.currentRemoteDescription || !isGuided) return a.setRemoteDescription(edit(b.localDescription, calls[n][0], iceRestart ? "1" : ""));
      await takeFirstAnswer(a, b.localDescription, calls[n][0].ice);
    }));
    window.look = async (peer) => {
      const stats = await peer.getStats(), all = [...stats.values()], transport = all.find((it) => it.type === "transport");
      const remote = (pair) => stats.get(pair?.remoteCandidateId)?.address;
      return { at: all.find((it) => it.type === "inbound-rtp")?.lastPacketReceivedTimestamp, role: transport?.iceRole, edge: remote(stats.get(transport?.selectedCandidatePairId)),
        writable: [...new Set(all.filter((it) => it.type === "candidate-pair" && it.writable).map(remote))].length };
    };
    await negotiate(false);
  }, calls, !process.env.ONLY_EDIT);
  const looks = () => page.evaluate(() => Promise.all(pairs.map(([a]) => look(a))));
  await need("audio", async () => (await looks()).every((it) => it.at));
  await sleep(6000);
  log(JSON.stringify(await looks()));
  if (!isControl) await page.evaluate(() => negotiate(false));
  log(JSON.stringify(await looks()));
  await sleep(1000 * Number(process.env.AFTER_S ?? 60));
  const before = await looks();
  log(JSON.stringify(before));
  await page.evaluate(() => { window.gaps = pairs.map(() => 0); pairs.forEach(async ([, b], n) => {
    for (let last; ; await new Promise((it) => setTimeout(it, 60))) { const { at } = await look(b); [gaps[n], last] = [Math.max(gaps[n], at - (last ?? at), Date.now() - at - 200), at]; } }); });
  await sleep(200);
  await fleet.kill(fleet.relays.find((it) => fleet.hosts.get(it) === before[0].edge), process.env.SIGNAL ?? "SIGKILL");
  await sleep(40_000);
  const gaps = await page.evaluate(() => gaps.map(Math.round));
  log(JSON.stringify(await looks()));
  return [gaps.some((it) => it > 1000), `B heard nothing for ${gaps.join(", ")} ms of the 40 s that were watched`];
});
