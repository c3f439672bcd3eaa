// Bundles page.ts, runs it in headless Chromium and prints its result. The argument is its Settings as JSON.
import { build, type InlineConfig, preview } from "vite";
import { launchBrowser } from "./browser.ts";
import type { Settings } from "./page.ts";

const TIMEOUT_MILLIS = 90_000;

const settings: Settings = JSON.parse(process.argv[2] ?? "");
const config: InlineConfig = {
  root: import.meta.dirname,
  logLevel: "error",
  worker: { format: "es" },
  build: { outDir: "../../../target/web-sdk", emptyOutDir: true, minify: false },
  preview: { host: "127.0.0.1", port: 0, proxy: { "/upload": settings.backendUrl } },
};
await build(config);
const server = await preview(config);
const browser = await launchBrowser();
setTimeout(() => browser.close(), TIMEOUT_MILLIS).unref();
try {
  const page = await browser.newPage();
  page.on("console", (message) => console.error(message.text()));
  await page.goto(server.resolvedUrls?.local[0] ?? "");
  console.log(JSON.stringify(await page.evaluate((argument) => confirmEdit(argument), settings)));
} finally {
  await browser.close();
  await server.close();
}
