#!/usr/bin/env node
// Stands in for `meshline connect`, with a web page in a Chromium of its own. Only messages and events pass through.
// With `--state FILE` the browser's profile is kept in that folder, and without it the browser has a new one.
// With `--package DIR` the page loads that version of `clients/js`.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

const PACKAGE = new URL("../../clients/js/", import.meta.url);
const puppeteer = createRequire(PACKAGE)("puppeteer-core");
const words = process.argv.slice(2);
const option = (name) => (words.includes(name) ? words[words.indexOf(name) + 1] : undefined);
const profile = option("--state") ?? `${words[1]}.${process.pid}`;
const served = option("--package") ? pathToFileURL(`${option("--package")}/`) : PACKAGE;

const server = createServer(({ url }, response) => {
  response.setHeader("content-type", url.startsWith("/src/") ? "text/javascript" : "text/html");
  response.end(url.startsWith("/src/") ? readFileSync(new URL(`.${url}`, served)) : "<title>A party</title>");
});
await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));

const browser = await puppeteer.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  userDataDir: profile,
  acceptInsecureCerts: true,
  args: [
    ...["--no-sandbox", "--disable-gpu", "--no-proxy-server", "--allow-loopback-in-peer-connection"],
    ...["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"],
    // The origin, to which the page's storage belongs, is the same in every life.
    `--host-resolver-rules=MAP page.localhost 127.0.0.1:${server.address().port}, MAP * ~NOTFOUND, EXCLUDE 127.*`,
  ],
});
const print = (event) => console.log(JSON.stringify(event));
print({ event: "browser", pid: browser.process().pid });

const [page] = await browser.pages();
await page.goto("http://page.localhost/");
await page.exposeFunction("report", async (event) => {
  print(event);
  if (event.event === "ended") {
    await browser.close();
    process.exit();
  }
});
await page.evaluate(async (credential) => {
  const { join } = await import("/src/index.js");
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, noiseSuppression: false } });
  let peer;
  const newConnection = () => {
    peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    stream.getTracks().forEach((track) => peer.addTrack(track, stream));
    return peer;
  };
  window.call = join(credential, newConnection(), { newConnection, storage: localStorage });
  call.on("message", ({ seq, body }) => report({ event: "control", seq, body }));
  call.on("ended", ({ reason, isSettled }) => report({ event: "ended", reason, settled: isSettled }));
  for (const event of ["admitted", "refused", "acked", "error", "interrupted", "restored"]) call.on(event, (fields) => report({ event, ...fields }));
  setInterval(async () => {
    const audio = [...(await peer.getStats()).values()].find(({ type }) => type === "inbound-rtp");
    if (audio?.packetsReceived) report({ event: "heard", packets: audio.packetsReceived });
  }, 1000);
}, JSON.parse(readFileSync(words[1])));
print({ event: "joined" });

for await (const line of createInterface({ input: process.stdin })) {
  const { send } = JSON.parse(line);
  await page
    .evaluate(async (body) => (body === undefined ? call.hangUp() : report({ event: "sent", seq: await call.send(body), body })), send)
    .catch((error) => print({ event: "error", message: `${error}` }));
}
