// A page is party B by `joinServer`, with a microphone and a camera. The other party offers only audio, so the page answers and then offers.
// The app's function rejects once, for the answer.   --control: it carries all.   --audio: it rejects once, but the page has no camera.
// The other party is a page with `joinServer` too, as in clients/js/test/app.mjs.
/* global call, carry, peer, report -- of the page */
import { Fleet, Tab, chromium, isControl, log, main, sleep } from "../../../rig/pages.mjs";

await main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0 }), chromium()]);
  const tabs = [];
  let [mustFail, line] = [!isControl, Promise.resolve()];
  for (const [n, credential] of [...fleet.mint("--video").entries()].toReversed()) {
    const tab = (tabs[n] = await Tab.open(browser, "ab"[n], credential));
    await tab.page.exposeFunction("carry", (description) => {
      log(tab.name, "gives its app an", description.type);
      if (n === 1 && mustFail) throw ((mustFail = false), new Error("503 from the app's backend"));
      line = line.then(() => tabs[1 - n].page.evaluate((it) => call.handle(it), description));
    });
    await tab.page.evaluate(async (credential, video) => {
      const { joinServer } = await import("/src/index.js");
      const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video });
      window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      stream.getTracks().forEach((track) => peer.addTrack(track, stream));
      window.call = joinServer(credential, peer, carry);
      for (const name of ["admitted", "refused", "error"]) call.on(name, (fields) => report({ name, ...fields }));
    }, credential, n === 1 && !process.argv.includes("--audio") && { width: 160, height: 120 });
  }
  const hears = await tabs[0].hears(45_000);
  await sleep(500);
  const states = await Promise.all(tabs.map((it) => it.page.evaluate(() => `${peer.signalingState}/${peer.connectionState}`)));
  return [!hears, `A ${hears ? "hears B" : "heard nothing in 45 s"}; they are ${states.join(" and ")}`];
});
