// A's device is offline for a minute, so its page is `lost`. Its app sends a message every 2 s until `ended`, and then joins again with the same storage, as does B.
// Messages sent in the last 5 s were dropped, and their numbers are given out and acknowledged again. The control sends nothing in those last seconds.
import { Fleet, Tab, chromium, device, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";
main(async () => {
  const fleet = await Fleet.start(), pair = fleet.mint(), [fronted, offline] = await device(pair[0]);
  const [a, b] = [await Tab.open(await chromium(), "A", fronted), await Tab.open(await chromium(), "B", pair[1])], numbers = new Map();
  a.isQuiet = b.isQuiet = true;
  await Promise.all([a.join(), b.join()]), await need("admission", () => a.last("admitted") && b.last("admitted"));
  const say = async () => { const body = `m${numbers.size + 1}`; await a.send(body).then((n) => numbers.set(body, n), () => {}); };
  await say(), await need("acked", () => a.acked);
  const [online, since] = [offline(), Date.now()];
  while (!a.last("ended") && Date.now() < since + 90_000) (isControl && Date.now() > since + 55_000) || (await say()), await sleep(2000);
  log("A ended:", a.last("ended")?.reason, "errors:", a.all("error").length), await until(() => b.last("ended"), 10_000);
  online(), await Promise.all([a.reload(), b.reload()]), await sleep(2000);
  for (let n = 0; n < 4; n++) await say();
  await need("the last message", () => b.bodies.includes(`m${numbers.size}`), 40_000), await sleep(3000);
  const lost = [...numbers].filter(([body, n]) => n <= a.acked && !b.bodies.includes(body));
  return [lost.length > 0, `send returned ${[...numbers.values()].slice(-9)}; acked ${a.acked}; B got ${b.bodies.length} of ${numbers.size}; covered by acked and never delivered: ${lost.map(([body, n]) => `${body} (number ${n})`)}`];
});
