// Tokens expire after 10 s. Both pages hang up and are closed. A plain WebSocket with each token goes on asking a standby for its status, with `stand_by: true`
// (control: false, from the hang-up on). 330 s (WAIT_S) later all relays restart, and new tabs show the last vouchers. The CHANGELOG allows five minutes after the call.
import { Fleet, Tab, chromium, isControl, log, main, need, require, sleep } from "../../../rig/pages.mjs";
let stand_by = true;
function raw(c, edge, query = "") {
  const socket = new (require("ws"))(`${edge.web}/?${query}`), all = [];
  socket.on("error", () => {}).on("message", (it) => (it = JSON.parse(it)).type === "status" && all.push({ ...it, at: Date.now() }));
  socket.on("open", () => (socket.send(c.token), setInterval(() => socket.send(JSON.stringify({ type: "status", stand_by })), 1000)));
  return all;
}
main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0 }), chromium()]), [a, b] = [await Tab.open(browser, "A"), await Tab.open(browser, "B")], pair = fleet.mint("--valid-s", "10");
  await Promise.all([a.join(pair[0]), b.join(pair[1])]), await need("the call", () => a.last("admitted"));
  await need("the call", () => b.last("admitted"));
  const spies = [a, b].map((tab, n) => raw(pair[n], pair[n].edges.find((it) => it.name !== tab.last("admitted").edge)));
  await need("a status", () => spies.every((it) => it.at(-1)?.is_admitted)), await a.hangUp(), await need("the end", () => a.last("ended") && b.last("ended")), await a.page.close(), await b.page.close();
  const since = Date.now(); (stand_by = !isControl), await sleep(Number(process.env.WAIT_S ?? 330) * 1000);
  const last = spies.map((all) => all.findLast((it) => it.is_admitted));
  await Promise.all(fleet.relays.map((it) => fleet.kill(it))), fleet.relays.forEach((it) => fleet.start(it)), await fleet.serving(fleet.relays);
  // New tabs show the vouchers, and leave the mailbox, which has their goodbyes, alone.
  const tabs = await Promise.all(pair.map((it, n) => Tab.open(browser, "AB"[n] + "2", { ...it, edges: it.edges.map((edge) => ({ ...edge, web: `${edge.web}/?admitted=${last[n].admitted}` })) })));
  for (const it of tabs) await it.page.evaluate(() => { const { send } = WebSocket.prototype; WebSocket.prototype.send = function (it) { /"type":"(put|fetch|recall)"/.test(it) || send.call(this, it); }; }), await it.join();
  const hears = await Promise.all(tabs.map((it) => it.hears(12_000)));
  return [hears.includes(true), `last called admitted ${(last[0].at - since) / 1000} s after the hang-up; after the restart a new call is heard: ${hears}`];
});
