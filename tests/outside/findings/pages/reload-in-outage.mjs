// Ada's tab is closed. While the mailbox is down she joins in a new tab, sends a message, and reloads that tab. The call goes on.
// Then the mailbox returns. No other tab has joined. In the control the mailbox is not down.
//   cell   its stores are paused
//   file   the default fleet: the one relay that has the file is killed, and started again
import { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep, until } from "../../../rig/pages.mjs";

main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: CASE === "file" ? 0 : 3 }), chromium()]);
  const [a, b] = fleet.mint();
  const [first, bob] = [await (await Tab.open(browser, "first", a)).join(), await (await Tab.open(browser, "bob", b)).join()];
  await first.send("hello");
  await need("the call", async () => first.acked === 1 && (await bob.hears()));
  await first.page.close();
  const isKilled = CASE === "file" && !isControl;
  if (!isControl) fleet.stores.forEach((it) => fleet.signal(it, "SIGSTOP"));
  if (isKilled) await fleet.kill("london/0");
  const ada = await (await Tab.open(browser, "ada", a)).join();
  await need("audio in the new tab", () => ada.hears());
  await ada.send("I am back");
  await sleep(1000);
  await ada.reload();
  await need("audio after the reload", () => ada.hears());
  log("the reloaded tab hears Bob; the mailbox returns");
  fleet.stores.forEach((it) => fleet.signal(it, "SIGCONT"));
  if (isKilled) fleet.start("london/0");
  await until(() => ada.last("ended"), 20_000);
  const [end, hears] = [ada.last("ended"), await ada.hears(3000)];
  return [Boolean(end) || !hears, `Ada's only tab ${end ? `ended as ${end.reason}, with ${end.unacknowledged} unacknowledged` : "goes on"}, and ${hears ? "hears" : "does not hear"} Bob, who got ${JSON.stringify(bob.bodies)}`];
});
