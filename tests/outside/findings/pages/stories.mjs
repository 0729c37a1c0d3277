// Two pages change their media as something else happens.
//   camera   Firefox adds a camera as its edge is paused. Does another Firefox see it?                    --control: no pause
//   stopped  It also stops that transceiver 1 s later. Can the other page, in Chromium, add a camera?     --control: no pause
//   held     A has put the call on hold, and B is reloaded. Does A hear B?                                --control: no reload
import { browsers, flows, place, rig } from "./app.mjs";
const { CASE, Fleet, isControl, main, need, sleep } = rig;

await main(async () => {
  const [fleet, pair] = await Promise.all([Fleet.start({ stores: 0, relays: 3 }), browsers({ camera: "ff", stopped: "fc", held: "cc" }[CASE])]);
  const [a, b] = await place(fleet, pair);
  await need("audio", async () => (await flows(a)).audio);
  await sleep(1000);
  if (CASE === "held") {
    await a.run("peer.getTransceivers()[0].direction = 'inactive'");
    await sleep(2000);
    if (!isControl) await b.page.reload().then(b.join);
    await sleep(3000);
    const { audio } = await flows(a);
    await a.run("peer.getTransceivers()[0].direction = 'sendrecv'");
    await need("audio after the hold", async () => (await flows(a)).audio);
    return [audio > 0, `on hold, A received ${audio} streams of audio`];
  }
  if (!isControl) fleet.signal(await a.run("call.route.edge"), "SIGSTOP");
  await a.run("void (window.picture = peer.addTransceiver(cam))");
  await sleep(1000);
  if (CASE === "stopped") {
    await a.run("picture.stop()");
    await sleep(5000);
    await b.run("void peer.addTransceiver(cam)");
  }
  await sleep(5000);
  const { audio, video } = await flows(CASE === "camera" ? b : a);
  return [!audio || !video, `the camera's receiver got ${audio} streams of audio and ${video} of video`];
});
