// A fleet of 84367a9 is upgraded by the runbook: stores, relays, and then the app, which is a web page. It needs $EARLIER, and git for the earlier package.
// Usage, from the root of a checkout: node upgraded-pages.mjs CASE [--control]
// same-token, minted-again: A has three messages acknowledged before the upgrade, and hangs up. B opens the upgraded page. With --control it opens the earlier one.
// errors: an earlier page sends three messages on the upgraded fleet, before the other has joined. With --control the fleet is only restarted.
import { execFileSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { CASE, Fleet, Load, PACKAGE, PROGRAM, isControl, log, main, memory, need, sleep, until, use } from "./lib.mjs";

main(async () => {
  const NEW = PROGRAM;
  use(path.resolve(process.env.EARLIER));
  const fleet = await Fleet.start();
  const file = (name) => path.join(fleet.folder, "..", name);
  execFileSync("sh", ["-c", `git archive 84367a9 clients/js | tar -x -C ${file("")}`]);
  const [earlier, send] = [file("clients/js"), (page) => ["one", "two", "three"].forEach((body) => page.call.send(body))];
  fleet.run("mint", "--from", "london", "--to", "paris", "a", "b");
  const credentials = ["a", "b"].map((it) => JSON.parse(fs.readFileSync(file(it))));
  const upgrade = async (program) => {
    use(program);
    for (const name of [...fleet.stores, ...fleet.relays]) {
      await fleet.kill(name, "SIGTERM");
      fleet.start(name);
      await fleet.serving([name]);
      await sleep(fleet.stores.includes(name) ? 0 : 5000);
    }
  };
  if (CASE === "errors") {
    await upgrade(isControl ? PROGRAM : NEW);
    const a = await Load.join("a", credentials[0], memory(), true, earlier);
    send(a);
    await sleep(20_000);
    return [a.all("error").length > 0, `${a.all("error").length} errors in 20 s: ${a.last("error")?.message}`];
  }
  const a = await Load.join("a", credentials[0], memory(), false, earlier);
  send(a);
  await need("acknowledgements", () => a.acked === 3);
  a.call.hangUp();
  await need("A's end", () => a.last("ended"));
  await upgrade(NEW);

  if (CASE === "minted-again") {
    // As a backend would: the same claims, and the one that the package asks for. It leaves `since` out, as the runbook says.
    const [head, body] = credentials[1].token.split(".");
    const signed = `${head}.${Buffer.from(JSON.stringify({ ...JSON.parse(Buffer.from(body, "base64url")), pages: true })).toString("base64url")}`;
    const seed = Buffer.from(fs.readFileSync(file("fleet/issuer.key"), "utf8").trim(), "base64url");
    const key = crypto.createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
    credentials[1].token = `${signed}.${crypto.sign(null, Buffer.from(signed), key).toString("base64url")}`;
  }
  const b = await Load.join("b", credentials[1], memory(), false, isControl ? earlier : PACKAGE).catch((error) => error);
  if (b instanceof Error) return [true, `B got none of 3 acknowledged messages, since join throws: ${b.message}`];
  if (!(await until(() => b.last("ended"), 20_000))) b.call.hangUp();
  await until(() => b.last("ended"), 70_000);
  return [b.bodies.length < 3, `B got ${b.bodies.length} of 3 acknowledged messages and ${b.all("error").length} errors; isSettled is ${b.last("ended")?.isSettled}`];
});
