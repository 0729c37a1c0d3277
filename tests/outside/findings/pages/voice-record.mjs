// A voice call between two Chromium pages, with no fault, which one hangs up. Its record must say just that.
// Chromium probes the path with padding on the audio's SSRC. Control: the call has video, which takes the padding.
import { Fleet, isControl, main, need, sleep } from "../../../rig/pages.mjs";
import { browser, gets, open, start } from "./web.mjs";

main(async () => {
  const [fleet, chromium] = [await Fleet.start({ stores: 0 }), await browser("c")];
  const [pair, kinds] = [fleet.mint("--video"), isControl ? ["audio", "video"] : ["audio"]];
  const tabs = [];
  for (const [n, name] of ["a", "b"].entries()) tabs.push(Object.assign(await open(chromium, name, pair[n]), { kinds }));
  await Promise.all(tabs.map((tab) => start(tab)));
  await need("audio", () => gets(tabs[1], "audio", 1000));
  await sleep(15_000);
  await tabs[0].page.evaluate("call.hangUp()");
  const hungUp = Date.now() / 1000;
  await sleep(24_000);
  const record = JSON.parse(fleet.run("trace", pair[0].call, "--json"));
  const [endings, length] = [record.parties.map((it) => it.ending).join(), hungUp - record.began];
  const media = record.parties.map(({ at_edge: { audio, video } }) => `audio ${audio.received} lost ${audio.lost} gap ${audio.worst_gap_ms}, video ${video.received} lost ${video.lost}`);
  const isWrong = record.blame !== null || endings !== "hung-up,hung-up" || Math.abs(record.seconds - length) > 2;
  return [isWrong, `a call of ${length.toFixed(0)} s: ${record.seconds} s, ${endings}, blame ${JSON.stringify(record.blame)}; ${media.join("; ")}`];
});
