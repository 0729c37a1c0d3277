// What a room collects, in Chromium, with the minting service and a lab whose mailbox is a cell.
// In most, Ada's page is gone while Cy writes to her, has that acknowledged, and leaves.
//   next-user [lasting]  Dan then uses her tab, and is the first in a room of his own. With `lasting` the app's storage is
//                        `localStorage`, and he has a new tab. With --control he has another device.
//   new-tab              She opens the room in a new tab, is alone there, and hangs up. With --control it is her old tab.
//   full                 The app has filled `localStorage`, and her page is reloaded. With --control there is room.
//   phone                She has a phone whose app gives no `storage`, and is killed. With --control it gives one.
//   moved                She has gone on at a second device, which is offline for some seconds. Her first device is then given
//                        an empty list. Bob is in the room too. With --control the first is given no list.
//   late                 Her token has expired in a call with Bob, who writes as she reloads. Her first list is empty, and the true
//                        one comes 2 s later. With --control that is the first.
import { isControl, main, sleep } from "../apps/rig.mjs";
import { Phone, Tab, startWorld } from "./tabs.mjs";

const VALID_S = 30;

const bodies = (...tabs) => JSON.stringify(tabs.flatMap((tab) => tab.events("message").map((it) => it.body)));

/** Returns once Cy has written to Ada, who is `gone`, and has left. */
async function missLastWord(test, gone, options, prepare) {
  const world = await startWorld(test);
  const [ada, cy] = [await (options?.isPhone ? Phone : Tab).open(await world.newDevice(), "ada", "london", options), await Tab.open(await world.newDevice(), "cy", "paris")];
  await prepare?.(ada);
  const backend = await world.meet([ada, cy]);
  await gone(ada);
  // A message that is never acknowledged may be lost. Only a receiver who can keep nothing is a reason for that.
  const mayWait = options?.isPhone && !options.isLasting;
  await cy.tell("ada", "the door's code is 4711").catch((error) => mayWait || Promise.reject(error));
  await cy.hangUp();
  await backend.leave(cy);
  return { ...world, ada, cy, backend };
}

await main({
  async "next-user"(test) {
    const options = { isLasting: process.argv.includes("lasting") };
    const { ada, meet, newDevice } = await missLastWord(test, (it) => it.unload(), options);
    const sharesTab = !options.isLasting && !isControl;
    const dan = sharesTab ? ada : await Tab.open(isControl ? await newDevice() : ada.device, "dan", "london", options);
    if (sharesTab) await Object.assign(ada, { name: "dan" }).start();
    await meet([dan]);
    await sleep(5000);
    await dan.hangUp();
    const atDan = bodies(dan);
    await dan.unload();
    await Object.assign(ada, { name: "ada", record: [] }).start();
    await meet([ada, await Tab.open(await newDevice(), "bob", "paris")]);
    await sleep(5000);
    const { isSettled } = await ada.hangUp();
    return [atDan !== "[]", `Dan's page got ${atDan}. Ada came back, and got ${bodies(ada)}, with isSettled ${isSettled}`];
  },

  async "new-tab"(test) {
    const { ada, backend } = await missLastWord(test, (it) => (isControl ? it.unload() : it.close()));
    const next = isControl ? await ada.start().then(() => ada) : await Tab.open(ada.device, "ada", "london");
    await backend.tell(next);
    await sleep(10_000);
    const { isSettled } = await next.hangUp();
    return [isSettled && bodies(next) === "[]", `Ada got ${bodies(next)}, and her room ended with isSettled ${isSettled}`];
  },

  async full(test) {
    function fill() {
      for (let [size, key] = [1 << 20, 0]; size >= 1; ) {
        try {
          localStorage.setItem(`cache/${key++}`, "x".repeat(size));
        } catch {
          size >>= 1;
        }
      }
    }
    const { ada, backend } = await missLastWord(test, (it) => it.unload(), {}, (it) => isControl || it.page.evaluate(fill));
    await ada.start();
    await backend.tell(ada);
    await sleep(10_000);
    const { isSettled } = await ada.hangUp();
    const errors = ada.events("error").length + ada.events("room error").length;
    return [bodies(ada) === "[]", `Ada got ${bodies(ada)} and ${errors} errors, and her room ended with isSettled ${isSettled}`];
  },

  async phone(test) {
    const { ada, cy, backend } = await missLastWord(test, (it) => it.unload(), { isPhone: true, isLasting: isControl });
    await ada.start();
    await backend.tell(ada);
    await sleep(10_000);
    const { isSettled } = await ada.hangUp();
    const isAcked = cy.events("acked").length > 0;
    return [isAcked && bodies(ada) === "[]", `Cy had ${isAcked ? "" : "no "}\`acked\`. Ada got ${bodies(ada)}, and her room ended with isSettled ${isSettled}`];
  },

  async late(test) {
    const { meet, newDevice } = await startWorld(test);
    const [ada, bob] = [await Tab.open(await newDevice(), "ada", "london"), await Tab.open(await newDevice(), "bob", "paris")];
    const expiry = Date.now() + 1000 * VALID_S;
    const backend = await meet([ada, bob], { valid_s: VALID_S });
    await sleep(expiry + 5000 - Date.now());
    await ada.unload();
    await bob.tell("ada", "are you there?");
    await ada.start();
    if (!isControl) await ada.update([]).then(() => sleep(2000));
    await backend.tell(ada);
    const isHeard = await backend.allHear(30_000).then(() => true, () => false);
    const told = [...ada.events("room left"), ...ada.events("error")];
    return [!isHeard, `the two ${isHeard ? "hear" : "do not hear"} each other. Ada got ${bodies(ada)}, and was told ${JSON.stringify(told)}`];
  },

  async moved(test) {
    const { meet, newDevice } = await startWorld(test);
    const open = async (name, site) => Tab.open(await newDevice(), name, site);
    const [laptop, bob, cy] = [await open("ada", "london"), await open("bob", "paris"), await open("cy", "paris")];
    const backend = await meet([laptop, bob, cy]);
    await laptop.unload();
    const second = await open("ada", "london");
    backend.members = [second, bob, cy];
    await backend.tell(second);
    await backend.allHear();
    await laptop.start();
    // Its backend is out of reach too, and for a little longer.
    second.isUp = false;
    await second.page.setOfflineMode(true);
    await cy.tell("ada", "bye");
    await cy.hangUp();
    await backend.leave(cy);
    if (!isControl) await laptop.update([]);
    await sleep(4000);
    await second.page.setOfflineMode(false);
    await sleep(5000);
    second.isUp = true;
    await backend.tell(second);
    await sleep(3000);
    const [ending] = second.events("room ending");
    const isHeard = await bob.hears(["ada"], 15_000).then(() => true, () => false);
    const words = `the second device ${ending ? `is out of the room as \`${ending.reason}\`` : "is in the room"}, and Bob ${isHeard ? "hears" : "does not hear"} Ada`;
    return [Boolean(ending) || !isHeard, `${words}. It got ${bodies(second)}, and the laptop ${bodies(laptop)}`];
  },
});
