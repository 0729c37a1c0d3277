// Plain changes of tracks, with no fault. Usage: node tracks.mjs CASE [--control], or a story of one's own in place of CASE.
// A story names each party's browser (c or f) and first tracks, and then its steps. `a now[..]` adds or removes tracks
// (`addTrack`, `removeTrack`), `a reload[..]` reloads, `+` means at once, and a number is a wait in seconds.
import { Fleet, isControl, log, main, sleep } from "../../../rig/pages.mjs";
import { browser, describe, gets, open, reload, start } from "./web.mjs";

/** Each has its story, and then its control. */
const CASES = {
  "both-reload": Array(2).fill().map((_, n) => `ac[audio] bc[audio]; ${n ? "2" : "a reload[audio] + b reload[audio]"}; a now[audio,video]`),
  "listener-crash": ["a reload[]", "2"].map((it) => `ac[] bc[audio]; ${it}; b edge dies`),
  "firefox-role": ["af[audio] bc[audio]; b now[]; b now[audio]", "ac[audio] bc[audio]; b now[]; b now[audio]"],
  "firefox-role-failover": ["a edge dies", "2"].map((it) => `af[audio] bc[audio]; b now[audio,video]; ${it}; b now[audio]; b now[audio,video]`),
};
const kindsOf = (text) => text.match(/\[(.*)\]/)[1].split(",").filter(Boolean);
const detail = (tab) => tab.page.evaluate(async () => { const stats = await peer.getStats();
  return [...stats.values()].flatMap((it) => it.type === "candidate-pair" && (it.bytesSent || it.bytesReceived) ? [`pair ${stats.get(it.localCandidateId).port}>${stats.get(it.remoteCandidateId).address} ${it.state} w=${it.writable} n=${it.nominated} sel=${[...stats.values()].some((t) => t.selectedCandidatePairId === it.id)} ruf=${stats.get(it.remoteCandidateId).usernameFragment?.slice(-3)} luf=${stats.get(it.localCandidateId).usernameFragment} req=${it.requestsSent}/${it.responsesReceived}/${it.requestsReceived} tx${it.bytesSent} rx${it.bytesReceived}`]
    : it.type === "transport" ? [`${it.dtlsRole} ${it.iceRole} ${it.iceLocalUsernameFragment} rx${it.packetsReceived} tx${it.packetsSent}`] : /^(in|out)bound-rtp/.test(it.type) ? [`${it.type} ${it.kind} ${it.ssrc} ${it.packetsReceived ?? it.packetsSent} f${it.framesDecoded ?? it.framesEncoded}`] : []).join("\n        "); });

main(async () => {
  const fleet = await Fleet.start({ stores: 0 }), browsers = {}, said = [];
  if (process.env.TAP) (await import("node:child_process")).spawn("python3", [process.env.TAP], { stdio: "inherit" });
  let isBroken = false;
  for (const name of process.argv.slice(2).filter((it) => !it.startsWith("--"))) for (let run = 0; run < Number(process.env.RUNS ?? (/both-reload|listener/.test(name) ? 4 : 1)); run++) {
    const story = CASES[name]?.[Number(isControl)] ?? name;
    const [first, ...steps] = story.split(";").map((it) => it.trim()), pair = fleet.mint("--video"), tabs = {};
    for (const [n, word] of first.split(" ").entries()) {
      tabs[word[0]] = Object.assign(await open((browsers[word[1]] ??= await browser(word[1])), word[0], pair[n]), { kinds: kindsOf(word), isQuiet: !process.env.LOUD });
    }
    await Promise.all([start(tabs.a), start(tabs.b)]);
    let outcome = "held";
    for (const step of ["0", ...steps]) {
      if (/^\d/.test(step)) await sleep(1000 * step);
      else await Promise.all(step.split(" + ").map(async (part) => {
        if (part.endsWith("online")) return tabs[part[0]].page.evaluate(() => dispatchEvent(new Event("online")));
        if (part.endsWith("restart")) return tabs[part[0]].page.evaluate(() => peer.restartIce());
        if (part.endsWith("mute")) return tabs[part[0]].page.evaluate(async () => { const sender = peer.getSenders().find((it) => it.track?.kind === "audio"), { track } = sender;
          await sender.replaceTrack(null); await new Promise((it) => setTimeout(it, 2000)); await sender.replaceTrack(track); });
        if (part.endsWith("edge pauses")) { const edge = await tabs[part[0]].page.evaluate(() => call.route.edge); fleet.signal(edge, "SIGSTOP"); await sleep(1000); return fleet.signal(edge, "SIGCONT"); }
        if (part.endsWith("edge dies")) { const edge = await tabs[part[0]].page.evaluate(() => call.route.edge); await fleet.kill(edge); await sleep(1000); fleet.start(edge); return fleet.serving([edge]); }
        const [tab, kinds] = [tabs[part[0]], kindsOf(part)];
        if (part.includes("reload")) return reload(tab, kinds);
        await tab.page.evaluate((before, after) => Promise.all([...before.filter((it) => !after.includes(it)).map(remove), ...after.filter((it) => !before.includes(it)).map(add)]), tab.kinds, (tab.kinds = kinds));
      }));
      const began = Date.now();
      if (process.env.LOUD) log("did", step);
      await sleep(1200);
      const wants = [["a", "b"], ["b", "a"]].flatMap(([from, to]) => tabs[from].kinds.map((kind) => [to, kind]));
      const seen = await Promise.all(wants.map(([to, kind]) => gets(tabs[to], kind, 1000 * Number(process.env.WAIT_S ?? 6))));
      if (seen.every(Boolean)) continue;
      [isBroken, outcome] = [true, `after "${step}" no ${wants.filter((_, n) => !seen[n]).map(([to, kind]) => `${kind} at ${to}`).join(", ")}`];
      for (const tab of Object.values(tabs)) {
        log(tab.name, await describe(tab), await tab.page.evaluate(() => call.route?.edge), JSON.stringify([...tab.all("error"), ...tab.all("ended")].map((it) => it.message ?? it.reason)));
        if (process.env.DETAIL) for (const _ of [0, 1]) log(await detail(tab)), await sleep(1000);
        if (process.env.METRICS && tab.name === "a") for (const ip of fleet.hosts.values()) log(ip, (await (await fetch(`http://${ip}:9400/metrics`)).text()).split("\n").filter((it) => /ice|webrtc|consent/.test(it) && !/^#| 0$/.test(it)).join(" | "));
        if (process.env.SDP) log(await tab.page.evaluate(() => (peer.localDescription.type + "\n" + peer.localDescription.sdp).split("\n").filter((it) => /^(offer|answer|m=|a=(setup|ice-ufrag|extmap|ssrc.*cname|send|recv|inac))/.test(it)).join("\n")));
      }
      const back = await Promise.all(wants.map(([to, kind]) => gets(tabs[to], kind, 1000 * Number(process.env.WATCH_S ?? 35))));
      outcome += `; ${back.every(Boolean) ? "back" : "still none"} after ${Math.round((Date.now() - began) / 1000)} s`;
      break;
    }
    said.push(`${story}: ${outcome}`), log(said.at(-1));
    await Promise.all(Object.values(tabs).map((it) => it.page.close()));
  }
  return [isBroken, said.filter((it) => !it.endsWith("held")).length + " of " + said.length + " calls lost media"];
});
