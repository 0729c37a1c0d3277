// The dashboard of a lab of three sites.
//   idle-loss     Links that no call uses lose 10%.                                         --control: 40%
//   double-click  "Call" is clicked twice.                                                  --control: once
//   second-kill   The browser's call loses its edge, and then its new edge.                 --control: only the first
import { CASE, PACKAGE, PROGRAM, chromium, isControl, main, need, sleep } from "../../../rig/pages.mjs";

process.env.MESHLINE = PROGRAM;
const { Lab } = await import(`${PACKAGE}/test/lab.mjs`);

async function idleLoss(url) {
  const headers = { "x-meshline-dashboard": "1" };
  const ask = (path, body) => fetch(new URL(`api/${path}`, url), { headers, method: body ? "POST" : "GET", body }).then((it) => it.json());
  const links = async () => (await ask("links")).links ?? [];
  await need("the links", async () => (await sleep(500), (await links()).filter((it) => it.link_status === "up").length === 3));
  await sleep(20_000);
  for (const { ends } of await links()) await ask("lab/fault", `kind = "degrade", target = ${JSON.stringify(ends)}, loss_percent = ${isControl ? 40 : 10}, for_s = 20`);
  await sleep(3000);
  const looks = [];
  for (let second = 0; second < 12; second++, await sleep(1000)) looks.push(...(await links()));
  const well = looks.filter((it) => it.link_status === "up" && it.loss <= 0.02).length;
  return [well > 3, `from 3 s after the loss began, ${well} of ${looks.length} looks at a link showed it as healthy`];
}

async function dial(url, count) {
  const page = await (await chromium()).newPage();
  await page.goto(url);
  await page.waitForSelector("#phone [name=dial]", { visible: true });
  await page.select("#phone [name=from]", "london");
  await page.select("#phone [name=to]", "new-york");
  await page.click("#phone [name=dial]", { count, delay: 50 });
  return page;
}

async function doubleClick(url) {
  const page = await dial(url, isControl ? 1 : 2);
  await sleep(5000);
  const words = await page.$eval("#phone [name=progress]", (it) => it.value);
  return [/has ended/.test(words), `the telephone says "${words}"`];
}

async function secondKill(url, lab) {
  const page = await dial(url, 1);
  const text = (part) => page.$eval(part, (it) => it.innerText).catch(() => "");
  await need("the call", () => text("#phone .edge b"));
  for (let kills = isControl ? 1 : 2; kills > 0; kills--) {
    await sleep(6000);
    const edge = await text("#phone .edge b");
    await lab.fault("crash", edge, 60);
    await need("another edge", async () => (await text("#phone .edge b")) !== edge);
  }
  await sleep(5000);
  await need("the audio", async () => /longest gap/.test(await text("#phone .felt")));
  const [edge, story] = [await text("#phone .edge b"), await text("#phone .felt")];
  return [!story.includes(edge), `the call is now at ${edge}, and the story is "${story}"`];
}

await main(async () => {
  const endings = [];
  try {
    const lab = await Lab.start({ after: (it) => endings.push(it) });
    return await { "idle-loss": idleLoss, "double-click": doubleClick, "second-kill": secondKill }[CASE](lab.cluster.dashboard, lab);
  } finally {
    for (const end of endings) await end();
  }
});
