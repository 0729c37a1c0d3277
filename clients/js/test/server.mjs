// A page in Firefox calls a server through a sidecar. A bare connection in Chromium stands in for a server with full ICE.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { throughEdges } from "../src/description.js";
import { Browser } from "./browser.mjs";
import { Lab, MESHLINE, until } from "./lab.mjs";

test("a page answers a server's offers, outlives its own edge and the server's, and is told of a denial", async (t) => {
  const [lab, chromium, firefox] = await Promise.all([Lab.start(t), Browser.start(t), Browser.start(t, "firefox")]);
  const sidecar = spawn(MESHLINE, ["sidecar", "--dir", `${lab.dir}/sidecar`, "--listen", "127.0.0.1:0"]);
  t.after(() => sidecar.kill("SIGKILL"));
  const url = `http://${JSON.parse(await once(sidecar.stdout, "data")).listen}/v1/parties/bot`;
  const ask = async (method, body) => (await fetch(url, { method, body: JSON.stringify(body) })).json();

  const [credential, other] = await lab.call();
  const [server, party] = [await chromium.open(), await firefox.party(other)];
  const { ice } = await ask("PUT", { credential });
  await party.page.exposeFunction("toServer", ({ type, sdp }) =>
    server.evaluate((answer) => window.peer.setRemoteDescription(answer), { type, sdp: throughEdges(sdp, ice) }),
  );
  const addMicrophone = async () => {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
    (window.peer ??= new RTCPeerConnection({ bundlePolicy: "max-bundle" })).addTrack(stream.getTracks()[0], stream);
  };
  const offerTrack = async () => {
    await server.evaluate(addMicrophone);
    const sdp = await server.evaluate(() => window.peer.setLocalDescription().then(() => window.peer.localDescription.sdp));
    await ask("PUT", { description: sdp });
    await party.page.evaluate((sdp) => window.call.handle({ type: "offer", sdp }), sdp);
    await until("an answer", () => server.evaluate(() => window.peer.signalingState === "stable"));
  };
  const bothHear = async () => {
    const received = () => server.evaluate(() => window.received("audio"));
    const before = await received();
    await Promise.all([party.hears(), until("audio at the server", async () => (await received()) > before + 25)]);
  };
  await party.page.evaluate(addMicrophone);
  await party.page.evaluate((credential) => {
    window.call = window.meshline.joinServer(credential, window.peer, window.toServer);
    for (const name of ["admitted", "refused"]) window.call.on(name, (event) => window.record.push({ name, ...event }));
  }, party.credential);
  await offerTrack();
  await party.event("admitted");
  await offerTrack();
  await bothHear();

  const own = await party.edge();
  await lab.fault("crash", own, 600);
  await party.leaves(own);
  const { edge } = await ask("GET");
  await lab.fault("crash", credential.edges.find((it) => it.address === edge).name, 600);
  await until("the server's move", async () => (await ask("GET")).edge !== edge);
  await bothHear();

  // A page on the sidecar's own host can't use its API.
  await assert.rejects(server.evaluate((url) => fetch(url, { method: "DELETE" }), url));
  assert.ok((await ask("GET")).ice);

  await lab.deny(credential.call);
  assert.equal((await party.event("refused")).reason, "denied");
});
