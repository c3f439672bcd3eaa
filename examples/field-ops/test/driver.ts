// The tablet of the Java class SdkClient: reads one JSON command per line, and answers each with one JSON line.
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { LogLevels, type PowerSyncBackendConnector, type SyncOptions } from "@powersync/node";
import { createConnector, type Endpoints, openDatabase, waitForNextCheckpoint } from "../src/database.ts";
import { exitWithUsage } from "../src/usage.ts";
import { isUploadRaceError, UploadRace } from "./upload-race.ts";

type Command =
  | { name: "connect"; endpoints: Endpoints; options: SyncOptions }
  | { name: "execute" | "query"; sql: string; parameters: unknown[] }
  | { name: "setTokenFetchDelay"; delayMillis: number }
  | { name: "executeWithUploadRace"; sql: string; parameters: unknown[] }
  | { name: "disconnect" | "waitForCheckpoint" | "getWarnings" | "getUploadErrors" };

const warnings: string[] = [];
const database = openDatabase(process.argv[2] ?? exitWithUsage("node test/driver.ts SQLITE_FILE"), {
  log: ({ level, message, error }) => {
    const text = error === undefined ? message : `${message}: ${error}`;
    console.error(new Date().toISOString(), text);
    if (level >= LogLevels.warn || message.includes("Checksums didn't match")) {
      warnings.push(text);
    }
  },
});
let nextCheckpoint: Promise<void> = Promise.resolve();
let tokenFetchMillis = 0;
let uploadRace: UploadRace | undefined;

// The SDK logs a failed upload or checkpoint request only after its retry delay, and only at the level debug.
const uploadErrors: Error[] = [];
let skipsRetryDelay = false;
database.registerListener({
  statusChanged: ({ uploadError }) => {
    if (uploadError !== undefined && uploadError !== uploadErrors.at(-1)) {
      console.error(new Date().toISOString(), `Upload error: ${uploadError}`);
      uploadErrors.push(uploadError);
      skipsRetryDelay = isUploadRaceError(uploadError);
    }
  },
});

/**
 * Returns a retry delay that is 0 after the upload race, which no server can prevent, and `delayMillis` after any other
 * failure. The SDK converts it to a number for each delay, directly after it has reported the failure.
 */
function createRetryDelay(delayMillis: number | undefined): number {
  const convertToNumber = () => {
    const result = skipsRetryDelay ? 0 : delayMillis;
    skipsRetryDelay = false;
    return result;
  };
  return { valueOf: convertToNumber } as number;
}

function createTestConnector(endpoints: Endpoints): PowerSyncBackendConnector {
  const connector = createConnector(endpoints);
  return {
    fetchCredentials: () =>
      uploadRace?.fetchCredentials(connector) ?? setTimeout(tokenFetchMillis).then(() => connector.fetchCredentials()),
    uploadData: () => uploadRace?.uploadData(connector) ?? connector.uploadData(database),
  };
}

async function runCommand(command: Command): Promise<unknown> {
  switch (command.name) {
    case "connect":
      nextCheckpoint = waitForNextCheckpoint(database);
      return database.connect(createTestConnector(command.endpoints), {
        ...command.options,
        retryDelayMs: createRetryDelay(command.options.retryDelayMs),
      });
    case "setTokenFetchDelay":
      tokenFetchMillis = command.delayMillis;
      return undefined;
    case "disconnect":
      return database.disconnect();
    case "execute":
      await database.execute(command.sql, command.parameters);
      nextCheckpoint = waitForNextCheckpoint(database);
      return undefined;
    case "executeWithUploadRace":
      uploadRace = new UploadRace(database);
      await runCommand({ ...command, name: "execute" });
      return uploadRace.waitForUpload();
    case "query":
      return database.getAll(command.sql, command.parameters);
    case "waitForCheckpoint":
      return nextCheckpoint;
    case "getWarnings":
      return warnings;
    case "getUploadErrors":
      return uploadErrors.map((error) => error.message);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify((await runCommand(JSON.parse(line))) ?? null));
}
await database.close();
