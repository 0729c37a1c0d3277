// clients/js in Chromium. --file: a mailbox of one file.
//   both-superseded  A's laptop says something offline, A goes on from a phone, and the laptop ends as `superseded`.
//                    It is then reloaded.                                                  --control: it said nothing offline
//   old-hang-up      The same, but the offline laptop is hung up. Later it joins again, "to take the call back".  --control: no hang-up
//   expired-tab      A rings beyond its token's expiry, with localStorage and one waiting message, and opens a second tab.
//                    B answers with a renewed token.                                       --control: no message waits
//   refused-tab      Both pages are away for 35 s, and another call fills the link. B returns, A opens a new tab, and 8 s later that call ends.
//                                                                                          --control: the page is loaded in the old tab
//   wrong-ending     A hangs up, both settle, and A opens the call in a new tab.          --control: in the old tab
import { spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { CASE, Fleet, PROGRAM, Tab, chromium, delayed, device, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";

const stores = process.argv.includes("--file") ? 0 : 3;
const fate = (tab) => tab.last("ended")?.reason ?? "goes on";

/** A's call moves from a laptop that is offline to a phone. The laptop returns, ends, and is reloaded. */
async function takeBack(whileOffline) {
  const fleet = await Fleet.start({ stores });
  const [[credential, theirs], browser] = [fleet.mint(), await chromium()];
  const [mine, goOffline] = await device(await delayed(credential, 20));
  const [laptop, phone, b] = [await Tab.open(browser, "laptop", mine), await Tab.open(browser, "phone", credential), await Tab.open(browser, "B", theirs)];
  await Promise.all([laptop.join(), b.join()]);
  await laptop.send("hello");
  await need("audio", async () => laptop.acked === 1 && (await laptop.hears()) && b.hears());
  const heal = goOffline();
  await sleep(4000);
  if (!isControl) await whileOffline(laptop);
  await phone.join();
  await phone.send("from the phone");
  await need("the phone", async () => phone.acked === 1 && (await phone.hears()) && b.hears());
  heal();
  await need("the laptop's end", () => fate(laptop) === "superseded");
  await sleep(3000);
  await need("the call to go on", async () => !phone.last("ended") && !b.last("ended") && phone.hears(), 1000);
  laptop.events = [];
  await laptop.reload();
  await sleep(10_000);
  const hears = await b.hears(5000);
  return [!hears, `after the laptop joined again: laptop ${fate(laptop)}, phone ${fate(phone)}, B ${fate(b)}; B hears ${hears ? "A" : "nothing"}`];
}

async function renew(fleet, credential) {
  fleet.run("keygen", "--kind", "shared", "minter.key");
  const cwd = path.dirname(fleet.folder);
  const minter = spawn(PROGRAM, ["minter", "--token-file", "minter.key"], { cwd, stdio: "ignore" });
  try {
    await need("the minter", () => fetch("http://127.0.0.1:9402/readyz").then(({ ok }) => ok, () => false));
    const headers = { authorization: `Bearer ${fs.readFileSync(`${cwd}/minter.key`, "utf8").trim()}` };
    const answer = await fetch("http://127.0.0.1:9402/v1/renewals", { method: "POST", headers, body: JSON.stringify({ credential }) });
    return (await answer.json()).credential;
  } finally {
    minter.kill("SIGKILL");
  }
}

async function expiredTab() {
  const [fleet, browser] = [await Fleet.start({ stores: 0 }), await chromium()];
  const [first, second, b] = [await Tab.open(browser, "tab 1", null, "localStorage"), await Tab.open(browser, "tab 2", null, "localStorage"), await Tab.open(browser, "B")];
  const [mine, theirs] = fleet.mint("--valid-s", "8");
  await first.join(mine, isControl ? undefined : "ring");
  const renewed = await renew(fleet, theirs);
  await sleep(11_000);
  await need("the first tab to ring on", () => !first.last("ended") && !first.last("refused"), 0);
  await second.join(mine);
  await need("the second tab's end", () => second.last("ended"));
  await b.join(renewed);
  await until(() => b.last("admitted"), 10_000);
  const hears = await b.hears(5000);
  return [!hears, `tab 1 ${fate(first)}, tab 2 ${fate(second)} (${second.last("refused")?.reason}); B hears ${hears ? "A" : "nothing"}, and got [${b.bodies}]`];
}

async function refusedTab() {
  const [fleet, browser] = [await Fleet.start({ stores, flags: ["--link-mbps", "4"] }), await chromium()];
  const credentials = [...fleet.mint("--video"), ...fleet.mint("--video")];
  const tabs = [];
  for (const [n, name] of [..."ABCD"].entries()) tabs.push(await Tab.open(browser, name, credentials[n]));
  const [a, b, c, d] = tabs;
  await Promise.all([a.join(), b.join()]);
  await need("audio", async () => b.last("admitted") && (await a.hears()) && b.hears());
  await Promise.all([a.page.reload(), b.page.reload()]);
  await sleep(35_000);
  await Promise.all([c.join(), d.join()]);
  await need("the other call", () => c.last("admitted"), 8000);
  await b.join();
  const again = await (isControl ? a : await Tab.open(browser, "A's new tab", credentials[0])).join();
  await sleep(8000);
  await c.hangUp();
  const hears = !b.last("ended") && (await b.hears(45_000));
  const told = (tab) => `${fate(tab)} ${tab.last("refused")?.reason ?? ""}`;
  return [Boolean(b.last("refused")), `A: ${told(again)}; B, which was admitted and kept its storage: ${told(b)}; B hears ${hears ? "A" : "nothing"}`];
}

async function wrongEnding() {
  const [fleet, browser] = [await Fleet.start({ stores }), await chromium()];
  const [mine, theirs] = fleet.mint();
  const [a, b] = [await Tab.open(browser, "A", mine), await Tab.open(browser, "B", theirs)];
  await Promise.all([a.join(), b.join()]);
  await need("audio", () => b.last("admitted") && a.hears());
  await a.hangUp();
  await need("both to settle", () => a.last("ended")?.isSettled && b.last("ended")?.isSettled);
  const { page } = isControl ? a : await Tab.open(browser, "A's new tab");
  await page.reload();
  const told = await page.evaluate(async (credential) => {
    const { join } = await import("/src/index.js");
    const call = join(credential, new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
    return Promise.all(["ending", "ended"].map((name) => new Promise((resolve) => call.on(name, ({ reason }) => resolve(reason)))));
  }, mine);
  return [told.includes("peer-hung-up"), `only A hung up; its later load got \`ending\` as ${told[0]}, and \`ended\` as ${told[1]}`];
}

const cases = {
  "wrong-ending": wrongEnding,
  "refused-tab": refusedTab,
  "both-superseded": () => takeBack((laptop) => laptop.send("are you there?")),
  "old-hang-up": () => takeBack((laptop) => laptop.hangUp()),
  "expired-tab": expiredTab,
};
main(() => cases[CASE]());
