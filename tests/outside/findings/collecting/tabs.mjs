// Tabs and phones that run the page of docs/use/rooms.md. Each device has a browser profile of its own, which its tabs share.
/* global connections, meshline, note, room, track, wrtc -- these are the page's */
import { fork } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync } from "node:fs";
import { Backend, Person, startMinter } from "../apps/people.mjs";
import { load, log } from "../apps/rig.mjs";
const { Browser } = await load("test/browser.mjs");
const { Lab, until } = await load("test/lab.mjs");

/** Runs in the page. */
async function enter({ isLasting }) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false } });
  [globalThis.connections, globalThis.names] = [{}, {}];
  const newConnection = (peer) => {
    const connection = (connections[peer] = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
    stream.getTracks().forEach((track) => connection.addTrack(track, stream));
    return connection;
  };
  globalThis.room = meshline.joinRoom({ newConnection, storage: isLasting ? (globalThis.phoneStorage ?? localStorage) : undefined });
  for (const name of ["joined", "left", "refused", "error", "ending", "ended"]) room.on(name, (detail) => note({ name: `room ${name}`, ...detail }));
  room.on("call", ({ peer, call }) => {
    note({ name: "room call", peer });
    for (const name of ["message", "acked", "error", "refused", "interrupted", "ending", "ended"]) call.on(name, (detail) => note({ name, peer, ...detail }));
  });
}

/** Runs in the page. What a tab tells can be lost as it closes, so a message may also be kept in its device's storage. */
function keepNotes(keepsMessages) {
  globalThis.note = (event) => {
    if (keepsMessages && event.name === "message") localStorage.setItem(`noted ${event.body}`, "");
    globalThis.tell(event);
  };
}

export class Tab extends Person {
  record = [];

  static async open(device, name, site, options = {}) {
    const tab = Object.assign(new Tab(), { device, name, site, options, page: await device.profile.newPage() });
    await tab.page.exposeFunction("tell", (event) => void (tab.record.push(event), process.env.TRACE && log(tab.name, event)));
    await tab.page.evaluateOnNewDocument(keepNotes, options.keepsMessages);
    await tab.page.goto(device.url);
    await tab.start();
    return tab;
  }

  async start() {
    await this.page.evaluate(enter, this.options);
    this.isUp = true;
  }

  async close() {
    this.isUp = false;
    await this.page.close();
  }

  events(name) {
    return this.record.filter((it) => it.name === name);
  }

  /** Sends a message, and waits until it is acknowledged. */
  async tell(peer, text) {
    const seq = await this.page.evaluate((peer, text) => room.calls.get(peer).send(text), peer, text);
    await until("an acknowledgement", () => this.events("acked").some((it) => it.peer === peer && it.seq >= seq));
  }

  async hangUp() {
    await this.page.evaluate(() => room.hangUp());
    return until("the room's end", () => this.events("room ended").at(-1), 120_000);
  }
}

/** Runs in a phone, and gives it what `enter` needs. Its storage is a folder, with only the two methods that are required. */
function equip({ folder }, { say }) {
  const { existsSync, readFileSync, renameSync, writeFileSync } = process.getBuiltinModule("node:fs");
  const path = (key) => `${folder}/${encodeURIComponent(key)}`;
  globalThis.phoneStorage = {
    getItem: (key) => (existsSync(path(key)) ? readFileSync(path(key), "utf8") : null),
    setItem: (key, value) => (writeFileSync(path("new"), value), renameSync(path("new"), path(key))),
  };
  // A message to the parent could be lost in a kill.
  globalThis.note = (event) => (writeFileSync(path(`events ${process.pid}`), `${JSON.stringify(event)}\n`, { flag: "a" }), say({}));
  globalThis.RTCPeerConnection = wrtc.RTCPeerConnection;
  globalThis.navigator = { mediaDevices: { getUserMedia: async () => new wrtc.MediaStream([track]) } };
  globalThis.received = async (kind, peer) => [...(await peer.getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === kind)?.packetsReceived ?? 0;
}

/** Native libwebrtc under Node. It is unloaded by a kill. */
export class Phone extends Tab {
  static async open(device, name, site, options = {}) {
    const phone = Object.assign(new Phone(), { device, name, site, options });
    await phone.start();
    return phone;
  }

  async start() {
    const { folder, test } = this.device;
    const child = (this.child = fork(new URL("../apps/phone-app.mjs", import.meta.url), [JSON.stringify({ folder }), `${equip}`]));
    test.after(() => child.kill("SIGKILL"));
    const [file, before] = [`${folder}/events%20${child.pid}`, this.record];
    this.read = () => (this.record = [...before, ...(existsSync(file) ? readFileSync(file, "utf8") : "").split("\n").slice(0, -1).map((it) => JSON.parse(it))]);
    child.on("message", (it) => (it.id === undefined ? this.read() : child.emit(`answer ${it.id}`, it))).on("error", () => {});
    const answer = (id) => once(child, `answer ${id}`, { signal: AbortSignal.timeout(45_000) }).then(([it]) => (it.error ? Promise.reject(new Error(it.error)) : it.answer));
    let asked = 0;
    const evaluate = (code, ...value) => (child.send({ id: ++asked, code: `(all) => (${code})(...all)`, value }), answer(asked));
    this.page = { evaluate };
    await answer(0);
    await super.start();
  }

  async unload() {
    this.isUp = false;
    this.child.kill("SIGKILL");
    await once(this.child, "close");
    this.read();
  }

  close() {
    return this.unload();
  }
}

export async function startWorld(test) {
  const [lab, browser] = await Promise.all([Lab.start(test, { sites: ["london", "paris"] }), Browser.start(test)]);
  const mint = await startMinter(test, `${lab.dir}/directory.toml`, `${lab.dir}/hosts`);
  const newDevice = async () => ({ test, folder: mkdtempSync(`${lab.dir}/device-`), url: browser.url, profile: await browser.program.createBrowserContext() });
  /** A room with these people, who hear each other. */
  async function meet(people, terms) {
    const backend = new Backend(mint, terms);
    for (const it of people) await backend.enter(it);
    await backend.tellAll();
    await backend.allHear();
    return backend;
  }
  return { lab, newDevice, meet };
}
