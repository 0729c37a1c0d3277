// Two pages in Chromium use `sendDescription`. Their server keeps descriptions in order, and one arrives twice. A holds the call, and resumes it.
//   slow   B's answer to the hold arrives, and its request is rejected, so B sends it again. The server then keeps
//          what it has for B for 6 s, and so the offer that resumes. With --control, for 2 s.
//   again  B holds and resumes too. A's connection to the server is then opened anew, and the server
//          sends its last two descriptions again. With --control, only the last.
/* global call, peer, post -- these are the page's */
import { Page, allHear } from "../apps/parties.mjs";
import { isControl, load, main, sleep } from "../apps/rig.mjs";
const [{ Browser }, { Lab, until }] = await Promise.all([load("test/browser.mjs"), load("test/lab.mjs")]);

async function start(test) {
  const [lab, browser] = await Promise.all([Lab.start(test, { sites: ["london", "paris"] }), Browser.start(test)]);
  const parties = (await lab.call("london", "paris")).map((credential) => Object.assign(new Page({ way: "app", credential }), { got: [] }));
  const started = parties.map((it) => it.start({ test, browser }));
  for (const [side, party] of parties.entries()) {
    party.queue = started[side];
    party.give = (signal) => (party.got.push(signal), (party.queue = party.queue.then(() => party.run((it) => call.handle(it), signal))));
    party.on("signal", (signal) => parties[1 - side].give(signal));
  }
  await Promise.all(started);
  await allHear(parties);
  return parties;
}

const turn = (party, direction) => party.run((it) => void (peer.getTransceivers()[0].direction = it), direction);

async function verdict(parties) {
  const heard = await Promise.all(parties.map((it) => it.hears(30_000)));
  const look = () => `${peer.signalingState}, ${peer.getTransceivers().map((it) => `${it.direction}/${it.currentDirection}`)}`;
  const states = await Promise.all(parties.map((it) => it.run(look)));
  const told = parties.map((it) => it.named("error", "ended").map((it) => it.reason ?? it.message));
  return [heard.includes(false), `within 30 s A and B hear ${heard}. Their connections are ${JSON.stringify(states)}, and they were told ${JSON.stringify(told)}`];
}

await main({
  async slow(test) {
    const [a, b] = await start(test);
    let hasFailed = false;
    await b.page.exposeFunction("post", async (signal) => {
      await a.give(signal);
      if (hasFailed) return;
      hasFailed = true;
      b.queue = b.queue.then(() => sleep(isControl ? 2000 : 6000));
      throw new Error("the connection was reset");
    });
    await b.run(() => void (globalThis.carry = ({ signal }) => post(signal)));
    await turn(a, "inactive");
    await until("the failure", () => hasFailed);
    await sleep(400);
    await turn(a, "sendrecv");
    await sleep(8000);
    return verdict([a, b]);
  },

  async again(test) {
    const [a, b] = await start(test);
    for (const direction of ["inactive", "sendrecv"]) await turn(b, direction).then(() => sleep(2000));
    await allHear([a, b]);
    await Promise.all(a.got.slice(isControl ? -1 : -2).map(a.give));
    await sleep(4000);
    return verdict([a, b]);
  },
});
