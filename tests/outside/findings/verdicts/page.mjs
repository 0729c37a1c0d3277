// Prints the dashboard's totals and inspector, as Chromium shows them at each address.
import { createRequire } from "node:module";
const puppeteer = createRequire(`${process.cwd()}/clients/js/`)("puppeteer-core");
const browser = await puppeteer.launch({ executablePath: "/usr/bin/chromium", args: ["--no-sandbox", "--disable-gpu", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"] });
const page = await browser.newPage();
page.on("pageerror", (error) => console.log("page error:", error.message));
for (const hash of process.argv.slice(2)) {
  await page.goto(`http://127.0.0.1:8080/${hash}`);
  await new Promise((done) => setTimeout(done, 4000));
  for (const part of ["#totals", "#inspector"]) console.log(await page.$eval(part, (it) => it.innerText.replace(/\s+/g, " ").slice(0, 260)));
}
await browser.close();
