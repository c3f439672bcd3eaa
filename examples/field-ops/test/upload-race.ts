// In the checkpoint mode "requests", the SDK allocates a request ID after each upload. If a reconnect has just ended
// the sync iteration, that throws, and the SDK waits for its retry delay. See service/gateway/README.md#draining.
import type { PowerSyncBackendConnector, PowerSyncDatabase } from "@powersync/node";

/** More than the reads that the SDK makes between the end of an upload and the allocation. */
const READ_COUNT = 10;

export function isUploadRaceError(error: Error): boolean {
  return error.message.endsWith("No iteration is active");
}

/** Forces the race once, with a write transaction such as an application's own, behind which both steps are queued. */
export class UploadRace {
  readonly #database: PowerSyncDatabase;
  readonly #upload = Promise.withResolvers<void>();
  readonly #tokenFetch = Promise.withResolvers<void>();
  readonly #writeLock = Promise.withResolvers<void>();
  #hasUploaded = false;

  constructor(database: PowerSyncDatabase) {
    this.#database = database;
  }

  /** Resolves when the backend has acknowledged the next upload. The SDK learns of that at its next token fetch. */
  waitForUpload(): Promise<void> {
    return this.#upload.promise;
  }

  async fetchCredentials(connector: PowerSyncBackendConnector) {
    this.#tokenFetch.resolve();
    await this.#writeLock.promise;
    return connector.fetchCredentials();
  }

  async uploadData(connector: PowerSyncBackendConnector): Promise<void> {
    await connector.uploadData(this.#database);
    if (this.#hasUploaded) {
      return;
    }
    this.#hasUploaded = true;
    this.#upload.resolve();
    await this.#tokenFetch.promise;
    await new Promise<void>((finishUpload) =>
      this.#database.writeLock(async () => {
        this.#writeLock.resolve();
        await this.#waitForQueuedReads();
        finishUpload();
        await this.#waitForQueuedReads();
      }),
    );
  }

  /** The database has one reader, so the SDK's reads alternate with these. */
  async #waitForQueuedReads(): Promise<void> {
    for (let index = 0; index < READ_COUNT; index++) {
      await this.#database.get("SELECT 1");
    }
  }
}
