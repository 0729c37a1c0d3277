// What real relays let the socket of a void token do. No browser is needed.

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import WebSocket from "ws";
import { Lab, until } from "./lab.mjs";

/** What comes before the 32 bytes of an Ed25519 key in PKCS #8. */
const PKCS8 = Buffer.from("302e020100300506032b657004220420", "hex");

/** The same `credential` for the user `sub`, signed with the key in that `file`. */
function signed(credential, sub, file) {
  const key = createPrivateKey({ key: Buffer.concat([PKCS8, Buffer.from(readFileSync(file, "utf8"), "base64url")]), format: "der", type: "pkcs8" });
  const [head, body] = credential.token.split(".");
  const text = `${head}.${Buffer.from(JSON.stringify({ ...JSON.parse(Buffer.from(body, "base64url")), sub })).toString("base64url")}`;
  return { ...credential, token: `${text}.${sign(null, Buffer.from(text), key).toString("base64url")}` };
}

class Socket {
  answers = [];

  /** Opens one at the credential's edge of that `rank`. */
  static async open(t, { edges, token }, rank, query = "") {
    const [it, socket] = [new Socket(), new WebSocket(`${edges[rank].web}?${query}`)];
    socket.on("message", (text) => it.answers.push(JSON.parse(text))).on("close", (code) => (it.code = code));
    t.after(() => socket.terminate());
    await once(socket, "open");
    socket.send(token);
    return Object.assign(it, { socket });
  }

  /** Repeats a request until it has an answer that `fits`, or the socket is closed. */
  async ask(request, fits) {
    this.answers.length = 0;
    await until("an answer", () => this.code || this.answers.some(fits) || this.socket.send(JSON.stringify(request)));
    return this.answers.find(fits);
  }

  status() {
    return this.ask({ type: "status", stand_by: false }, (it) => it.type === "status");
  }

  /** Puts a summary as the record `number` of its log, and gives what became of it. */
  async summarize(number) {
    const [body, state] = [Buffer.alloc(8, number).toString("base64"), 100 + number];
    const isAnswer = (it) => it.stamp === number * 0x01010101 || it.barred === state;
    const answer = await this.ask({ type: "put", attempt: 0, state, number, body, is_summary: true }, isAnswer);
    return answer?.barred ? "barred" : answer && "taken";
  }
}

test("a void token's page finishes only a log of its own", async (t) => {
  const lab = await Lab.start(t, { sites: ["london", "paris"] });
  const [issuer, next] = [`${lab.dir}/hosts/issuer.key`, `${lab.dir}/next.key`];
  const newCall = async () => (await lab.call("london", "paris"))[0];
  const [own, handedOver, kept, renewed] = [await newCall(), await newCall(), await newCall(), await newCall()];

  await t.test("if its user is denied", async (t) => {
    const [alone, eve] = await Promise.all([own, handedOver].map((it) => Socket.open(t, signed(it, "eve", issuer), 1)));
    const carol = await Socket.open(t, signed(handedOver, "carol", issuer), 0);
    assert.deepEqual([await alone.summarize(1), await eve.summarize(1), await carol.summarize(2)], ["taken", "taken", "taken"]);
    await lab.operate("deny", "--wait", "--user", "eve");
    assert.deepEqual([await alone.summarize(2), await eve.summarize(3)], ["taken", "barred"]);

    const beside = await Socket.open(t, signed(handedOver, "eve", issuer), 0);
    await until("her socket to be closed", () => beside.code);
    assert.deepEqual([beside.answers[0].refusal.reason, await carol.summarize(3)], ["denied", "taken"]);
  });

  await t.test("if its issuer is removed, and only with a relay's proof", async (t) => {
    const proofs = [];
    for (const credential of [kept, renewed]) {
      const first = await Socket.open(t, credential, 0);
      proofs.push((await first.status()).joined);
      assert.equal(await first.summarize(1), "taken");
      first.socket.terminate();
    }
    const [file, issuers] = [`${lab.dir}/directory.toml`, await lab.keygen(next)];
    writeFileSync(file, readFileSync(file, "utf8").replace(/^issuers = .*/m, issuers));
    await lab.operate("publish", "--wait");
    assert.equal(await (await Socket.open(t, signed(renewed, undefined, next), 0)).summarize(2), "taken");

    for (const query of ["", `member=${proofs[1]}`]) {
      const thief = await Socket.open(t, kept, 1, query);
      assert.deepEqual([await thief.summarize(2), thief.code], [undefined, 4001]);
    }
    const [back, old] = await Promise.all([kept, renewed].map((it, place) => Socket.open(t, it, 1, `member=${proofs[place]}`)));
    assert.deepEqual([(await back.status()).is_expired, await back.summarize(2), await old.summarize(3)], [true, "taken", "barred"]);
    const message = { type: "put", attempt: 0, state: 1, number: 3, body: "AAAA", is_summary: false };
    assert.equal((await back.ask(message, (it) => it.number === 3)).type, "unstored");
  });
});
