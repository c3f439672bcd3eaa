// A technician's tablet: prints its work orders whenever they change, and edits them on command.
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { createConnector, openDatabase, waitForNextCheckpoint } from "./database.ts";
import { exitWithUsage } from "./usage.ts";

const USAGE = "TOKEN=JWT node src/tablet.ts --file SQLITE_FILE --sync-url URL [--backend-url URL]";
const HELP = "Commands: add ID TITLE | status ID STATUS | note ID TEXT | assign ID TECHNICIAN | delete ID";
const STATEMENTS = new Map([
  ["add", "INSERT INTO work_orders (title, status, id) VALUES (?, 'open', ?)"],
  ["status", "UPDATE work_orders SET status = ? WHERE id = ?"],
  ["note", "UPDATE work_orders SET notes = ? WHERE id = ?"],
  ["assign", "UPDATE work_orders SET technician_id = ? WHERE id = ?"],
  ["delete", "DELETE FROM work_orders WHERE id = ?"],
]);

const { values: options } = parseArgs({
  options: {
    file: { type: "string" },
    "sync-url": { type: "string" },
    "backend-url": { type: "string", default: "http://127.0.0.1:8090" },
  },
});
const connector = createConnector({
  syncUrl: options["sync-url"] ?? exitWithUsage(USAGE),
  backendUrl: options["backend-url"],
  token: process.env.TOKEN ?? exitWithUsage(USAGE),
});
const database = openDatabase(options.file ?? exitWithUsage(USAGE));

async function runCommand(line: string): Promise<void> {
  const [command = "", id, ...words] = line.trim().split(/\s+/);
  const statement = STATEMENTS.get(command);
  if (statement === undefined || id === undefined || (words.length === 0) !== (command === "delete")) {
    throw new Error(HELP);
  }
  const result = await database.execute(`${statement} RETURNING id`, words.length === 0 ? [id] : [words.join(" "), id]);
  if (result.array.length === 0) {
    throw new Error(`This tablet has no work order with id=${id}.`);
  }
  const startMillis = performance.now();
  // Not awaited: an offline tablet keeps accepting edits.
  void waitForNextCheckpoint(database).then(() => {
    console.log(`Confirmed "${line}" after ${Math.round(performance.now() - startMillis)} ms.`);
  });
}

database.watch("SELECT * FROM work_orders ORDER BY id", [], { onResult: (result) => console.table(result.array) });
// By default the SDK waits 1 s between uploads and 5 s before it reconnects.
void database.connect(connector, { crudUploadThrottleMs: 0, retryDelayMs: 500 });
console.log(HELP);
for await (const line of createInterface({ input: process.stdin })) {
  await runCommand(line).catch((error: Error) => console.error(error.message));
}
await database.close();
