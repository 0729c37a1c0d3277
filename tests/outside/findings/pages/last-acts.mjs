// clients/js in Chromium. Run from a checkout's root. --cell: a cell, or else one file.
//   last-word     The app sends a message when it gets `ending`. A moves to a second tab, closes it, and joins again in the first,
//                 four times if need be.                                              --control: it sends nothing at `ending`
//   lost-hang-up  A's tab is closed. A opens a new one while offline, and hangs up. Online again, that tab is reloaded.
//                 If it is told `superseded`, it joins again as the README says.      --control: all in the first tab
/* global call -- of the page */
import { CASE, Fleet, Tab, chromium, drop, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";
const fate = (tab) => tab.last("ended")?.reason ?? "goes on";

async function begin() {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: process.argv.includes("--cell") ? 3 : 0 }), chromium()]);
  const [mine, theirs] = fleet.mint();
  const [first, second, b] = [await Tab.open(browser, "tab 1", mine), await Tab.open(browser, "tab 2", mine), await Tab.open(browser, "B", theirs)];
  await Promise.all([first.join(), b.join()]);
  await first.send("hello");
  await need("a call", () => first.acked === 1 && first.last("admitted") && b.last("admitted"), 60_000);
  return [first, second, b];
}

async function lastWord() {
  const [first, second, b] = await begin();
  const listen = () => isControl || first.page.evaluate(() => void call.on("ending", () => call.send("my statistics")));
  await listen();
  await second.join();
  await second.send("from tab 2");
  await need("the move", () => fate(first) === "superseded" && second.acked === 1);
  await second.page.close();
  const fates = [];
  while (fates.length < 4 && fates.at(-1) !== "goes on") {
    first.events = [];
    await first.page.reload();
    await first.page.evaluate(async (credential, isControl) => {
      const { join } = await import("/src/index.js");
      const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
      const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      peer.addTrack(stream.getTracks()[0], stream);
      window.call = join(credential, peer);
      for (const name of ["acked", "ended"]) call.on(name, (fields) => window.report({ name, ...fields }));
      if (!isControl) call.on("ending", () => call.send("my statistics"));
    }, first.credential, isControl);
    await until(() => first.last("ended"), 10_000);
    fates.push(fate(first));
  }
  if (fate(first) === "goes on") await first.send("back"), await need("its message", () => b.bodies.includes("back"));
  return [fates.length > 1, `with no other tab open, tab 1's joins: ${fates.join(", ")}; B got [${b.bodies}]`];
}

async function lostHangUp() {
  const [first, second, b] = await begin();
  await sleep(1000);
  await (isControl ? first.page.reload() : first.page.close());
  const tab = isControl ? first : second;
  const heal = drop("tcp dport 8443 tcp flags syn"); // B's sockets stay open.
  await tab.join();
  await sleep(1000);
  await tab.hangUp();
  await sleep(500);
  await tab.page.reload();
  heal();
  tab.events = [];
  await tab.join();
  await need("its end", () => tab.last("ended"), 40_000);
  const told = fate(tab);
  await until(() => b.last("ended"), 8000);
  if (told !== "superseded") return [false, `after its hang-up and a reload A ended ${told}, and B ${fate(b)}`];
  tab.events = [];
  await tab.reload();
  const hears = await b.hears();
  return [true, `after its hang-up and a reload A's only tab ended ${told}. Joined again, it ${fate(tab)}; B ${fate(b)}, and hears ${hears ? "A" : "nothing"}`];
}

main({ "last-word": lastWord, "lost-hang-up": lostHangUp }[CASE]);
