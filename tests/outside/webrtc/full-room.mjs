// A newcomer who does not fit, in examples/calling. Run it from the repository's root:
// clients/js/test/isolated node --test --test-reporter=spec tests/outside/webrtc/full-room.mjs

import assert from "node:assert/strict";
import test from "node:test";
import { all } from "../../../clients/js/test/device.mjs";
import { until } from "../../../clients/js/test/lab.mjs";
import { allHearAndSee, invite, startPeople } from "../../../clients/js/test/people.mjs";

const [LONDON, NEW_YORK] = ["51.5,-0.1", "40.7,-74.0"];

/** The packets of audio that a person's first connection has lost, and its state. */
const first = ({ page }) =>
  page.evaluate(async () => {
    const [connection] = globalThis.connections;
    const audio = [...(await connection.getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === "audio");
    return [audio.packetsLost, connection.connectionState];
  });

test("a newcomer of whose calls only one fits is refused, and the members lose nothing", async (context) => {
  // The link has room for one call at the example's rate of video. That is held for the call's first 15 s, however little it sends.
  const world = { sites: ["london", "new-york"], linkMbps: 4 };
  const [, ada, bob, cy] = await startPeople(context, { Ada: LONDON, Bob: NEW_YORK, Cy: LONDON }, world);
  await ada.ring("Bob");
  await bob.press("answer");
  await all([ada, bob], (it) => it.press("camera"));
  await allHearAndSee([ada, bob], "at first");
  const before = await all([ada, bob], first);
  await invite(ada, cy);
  await cy.press("answer");
  await cy.shows("problem", "The call was refused: capacity.");
  await cy.shows("outcome", "Call ended");
  await all([ada, bob], (it) => until("her tile to go", async () => (await it.page.$$("#far figure")).length === 1));
  await allHearAndSee([ada, bob], "after the refusal");
  assert.deepEqual(await all([ada, bob], first), before);
});
