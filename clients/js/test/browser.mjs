// Real browsers, with a page for each party.

import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import puppeteer from "puppeteer-core";
import { until } from "./lab.mjs";
import { Nat } from "./nat.mjs";

const path = (program) => execFileSync("sh", ["-c", `command -v ${program}`], { encoding: "utf8" }).trim();

const OPTIONS = {
  chromium: () => ({
    executablePath: path("chromium"),
    args: [
      ...[
        "--disable-gpu",
        "--no-proxy-server",
        "--disable-quic",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
      ],
      ...["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"],
      ...["--autoplay-policy=no-user-gesture-required", ...(process.getuid() === 0 ? ["--no-sandbox"] : [])],
    ],
  }),
  firefox: () => ({
    browser: "firefox",
    executablePath: path("firefox-esr"),
    extraPrefsFirefox: {
      "media.navigator.streams.fake": true,
      "media.navigator.permission.disabled": true,
      // The lab gives parties loopback addresses, and Firefox sees its own in the answers to its checks.
      "media.peerconnection.ice.loopback": true,
      "media.autoplay.default": 0,
      "network.dns.disabled": true,
      "network.proxy.type": 0,
    },
  }),
};

export class Browser {
  /** It ends with `test`. The `launch` options are puppeteer's. */
  static async start(test, name = "chromium", { args = [], ...launch } = {}) {
    const server = createServer(async ({ url, headers }, response) => {
      if (url === "/src/age-worker.js" && headers.referer?.endsWith("?no-worker")) return response.writeHead(404).end();
      response.setHeader("content-type", url.startsWith("/src/") ? "text/javascript" : "text/html");
      response.end(await readFile(new URL(url.startsWith("/src/") ? `..${url}` : "page.html", import.meta.url)));
    });
    await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve).unref());
    const options = { args: [], ...OPTIONS[name](), ...launch, acceptInsecureCerts: true, timeout: 90_000 };
    const program = await puppeteer.launch({ ...options, args: [...options.args, ...args] });
    test.after(() => program.close());
    return Object.assign(new Browser(), { program, url: `http://127.0.0.1:${server.address().port}/` });
  }

  async open() {
    const page = await this.program.newPage();
    await page.goto(this.url);
    // Chromium gives up a script's download when an interface comes up, as a phone's does.
    if (!(await page.evaluate('"meshline" in globalThis'))) await page.reload();
    return page;
  }

  /** A party that has yet to join. */
  async party(credential) {
    const nat = new Nat();
    return Object.assign(new Party(), { nat, page: await this.open(), credential: await nat.front(credential) });
  }

  /** Parties that have joined, and hear each other. B's page is in the `other` browser. */
  async connect([a, b], other = this) {
    const parties = [await this.party(a), await other.party(b)];
    await Promise.all(parties.map((party) => party.join()));
    await Promise.all(parties.map((party) => party.event("admitted").then(() => party.hears())));
    return parties;
  }
}

class Party {
  join(options) {
    return this.page.evaluate((...all) => join(...all), this.credential, options);
  }

  async reload() {
    await this.page.reload();
    await this.join();
  }

  events(name) {
    return this.page.evaluate((name) => record.filter((event) => !name || event.name === name), name);
  }

  /** Waits for the first event of this name. */
  event(name) {
    return until(`\`${name}\` at ${this.credential.party}`, async () => (await this.events(name))[0]);
  }

  edge() {
    return this.page.evaluate(() => call.route?.edge);
  }

  standby() {
    return this.page.evaluate(() => call.route?.standby);
  }

  /** Waits for 25 more packets. */
  async hears(kind = "audio") {
    const received = () => this.page.evaluate((kind) => received(kind), kind);
    // The count starts again when the other page is reloaded.
    let least = Infinity;
    await until(`${kind} at ${this.credential.party}`, () =>
      received().then((now) => now > (least = Math.min(least, now)) + 25),
    );
  }

  /** Waits until more has been decoded: ten frames, or a fifth of a second of sound. */
  async plays(kind) {
    const played = () => this.page.evaluate((kind) => played(kind), kind);
    const goal = (await played()) + (kind === "audio" ? 9600 : 10);
    await until(`${kind} to be played at ${this.credential.party}`, async () => (await played()) > goal);
  }

  /** Waits until it has another edge, and hears the other party there. */
  async leaves(edge) {
    await until(`a move from ${edge}`, async () => ![edge, undefined].includes(await this.edge()));
    await this.hears();
  }
}
