import { basename, dirname } from "node:path";
import {
  column,
  type PowerSyncBackendConnector,
  PowerSyncDatabase,
  type PowerSyncLogger,
  Schema,
  Table,
} from "@powersync/node";

const schema = new Schema({
  work_orders: new Table({ title: column.text, status: column.text, notes: column.text, technician_id: column.text }),
  sites: new Table({ name: column.text, crew_id: column.text }),
  parts: new Table({ name: column.text, stock_count: column.integer }),
});

export interface Endpoints {
  syncUrl: string;
  backendUrl: string;
  token: string;
}

/** Opens the tablet's offline copy in the SQLite file `path`. */
export function openDatabase(path: string, logger?: PowerSyncLogger): PowerSyncDatabase {
  const database = { dbFilename: basename(path), dbLocation: dirname(path), readWorkerCount: 1 };
  return new PowerSyncDatabase({ schema, database, logger });
}

/** Returns a connector that downloads from `syncUrl` and uploads to `backendUrl`. */
export function createConnector({ syncUrl, backendUrl, token }: Endpoints): PowerSyncBackendConnector {
  return {
    fetchCredentials: async () => ({ endpoint: syncUrl, token }),
    uploadData: async (database) => {
      const transaction = await database.getNextCrudTransaction();
      if (transaction === null) {
        return;
      }
      const response = await fetch(`${backendUrl}/upload`, {
        method: "POST",
        headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
        body: JSON.stringify(
          transaction.crud.map(({ table, op, id, opData }) => ({ table, op, id, columns: opData ?? {} })),
        ),
      });
      if (!response.ok) {
        throw new Error(`The upload failed with status=${response.status}: ${await response.text()}`);
      }
      const { rejected } = (await response.json()) as { rejected: unknown[] };
      for (const edit of rejected) {
        console.warn(`The backend rejected ${JSON.stringify(edit)}; the next checkpoint reverts it.`);
      }
      await transaction.complete();
    },
  };
}

/**
 * Resolves when the tablet applies its next checkpoint. The SDK withholds checkpoints until one covers all local edits,
 * so a call right after an edit resolves when that edit is confirmed.
 */
export function waitForNextCheckpoint(database: PowerSyncDatabase): Promise<void> {
  const start = new Date();
  return database.waitForStatus(({ lastSyncedAt }) => lastSyncedAt !== undefined && lastSyncedAt > start);
}
