// The backend of examples/calling, with a stand-in for the minting service.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import test from "node:test";
import { createBackend } from "../../../examples/calling/backend.mjs";

async function listen(context, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

test("a user whose position is no place on earth is taken to be near the other party", async (context) => {
  const orders = [];
  const minter = createServer(async (request, response) => {
    orders.push(await json(request));
    response.end(JSON.stringify({ call: `call-${orders.length}`, a: {}, b: {} }));
  });
  const url = await listen(context, createBackend({ url: await listen(context, minter), token: "" }));
  const ask = (action, user, query, method) => fetch(`${url}/api/${action}?user=${user}&device=1&${query}`, { method });
  await ask("views", "ada", "latitude=51.5&longitude=-0.1");
  for (const bad of ["", "latitude=91&longitude=0", "latitude=london&longitude=undefined"]) await ask("views", "bob", bad);
  for (const [from, to] of [["ada", "bob"], ["bob", "ada"]]) {
    await ask("ring", from, `to=${to}`, "POST");
    await ask("hang-up", from, `call=call-${orders.length}`, "POST");
  }
  assert.deepEqual(orders.flatMap(({ a, b }) => [a.position, b.position]), Array(4).fill({ latitude: 51.5, longitude: -0.1 }));
});

test("a device leaves its call after a minute's absence, and not for two short ones a minute apart", async (context) => {
  const minter = createServer((_, response) => response.end(JSON.stringify({ call: "call", a: {}, b: {} })));
  const backend = createBackend({ url: await listen(context, minter), token: "" });
  const url = await listen(context, backend);
  await fetch(`${url}/api/ring?user=ada&device=1&to=bob`, { method: "POST" });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const connect = () => {
    const stream = Object.assign(new EventEmitter(), { writeHead: () => stream, write: (text) => (stream.view = JSON.parse(text.slice(6))) });
    backend.emit("request", { url: "/api/views?user=ada&device=1", headers: { host: "localhost" } }, stream);
    return stream;
  };
  let stream = connect();
  const stateAfter = (presentMs, absentMs) => {
    context.mock.timers.tick(presentMs);
    stream.emit("close");
    context.mock.timers.tick(absentMs);
    return (stream = connect()).view.state;
  };
  assert.deepEqual([stateAfter(0, 1000), stateAfter(58_500, 1000), stateAfter(0, 60_000)], ["calling", "calling", "cancelled"]);
});

/** Ada rings Bob, in virtual time. `open` gives a device's stream of views. */
async function ringing(context) {
  const minter = createServer((_, response) => response.end(JSON.stringify({ call: "call", a: {}, b: {} })));
  const backend = createBackend({ url: await listen(context, minter), token: "" });
  const url = await listen(context, backend);
  const open = (user, device) => {
    const stream = Object.assign(new EventEmitter(), { writeHead: () => stream, write: (text) => (stream.state = JSON.parse(text.slice(6)).state) });
    backend.emit("request", { url: `/api/views?user=${user}&device=${device}`, headers: { host: "localhost" } }, stream);
    return stream;
  };
  const post = (path) => fetch(`${url}/api/${path}`, { method: "POST" });
  const [ada, bob] = [open("ada", 1), open("bob", 1)];
  await post("ring?user=ada&device=1&to=bob");
  const wait = (gone, ms) => (context.mock.timers.enable({ apis: ["setTimeout"] }), gone(), context.mock.timers.tick(ms));
  return { ada, bob, open, post, wait };
}

test("a callee stops ringing 5 s after the caller's tab is closed", async (context) => {
  const { ada, bob, wait } = await ringing(context);
  wait(() => ada.emit("close"), 5000);
  assert.equal(bob.state, "missed");
});

test("a caller stops ringing 5 s after the callee's tab is closed", async (context) => {
  const { ada, bob, wait } = await ringing(context);
  wait(() => bob.emit("close"), 5000);
  assert.equal(ada.state, "unavailable");
});

for (const [isUnloaded, state] of [[true, "hung-up"], [false, "talking"]]) {
  test(`a call that is answered as its caller ${isUnloaded ? "closes the tab ends" : "loses the backend goes on"}`, async (context) => {
    const { ada, bob, post, wait } = await ringing(context);
    if (isUnloaded) await post("unload?user=ada&device=1");
    wait(() => ada.emit("close"), 0);
    await post("answer?user=bob&device=1&call=call");
    context.mock.timers.tick(10_000);
    assert.equal(bob.state, state);
  });
}

for (const [what, isUnloaded, devices, states] of [
  ["closes the tab and opens another is out of the call", true, [2], ["hung-up", "hung-up"]],
  ["opens another tab during a reload stays in it", true, [2, 1], ["talking", "talking"]],
  ["opens another tab while the first has lost the backend stays in it", false, [2], ["talking", "answered-elsewhere"]],
]) {
  test(`a user who ${what}`, async (context) => {
    const { ada, bob, open, post, wait } = await ringing(context);
    await post("answer?user=bob&device=1&call=call");
    if (isUnloaded) await post("unload?user=bob&device=1");
    let last;
    wait(() => (bob.emit("close"), devices.forEach((device) => (last = open("bob", device)))), 2000);
    assert.deepEqual([ada.state, last.state], states);
  });
}
