// The backend of examples/calling, with a stand-in for the minting service.

import assert from "node:assert/strict";
import { once } from "node:events";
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
