// Pages that use `joinServer`, with the SFU and the backend of examples/sfu. Two sites of three relays.
//   reopen        Ada closes her tab, and joins in a new one 2 s later.    --control: the backend DELETEs the party first
//   rejoins       Ada does so six times, with that DELETE. Does Bob hear her? --control: she stays
//   second-tab    With that DELETE, Ada opens her call in a second tab.    --control: she closes the first tab as she does
//   second-device The same, in another browser.                            --control: likewise
//   online        Ada talks, and the server sends no audio. Her network changes, and the page gets `online`.
//                                                                          --control: the same call by `join`, to a page that sends nothing
//   lost-offer    Ada is in Firefox. The app fails to carry one later offer. 5 s on, her edge is killed.   --control: the offer is carried
/* global call, peer -- of the page */
import path from "node:path";
import { Room, perSecond, rig } from "./room.mjs";
import { browser as launch } from "./web.mjs";
const { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep } = rig;

/** The longest time for which `count` did not grow, and the longest between two looks. */
async function longestGap(count, ms) {
  let [gap, look, last] = [0, 0, await count()];
  for (let grewAt = Date.now(), lookedAt = grewAt, end = grewAt + ms; Date.now() < end; await sleep(55)) {
    const [next, now] = [await count(), Date.now()];
    [gap, look, lookedAt] = [Math.max(gap, now - grewAt), Math.max(look, now - lookedAt), now];
    if (next !== last) [last, grewAt] = [next, now];
  }
  if (look > 700) throw new Error(`the checker stood still for ${look} ms`);
  return [gap, look];
}

await main(async () => {
  const { Nat } = await import(path.resolve("clients/js/test/nat.mjs"));
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0, relays: 3 }), chromium()]);
  const [room, nat, calls] = [await Room.start(fleet), new Nat(), [fleet.mint(), fleet.mint()]];

  if (CASE === "online") {
    calls[0][0] = await nat.front(calls[0][0]);
    let ada, count;
    if (isControl) {
      const bob = await Tab.open(browser, "bob", calls[0][1]);
      await bob.page.evaluate(async (credential) => void (await import("/src/index.js")).join(credential, (window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" }))), bob.credential);
      [ada, count] = [await (await Tab.open(browser, "ada", calls[0][0])).join(), () => bob.heard()];
    } else [ada, count] = [await (await room.open(browser, "ada", 0, calls[0])).join(), () => room.party("GET", 0).then((it) => it.to_server, () => 0)];
    await need("Ada's audio", async () => (await count()) > 300);
    nat.changeNetwork();
    await ada.page.evaluate(() => dispatchEvent(new Event("online")));
    const [gap, look] = await longestGap(count, 15_000);
    return [gap > 4000, `after the change of network, Ada was not heard for ${gap} ms. The checker looked at least every ${look} ms`];
  }

  const isFirefox = CASE === "lost-offer";
  if (isFirefox) calls[0][0] = await nat.front(calls[0][0]);
  const ada = await (await room.open(isFirefox ? await launch("firefox") : browser, "ada", 0, calls[0])).join();
  const bob = await (await room.open(browser, "bob", 1, calls[1])).join();
  await need("audio", async () => (await ada.hears()) && (await bob.hears()));
  await sleep(4000);

  if (CASE === "lost-offer") {
    // The example's SFU takes no second offer. This one changes no media, so the first answer stands.
    room.answer = async () => (isControl ? room.answers[0] : Promise.reject(new Error("503 from the app's backend")));
    await ada.page.evaluate(() => peer.getSenders()[0].setStreams(new MediaStream()));
    await sleep(5000);
    log("signalling is", await ada.page.evaluate(() => peer.signalingState));
    await fleet.kill(await ada.page.evaluate(() => call.route.edge));
    const [gap, look] = await longestGap(() => ada.heard(), 45_000);
    return [gap > 1000, `after one relay was killed, Ada heard nothing for ${gap} ms of 45,000, and her connection is ${ada.last("state").state}. The checker looked at least every ${look} ms`];
  }

  if (CASE === "reopen") {
    room.deletesFirst = isControl;
    const again = await room.open(browser, "ada again", 0, calls[0]);
    await ada.page.close();
    await sleep(2000);
    const hears = await (await again.join()).hears(70_000);
    return [!hears, `the new tab ${hears ? "hears" : "heard nothing in 70 s"} (${again.all("admitted").length} admitted, ${again.last("state")?.state}). The party is ${(await room.party("GET", 0)).state}`];
  }

  if (CASE === "rejoins") {
    room.deletesFirst = true;
    for (let [count, tab] = [1, ada]; count <= 6; count++) {
      if (!isControl) tab = await tab.page.close().then(() => room.open(browser, `ada ${count}`, 0, calls[0])).then((it) => it.join());
      await need("audio", () => tab.hears());
      await sleep(1000);
      if (!(await bob.hears(5000))) return [true, `Bob did not hear Ada after rejoin ${count}`];
    }
    return [false, "Bob heard Ada each time"];
  }

  if (!CASE?.startsWith("second-")) throw new Error("no such case");
  room.deletesFirst = true;
  const again = await room.open(CASE === "second-tab" ? browser : await chromium(), "ada again", 0, calls[0]);
  const told = ada.events.length;
  if (isControl) await ada.page.close();
  await again.join();
  await sleep(5000);
  const sums = async (tabs, seconds) => (await perSecond(tabs, seconds)).map((row) => row.reduce((a, b) => a + b));
  const [second, first = 0] = await sums(isControl ? [again] : [again, ada], 35);
  log(fleet.run("trace", calls[0][0].call), (await room.party("GET", 0)).state);
  let seen = `from 5 to 40 s after it joined, the later tab heard ${second} packets (${again.all("admitted").length} admitted, ${again.last("state")?.state})`;
  if (!isControl) {
    seen += `, and the earlier ${first} (${ada.last("state").state}, ${ada.events.length - told} events)`;
    await ada.page.close();
    seen += `. In 20 s after the earlier was closed, the later heard ${await sums([again], 20)}`;
  }
  return [Math.max(first, second) < 1400, seen];
});
