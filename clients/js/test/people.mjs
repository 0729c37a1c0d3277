// Several people in examples/calling, each with a browser of their own.

import assert from "node:assert/strict";
import { Browser } from "./browser.mjs";
import { Device, all, startApp } from "./device.mjs";
import { Lab, until } from "./lab.mjs";

/** Runs in the page. It makes the camera small, and keeps every connection. */
function prepare() {
  const capture = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  navigator.mediaDevices.getUserMedia = ({ video }) => capture(video ? { video: { width: 160, height: 90, frameRate: 5 } } : { audio });
  globalThis.connections = [];
  globalThis.RTCPeerConnection = class extends RTCPeerConnection {
    place = globalThis.connections.push(this);
  };
}

/** Runs in the page. For each tile that shows a picture: the frames that were decoded for it, and the samples that were not made up. */
async function played() {
  const counts = {};
  for (const tile of document.querySelectorAll("#far figure")) {
    const video = tile.querySelector("video");
    if (!video.checkVisibility() || video.paused) continue;
    for (const receiver of globalThis.connections.filter((it) => it.signalingState !== "closed").flatMap((it) => it.getReceivers())) {
      if (!video.srcObject.getTracks().includes(receiver.track)) continue;
      const stats = [...(await receiver.getStats()).values()].find((it) => it.type === "inbound-rtp");
      const count = stats?.kind === "video" ? stats.framesDecoded : (stats?.totalSamplesReceived - stats?.concealedSamples) / 4800;
      if (count >= 0) counts[`${tile.querySelector("bdi").textContent}'s ${stats.kind}`] = count;
    }
  }
  return counts;
}

/** Runs in the page. A line for each connection, which tells a stream that was never agreed from one that does not get through. */
function described() {
  const fields = ["type", "kind", "packetsSent", "packetsReceived", "packetsLost", "framesEncoded", "framesDecoded", "pliCount", "targetBitrate"];
  const line = async (it) => {
    const streams = [...(await it.getStats()).values()].filter(({ type }) => /^(in|out)bound-rtp$/.test(type));
    const directions = it.getTransceivers().map(({ mid, direction, currentDirection }) => `${mid}:${direction}:${currentDirection}`);
    return `${it.signalingState} ${it.connectionState} ${directions} ${JSON.stringify(streams, fields)}`;
  };
  return Promise.all(globalThis.connections.filter((it) => it.signalingState !== "closed").map(line));
}

/** Waits until each has played five more frames, and half a second more of sound, from each other one. */
export function allHearAndSee(devices, when) {
  return all(devices, async ({ page, name }) => {
    const wanted = devices.filter((it) => it.name !== name).flatMap((it) => [`${it.name}'s audio`, `${it.name}'s video`]);
    const [least, waiting] = [{}, new Set(wanted)];
    const look = async () => {
      // A count starts again when the other page is reloaded.
      for (const [what, count] of Object.entries(await page.evaluate(played))) {
        if (count > (least[what] = Math.min(least[what] ?? count, count)) + 5) waiting.delete(what);
      }
      return waiting.size === 0;
    };
    await until("media", look).catch(async (error) => {
      const states = await all(devices, async (it) => [`${it.name} ${await it.text("problem")}`, ...(await it.page.evaluate(described))].join("\n  "));
      assert.fail(`${when}, ${name} lacks ${[...waiting].join(", ")}: ${error.message}\n${states.join("\n")}`);
    });
  });
}

/** Gives a lab of this `world`, and a device for each name in `places`. */
export async function startPeople(context, places, world) {
  const starts = Object.keys(places).map(() => Browser.start(context));
  const [lab, ...browsers] = await Promise.all([Lab.start(context, world), ...starts]);
  const url = await startApp(context, lab);
  const people = await all(Object.entries(places), async ([name, at], place) => {
    const page = await browsers[place].program.newPage();
    await page.evaluateOnNewDocument(prepare);
    await page.goto(`${url}/?${new URLSearchParams({ user: name, at })}`);
    const device = Object.assign(new Device(), { page, name });
    await device.shows("me", name);
    return device;
  });
  return [lab, ...people];
}

export async function invite(host, guest) {
  await host.page.$eval("#guest", (it, name) => (it.value = name), guest.name);
  await host.press("add");
}
