// `fleet --turn` on a fleet that exists, with one new relay at each site, and then /v1/turn. The control has TURN from the start.
import { spawn } from "node:child_process";
import dgram from "node:dgram";
import fs from "node:fs";
import path from "node:path";

import { Fleet, PROGRAM, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";

async function minter(fleet) {
  const cwd = path.dirname(fleet.folder);
  fleet.run("keygen", "--kind", "shared", "minter.key");
  const child = spawn(PROGRAM, ["minter", "--token-file", "minter.key"], { cwd, stdio: "ignore" });
  process.on("exit", () => child.kill("SIGKILL"));
  await need("the minter", () => fetch("http://127.0.0.1:9402/readyz").then((it) => it.ok, () => false), 10000);
  const headers = { authorization: `Bearer ${fs.readFileSync(`${cwd}/minter.key`, "utf8").trim()}` };
  return async (to, body) => (await fetch(`http://127.0.0.1:9402/v1/${to}`, { method: "POST", headers, body: JSON.stringify(body) })).json();
}

async function answers(host, port) {
  if (!host.startsWith("127.")) throw new Error(host);
  const socket = dgram.createSocket("udp4");
  let has = false;
  socket.on("message", () => (has = true));
  const allocate = Buffer.concat([Buffer.from("0003006c2112a442", "hex"), crypto.getRandomValues(Buffer.alloc(12)), Buffer.from("001900041100000080220060", "hex"), Buffer.alloc(96, "a")]);
  for (let n = 0; n < 5 && !has; n++) socket.send(allocate, port, host), await sleep(200);
  socket.close();
  return has;
}

async function turn() {
  const edit = (fleet) => {
    ["london", "paris"].forEach((site, n) => {
      fs.appendFileSync(`${fleet.folder}/../hosts`, `127.9.0.${20 + n} ${site}\n`);
      fleet.hosts.set(`${site}/2`, `127.9.0.${20 + n}`);
    });
    log(fleet.run("fleet", "hosts", "--out", "fleet", "--turn"));
  };
  const fleet = await Fleet.start({ stores: 0, flags: isControl ? ["--turn"] : [], edit });
  const post = await minter(fleet), known = {};
  let dead = 0;
  for (let n = 0; n < 20; n++) {
    const text = JSON.stringify(await post("turn", { user: `u${n}`, site: "london" }));
    const urls = [...text.matchAll(/turn:([\d.]+):(\d+)/g)];
    if (!urls.length) throw new Error(text);
    if (!n) log(urls.map(([it]) => it));
    for (const [url, host, port] of urls) known[url] ??= await answers(host, +port);
    dead += !urls.some(([url]) => known[url]);
  }
  return [dead > 0, `${dead} of 20 answers name no relay that answers an Allocate: ${JSON.stringify(known)}`];
}

await main(turn);
