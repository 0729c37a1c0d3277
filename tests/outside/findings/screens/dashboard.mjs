// The dashboard of a real fleet, in Chromium.
//   hung          Its server is paused, and Paris goes dark.                         --control: the server runs
//   no-such-relay `london/99` is sought, which does not exist.                       --control: `nowhere/99`
//   site-calls    London is sought, while it carries the only call.                  --control: the call is sought
//   user-list     A user's calls are shown, and she then makes another.              --control: the page is reloaded
import dgram from "node:dgram";
import { rig, start } from "../pages/room.mjs";
const { CASE, Fleet, PROGRAM, chromium, isControl, main, need, sleep, until } = rig;

await main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0, flags: ["--open-admin"] }), chromium()]);
  const cwd = `${fleet.folder}/..`;
  const server = start(PROGRAM, ["dashboard"], { cwd });
  await sleep(1000);
  const page = await browser.newPage();
  await page.goto("http://127.0.0.1:8080/");
  const text = (part) => page.$eval(part, (it) => it.innerText.replace(/\s+/g, " ").slice(0, 200));
  const isWell = () => page.$eval("body", (it) => /All is well/.test(it.innerText));
  const count = (selector) => page.$$eval(selector, (all) => all.length);
  const search = async (query) => (await page.type("#search input", `${query}\n`), await sleep(4000), text("#inspector"));
  const udp = dgram.createSocket("udp4");
  setInterval(() => [5000, 6000].forEach((port) => udp.send(Buffer.alloc(60), port, "127.0.0.1")), 20);
  /** Returns what hangs up. */
  const call = async (name) => {
    fleet.run("mint", "--from", "london", "--to", "paris", "--call", name, "--users", "ada", "bob", "a.json", "b.json");
    const connect = (file, port) => start(PROGRAM, ["connect", file, "--audio-in", port, "--audio-out", port + 2], { cwd, stdio: ["pipe", "pipe", "ignore"] });
    const [a] = [connect("a.json", 5000), connect("b.json", 6000)];
    let events = "";
    a.stdout.on("data", (line) => (events += line));
    await need("the call", () => events.includes("admitted"));
    await sleep(2000);
    return () => (a.stdin.write('{"hangup":true}\n'), sleep(4000));
  };
  await need("the dashboard", isWell);

  const cases = {
    async hung() {
      if (!isControl) server.kill("SIGSTOP");
      await Promise.all(["paris/0", "paris/1"].map((it) => fleet.kill(it)));
      const before = await text("#totals");
      const isNoticed = await until(async () => /Out of date|2\/4/.test(await text("#totals")), 30_000);
      return [!isNoticed, `the page said "${before}", and then "${await text("#totals")}"`];
    },
    async "no-such-relay"() {
      const shown = await search(isControl ? "nowhere/99" : "london/99");
      return [/relays ready/.test(shown), `the search shows "${shown}"`];
    },
    async "site-calls"() {
      await call("my-call");
      const shown = await search(isControl ? "my-call" : "london");
      return [!/Audio call/.test(shown) && !(await count("#inspector a[href^='#call']")), `the search shows "${shown}"`];
    },
    async "user-list"() {
      const rows = () => count("#inspector a[href^='#call']");
      await (await call("first"))();
      await search("ada");
      await need("her first call", async () => (await rows()) === 1);
      await (await call("second"))();
      if (isControl) await page.reload();
      return [!(await until(async () => (await rows()) === 2, 15_000)), `the list has ${await rows()} of her 2 calls`];
    },
  };
  return cases[CASE]();
});
