// The app's backend: it serves the page, has calls minted, and keeps each device's view up to date.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { Switchboard, WAKE_MS } from "./ringing.mjs";

/** A device that has been away for this long has left its call. A reload is much shorter. */
const AWAY_MS = 60_000;

/** So has one whose page was unloaded, and that is still away this long after its user has opened the app anew. */
const REPLACED_MS = 2000;

/** @type {Record<string, string>} */
const TYPES = { html: "text/html; charset=utf-8", css: "text/css", js: "text/javascript" };

/** @typedef {import("./ringing.mjs").Device} Device */
/** @typedef {import("node:http").IncomingMessage} Request */
/** @typedef {import("node:http").ServerResponse} Response */

/** @param {{url: string, token: string}} minter The minting service. */
export function createBackend(minter) {
  /** @type {Map<Response, Device>} The open streams of server-sent events. */
  const streams = new Map();
  /** @type {Map<string, {latitude: number, longitude: number}>} Where each user was last seen. */
  const positions = new Map();
  /** @type {Map<string, {device: Device, timers: NodeJS.Timeout[]}>} For each device that has no stream, what will take it out of its call. */
  const absences = new Map();
  /** @type {WeakSet<Device>} Those of the streams whose page has said that it is going. Any other may only have lost its way here. */
  const unloaded = new WeakSet();
  const board = new Switchboard(
    (user) => streams.forEach((device, stream) => device.user === user && tell(device, stream)),
    (user) => [...streams.values()].filter((device) => device.user === user),
  );

  /** @param {Device} device @param {Response} stream */
  function tell(device, stream) {
    stream.write(`data: ${JSON.stringify(board.view(device))}\n\n`);
  }

  /** One whose position is unknown is taken to be near another. @param {string[]} users */
  function parties(users) {
    const any = users.map((user) => positions.get(user)).find(Boolean);
    return users.map((user) => ({ user, position: positions.get(user) ?? any, video_kbps: 2500 }));
  }

  /** @param {Device} caller @param {string} callee */
  async function ring(caller, callee) {
    const [a, b] = parties([caller.user, callee]);
    return board.ring(caller, callee, await mint("calls", { a, b, pages: true }));
  }

  /** A third or fourth person gets a call with each of the others. @type {import("./ringing.mjs").MintRoom} */
  async function mintRoom(user, others) {
    const [newcomer, ...members] = parties([user, ...others]);
    return (await mint("rooms", { members, newcomer })).entries;
  }

  /** All that this backend does with Meshline. @param {string} what @param {object} order */
  async function mint(what, order) {
    const response = await fetch(`${minter.url}/v1/${what}`, {
      method: "POST",
      headers: { authorization: `Bearer ${minter.token}` },
      body: JSON.stringify(order),
      signal: AbortSignal.timeout(10_000),
    }).catch(() => Promise.reject(new Error("the minting service does not answer")));
    const answer = await response.json();
    if (!response.ok) throw new Error(answer.error);
    return answer;
  }

  /** Takes a device out of its call, unless it connects within `ms`. @param {Device} device @param {number} ms */
  function awaitReturn(device, ms, isGone = () => true) {
    const [{ call = "" }, timers] = [board.view(device), absences.get(device.id)?.timers ?? []];
    const leave = () => isGone() && (endAbsence(device), board.hangUp(device, call));
    absences.set(device.id, { device, timers: [...timers, setTimeout(leave, ms).unref()] });
  }

  /** Returns whether it was away. @param {Device} device */
  function endAbsence({ id }) {
    absences.get(id)?.timers.forEach(clearTimeout);
    return absences.delete(id);
  }

  /** @param {Device} device @param {URLSearchParams} query @param {Response} stream */
  function connect(device, query, stream) {
    const [latitude, longitude] = ["latitude", "longitude"].map((name) => parseFloat(query.get(name) ?? ""));
    if (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180) positions.set(device.user, { latitude, longitude });
    streams.set(stream.writeHead(200, { "content-type": "text/event-stream", "cache-control": "no-store" }), device);
    const earlier = endAbsence(device) ? [] : [...absences.values()].filter((it) => it.device.user === device.user);
    earlier.forEach((it) => awaitReturn(it.device, REPLACED_MS, () => unloaded.has(it.device)));
    tell(device, stream);
    stream.on("close", () => {
      streams.delete(stream);
      if ([...streams.values()].some(({ id }) => id === device.id)) return;
      awaitReturn(device, AWAY_MS);
      // Nobody should answer a caller who has gone. One who has been answered needs no backend.
      const isCalling = () => board.view(device).state === "calling";
      if (isCalling()) awaitReturn(device, WAKE_MS, () => isCalling() || unloaded.has(device));
      board.noteDevices(device.user);
    });
  }

  /** Returns false if it is too late for that. @param {string} path @param {Device} device @param {URLSearchParams} query */
  async function act(path, device, query) {
    const [to, call] = [tidy(query.get("to")), query.get("call") ?? ""];
    if (path === "/api/ring") return ring(device, to);
    if (path === "/api/invite") return board.invite(device, to);
    if (path === "/api/answer") return board.answer(device, call) && board.introduce(device, mintRoom);
    if (path === "/api/decline") return board.decline(device, call);
    if (path === "/api/hang-up") return board.hangUp(device, call);
    if (path === "/api/unload") return noteUnload(device);
    throw new Error("there is no such action");
  }

  /** This may come before the stream has closed, or after the next load's has opened. @param {Device} device */
  function noteUnload({ id, load }) {
    const known = [...streams.values(), absences.get(id)?.device].find((it) => it?.id === id && it.load === load);
    return Boolean(known && unloaded.add(known));
  }

  /** @param {Request} request @param {Response} response */
  async function handle(request, response) {
    if (!isFromOwnPage(request)) throw new Error("open this app as localhost");
    const { pathname, searchParams: query } = new URL(request.url ?? "", "http://localhost");
    if (!pathname.startsWith("/api/")) return serveFile(pathname, response);
    const device = identify(query);
    if (pathname === "/api/views") return connect(device, query, response);
    if (request.method !== "POST") throw new Error("use POST");
    response.writeHead((await act(pathname, device, query)) ? 204 : 409).end();
  }

  return createServer((request, response) =>
    handle(request, response).catch((error) => response.writeHead(400, { "content-type": "text/plain; charset=utf-8" }).end(error.message)),
  );
}

/** This believes any name. A real app takes the user from its own login. @param {URLSearchParams} query @returns {Device} */
function identify(query) {
  const [user, device] = [tidy(query.get("user")), query.get("device")];
  if (!user || !device) throw new Error("name a user and a device");
  return { user, id: JSON.stringify([user, device]), load: query.get("load") ?? "" };
}

/** Meshline compares names byte for byte. @param {string | null} name */
function tidy(name) {
  return (name ?? "").trim().normalize();
}

/** Any web site can make a browser send requests to loopback. @param {Request} request */
function isFromOwnPage({ headers, url }) {
  const isForeign = url?.includes("/api/") && (headers["sec-fetch-site"] ?? "same-origin") !== "same-origin";
  return /^(localhost|127\.0\.0\.1)(:\d+)?$/.test(headers.host ?? "") && !isForeign;
}

/** Serves the page, and the package that it imports. @param {string} path @param {Response} response */
async function serveFile(path, response) {
  const file = path.startsWith("/clients/js/src/") ? `../..${path}` : `page${path === "/" ? "/index.html" : path}`;
  const type = TYPES[file.match(/\.(html|css|js)$/)?.[1] ?? ""];
  const body = type && (await readFile(new URL(file, import.meta.url)).catch(() => undefined));
  if (body) response.writeHead(200, { "content-type": type }).end(body);
  else response.writeHead(404).end();
}
