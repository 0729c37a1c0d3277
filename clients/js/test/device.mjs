// Starts examples/calling, and uses its page as a person would.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { MESHLINE, until } from "./lab.mjs";

const RUN = fileURLToPath(new URL("../../../examples/calling/run.mjs", import.meta.url));

export async function startApp(context, lab, port = "0") {
  const flags = ["--dir", lab.dir, "--port", port, "--meshline", MESHLINE];
  const app = spawn(process.execPath, [RUN, ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => app.kill());
  context.app = app;
  const [line] = await once(createInterface(app.stdout), "line", { signal: AbortSignal.timeout(90_000) });
  return line.split(" ").at(-1);
}

/** One tab. */
export class Device {
  static async signIn(browser, url, user, place) {
    const page = await browser.program.newPage();
    // The app keeps its connection to itself.
    await page.evaluateOnNewDocument(() => {
      const construct = (Connection, all) => (globalThis.connection = new Connection(...all));
      globalThis.RTCPeerConnection = new Proxy(RTCPeerConnection, { construct });
      globalThis.EventSource = new Proxy(EventSource, { construct: (Source, all) => (globalThis.views = new Source(...all)) });
    });
    await page.goto(url);
    await page.locator("[name=user]").fill(user);
    await page.select("[name=at]", place);
    await Promise.all([page.waitForNavigation(), page.click("#sign-in button")]);
    const device = Object.assign(new Device(), { page });
    await device.shows("me", user);
    return device;
  }

  /** An element's text, if it can be seen. */
  text(id) {
    return this.page.$eval(`#${id}`, (it) => (it.checkVisibility() ? it.textContent : ""));
  }

  shows(id, text) {
    return until(`"${text}" in #${id}`, async () => (await this.text(id)) === text).catch(async (error) => {
      throw new Error(`${error.message}, on: ${await this.page.$eval("body", (it) => it.innerText)}`);
    });
  }

  async press(id) {
    await until(`the button #${id}`, () => this.text(id));
    await this.page.$eval(`#${id}`, (it) => it.click());
  }

  async ring(user) {
    await this.page.$eval("#to", (it, user) => (it.value = user), user);
    await this.press("ring");
  }

  /** Waits for 25 more packets of audio, or frames of video. */
  async receives(kind) {
    const count = () =>
      this.page.evaluate(async (kind) => {
        const streams = [...(await globalThis.connection.getStats()).values()].filter((it) => it.type === "inbound-rtp" && it.kind === kind);
        return streams.reduce((sum, it) => sum + ((kind === "audio" ? it.packetsReceived : it.framesDecoded) ?? 0), 0);
      }, kind);
    let least = Infinity;
    await until(kind, () => count().then((now) => now > (least = Math.min(least, now)) + 25));
  }

  async say(text) {
    await this.page.$eval("#text", (it, text) => (it.value = text), text);
    await this.press("send");
  }

  /** Waits until its chat has just these lines, each as its state and its text. */
  async hasChat(...lines) {
    const read = () => this.page.$$eval("#messages li", (items) => items.map((it) => `${it.className} ${it.textContent}`));
    await until("the chat", async () => `${await read()}` === `${lines}`).catch(async () => assert.deepEqual(await read(), lines));
  }

  seesVideo(isSeen) {
    return until("the picture to change", () => this.page.$eval("#far video", (it, isSeen) => it.checkVisibility() === isSeen, isSeen));
  }
}

export const all = (devices, action) => Promise.all(devices.map(action));
