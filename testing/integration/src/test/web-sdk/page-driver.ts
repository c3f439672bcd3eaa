// Controls one page. Each input line is a JSON array of a Playwright Page method's name and its arguments. Each output line
// is a JSON object with that call's result, and with the errors of the call and of the page's scripts.
import { createInterface } from "node:readline";
import { launchBrowser } from "./browser.ts";

const browser = await launchBrowser();
const page = await browser.newPage();
const errors: string[] = [];
page.on("pageerror", (error) => errors.push(String(error)));
for await (const line of createInterface({ input: process.stdin })) {
  const [method, ...parameters] = JSON.parse(line);
  let result: unknown;
  try {
    result = await Reflect.apply(Reflect.get(page, method), page, parameters);
  } catch (error) {
    errors.push(String(error));
  }
  const isValue = method === "evaluate" || typeof result !== "object";
  console.log(JSON.stringify({ errors: errors.splice(0), result: isValue ? result : null }));
}
await browser.close();
