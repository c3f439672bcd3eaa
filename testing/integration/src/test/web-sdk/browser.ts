import { execFileSync } from "node:child_process";
import { type Browser, chromium } from "playwright-core";

/** Starts the installed Chromium, headless and limited to loopback. */
export function launchBrowser(): Promise<Browser> {
  return chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server", "--disable-quic"],
  });
}
