// Runs in the browser: connects the web SDK, inserts a work order and waits for its confirmation.
import { column, LogLevels, PowerSyncDatabase, Schema, type SyncStreamConnectionMethod, Table } from "@powersync/web";

export interface Settings {
  syncUrl: string;
  backendUrl: string;
  token: string;
  connectionMethod: SyncStreamConnectionMethod;
  checkpointMode: "legacy" | "requests";
}

declare global {
  var confirmEdit: (settings: Settings) => Promise<{ technicianIds: string[]; warnings: string[] }>;
}

globalThis.confirmEdit = async ({ syncUrl, token, connectionMethod, checkpointMode }) => {
  const warnings: string[] = [];
  const database = new PowerSyncDatabase({
    schema: new Schema({ work_orders: new Table({ title: column.text, technician_id: column.text }) }),
    database: { dbFilename: "tablet.db" },
    logger: { log: ({ level, message }) => level >= LogLevels.warn && warnings.push(message) },
  });
  await database.connect(
    {
      fetchCredentials: async () => ({ endpoint: syncUrl, token }),
      uploadData: async () => {
        const transaction = await database.getNextCrudTransaction();
        const edits = transaction?.crud.map(({ table, op, id, opData }) => ({ table, op, id, columns: opData })) ?? [];
        await fetch("/upload", {
          method: "POST",
          headers: { authorization: `Bearer ${token}` },
          body: JSON.stringify(edits),
        });
        await transaction?.complete();
      },
    },
    { connectionMethod, checkpointMode },
  );
  await database.waitForFirstSync();
  await database.execute("INSERT INTO work_orders (id, title) VALUES (uuid(), 'Inspect')");
  // Only the backend sets this column.
  for await (const { rows } of database.watch(
    "SELECT technician_id FROM work_orders WHERE technician_id IS NOT NULL",
  )) {
    if (rows?.length) {
      return { technicianIds: rows._array.map((row) => row.technician_id), warnings };
    }
  }
  throw new Error("The query ended before the edit was confirmed.");
};
