// The record of a call between two pages in Chromium, with no fault in the overlay.
//   absence    B leaves its page for 15 s, and comes back.                             --control: it stays
//   direction  B turns its camera off and on six times, by its direction.            --control: by replaceTrack
/* global camera, peer -- of the page */
import { CASE, Fleet, Tab, chromium, isControl, main, need, sleep } from "../../../rig/pages.mjs";

const worstGap = (party) => Math.max(0, ...[...JSON.stringify(party).matchAll(/"worst_gap_ms":([\d.]+)/g)].map((it) => Number(it[1])));

async function addCamera() {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 240, frameRate: 30 } });
  window.camera = stream.getVideoTracks()[0];
  peer.addTrack(camera, stream);
}

function switchCamera(isOn, byTrack) {
  const video = peer.getTransceivers().find((it) => it.receiver.track.kind === "video");
  if (byTrack) return video.sender.replaceTrack(isOn ? camera : null);
  video.direction = isOn ? "sendrecv" : "recvonly";
}

/** Each plays its part of the call, and returns what judges the record. */
const STORIES = {
  async absence(a, b) {
    if (!isControl) await b.page.goto(`${b.page.url()}elsewhere`);
    await sleep(15_000);
    if (!isControl) await b.reload();
    return (record) => record.blame === "overlay" || (!isControl && worstGap(record.parties) < 14_000);
  },
  async direction(a, b) {
    for (const tab of [a, b]) await tab.page.evaluate(addCamera), await sleep(2000);
    for (let turn = 0; turn < 12; turn++) await b.page.evaluate(switchCamera, turn % 2 === 1, isControl), await sleep(1500);
    return (record) => record.blame?.["last-mile"] !== undefined;
  },
};

await main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0, flags: ["--open-admin"] }), chromium()]);
  const credentials = fleet.mint("--call", "it", ...(CASE === "direction" ? ["--video"] : []));
  const tabs = [await Tab.open(browser, "A", credentials[0]), await Tab.open(browser, "B", credentials[1])];
  const talk = async () => {
    for (const tab of tabs) await need(`${tab.name}'s audio`, () => tab.hears());
    await sleep(6000);
  };
  for (const tab of tabs) await tab.join();
  await talk();
  const isWrong = await STORIES[CASE](...tabs);
  await talk();
  await tabs[0].hangUp();
  let record;
  await need("the record", async () => (await sleep(1000), (record = JSON.parse(fleet.run("trace", "it", "--json"))).is_complete));
  console.log(JSON.stringify(record), fleet.run("trace", "it", "--explain"));
  return [isWrong(record), `the record blames ${JSON.stringify(record.blame)}, with worst gaps of ${record.parties.map(worstGap)} ms`];
});
