// A room of four browsers in examples/calling, on real relays.

import test from "node:test";
import { all } from "./device.mjs";
import { until } from "./lab.mjs";
import { allHearAndSee, invite, startPeople } from "./people.mjs";

const PLACES = { Ada: "51.5,-0.1", Bob: "40.7,-74.0", Cy: "51.5,-0.1", Dan: "40.7,-74.0" };

test("four browsers hear and see each other through an edge's crash and a reload, and three go on without the first", async (context) => {
  const [lab, ...four] = await startPeople(context, PLACES);
  const [ada, bob, cy, dan] = four;

  await ada.ring("Bob");
  await bob.press("answer");
  await invite(ada, cy);
  await invite(bob, dan);
  await all([cy, dan], (it) => it.press("answer"));
  await all(four, (it) => it.press("camera"));
  await allHearAndSee(four, "at first");

  await until("a standby", () => ada.text("standby"));
  const edge = await ada.text("edge");
  await lab.fault("crash", edge, 600);
  await until("another edge", async () => ![edge, ""].includes(await ada.text("edge")));
  await allHearAndSee(four, "after the crash");

  await cy.page.reload();
  await dan.say("hello");
  await allHearAndSee(four, "after the reload");
  await all([ada, bob, cy], (it) => it.hasChat("theirs hello"));
  await dan.hasChat("sent hello");

  await ada.press("hang-up");
  await all([bob, cy, dan], (it) => until("her tile to go", async () => (await it.page.$$("#far figure")).length === 2));
  await allHearAndSee([bob, cy, dan], "after she has left");
});
