#!/usr/bin/env node
// Starts the demo's fleet, the minting service and the backend. They all end with this program.

import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { createBackend } from "./backend.mjs";

const USAGE = `Usage: run.mjs [--port 8000] [--dir LAB] [--meshline PROGRAM]
  --port      where the app is served; 0 takes any that is free
  --dir       the folder of a running lab, to use in place of the demo's fleet
  --meshline  the program, if it is not target/release/meshline`;

const folder = mkdtempSync(`${tmpdir()}/meshline-calling-`);
/** @type {Set<import("node:child_process").ChildProcess>} */
const running = new Set();
let isStopping = false;

/** @param {string} [problem] */
async function stop(problem) {
  if (isStopping) return;
  isStopping = true;
  if (problem) console.error(problem);
  await Promise.all([...running].map((child) => (child.kill(), once(child, "exit"))));
  rmSync(folder, { recursive: true, force: true });
  process.exit(problem ? 1 : 0);
}

/** Starts a program, and returns the lines that it prints. @param {string} program @param {string[]} words */
function start(program, ...words) {
  const child = spawn(program, words, { stdio: ["ignore", "pipe", "inherit"] });
  child.on("spawn", () => running.add(child));
  child.on("error", () => stop(`Cannot run ${program}. Run \`cargo build --release\`, or give --meshline.`));
  child.on("exit", () => (running.delete(child), stop(`meshline ${words[0]} has ended.`)));
  return createInterface(child.stdout);
}

async function main() {
  const built = fileURLToPath(new URL("../../target/release/meshline", import.meta.url));
  const { port, dir, meshline, help } = parseArgs({
    options: {
      port: { type: "string", default: "8000" },
      dir: { type: "string" },
      meshline: { type: "string", default: built },
      help: { type: "boolean", short: "h" },
    },
  }).values;
  if (help) return console.log(USAGE), stop();

  const lab = dir ?? `${folder}/demo`;
  const isUp = () => existsSync(`${lab}/cluster.json`);
  if (dir === undefined) {
    console.log("Starting the demo's fleet.");
    start(meshline, "demo", "--dir", lab);
    while (!isUp()) await sleep(100);
  } else if (!isUp()) throw new Error(`No lab is up in ${dir}.`);

  const [token, tokenFile] = [randomBytes(32).toString("base64url"), `${folder}/minter.key`];
  writeFileSync(tokenFile, token);
  const fleet = ["--directory", `${lab}/directory.toml`, "--keys", `${lab}/hosts`];
  const [line] = await once(start(meshline, "minter", ...fleet, "--token-file", tokenFile, "--listen", "127.0.0.1:0"), "line");
  const url = line.split(" ").at(-1);
  while (!(await fetch(`${url}/readyz`)).ok) await sleep(100);

  const server = createBackend({ url, token }).listen(Number(port), "127.0.0.1");
  await once(server, "listening").catch((error) => Promise.reject(new Error(`${error.message}. Give another --port.`)));
  const address = /** @type {import("node:net").AddressInfo} */ (server.address());
  console.log(`The app is at http://127.0.0.1:${address.port}
Open it in two windows of Chrome or Chromium, as Ada in London and Bob in New York. Have Ada call Bob.

Kill the call's edge at ${JSON.parse(readFileSync(`${lab}/cluster.json`, "utf8")).dashboard}
Find it afterwards with: ${meshline} trace --dir ${lab} --user Bob
Ctrl-C stops everything.`);
}

for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => stop());
main().catch((error) => stop(error.message));
