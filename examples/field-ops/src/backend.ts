// The application's backend: it authorizes tablets' edits and writes them to the source.
import { serve } from "@hono/node-server";
import { Hono } from "hono";
import { bodyLimit } from "hono/body-limit";
import { jwtVerify } from "jose";
import { MongoClient } from "mongodb";
import { z } from "zod";
import { readClusterDescriptor } from "./cluster.ts";
import { exitWithUsage } from "./usage.ts";

const editSchema = z.object({
  table: z.literal("work_orders"),
  op: z.enum(["PUT", "PATCH", "DELETE"]),
  id: z.string(),
  columns: z.partialRecord(z.enum(["title", "status", "notes", "technician_id"]), z.string().nullable()),
});

const cluster = readClusterDescriptor(process.argv[2] ?? exitWithUsage("node src/backend.ts CLUSTER_DIRECTORY [PORT]"));
// A tablet asks for its checkpoint as soon as the upload returns, so the write must be durable by then.
const client = await MongoClient.connect(cluster.sourceUri, { w: "majority" });
const workOrders = client.db(cluster.database).collection<{ _id: string } & Edit["columns"]>("work_orders");

type Edit = z.infer<typeof editSchema>;

/** Returns the user of the bearer token in `authorization`, or undefined if the token is not valid. */
async function authenticateUser(authorization = ""): Promise<string | undefined> {
  const key = Buffer.from(cluster.signingKey, "base64url");
  const token = authorization.replace(/^Bearer /, "");
  return jwtVerify(token, key, { algorithms: ["HS256"], audience: "default" }).then(
    ({ payload }) => payload.sub,
    () => undefined,
  );
}

/** Applies `edit` and returns whether `userId` was allowed to: technicians change only their own work orders. */
async function applyEdit({ op, id, columns }: Edit, userId: string): Promise<boolean> {
  const ownWorkOrder = { _id: id, technician_id: userId };
  switch (op) {
    case "PUT": {
      const update = { $setOnInsert: { technician_id: userId, ...columns } };
      return (await workOrders.updateOne({ _id: id }, update, { upsert: true })).upsertedCount === 1;
    }
    case "PATCH":
      return (await workOrders.updateOne(ownWorkOrder, { $set: columns })).matchedCount === 1;
    case "DELETE":
      return (await workOrders.deleteOne(ownWorkOrder)).deletedCount === 1;
  }
}

const app = new Hono().post("/upload", bodyLimit({ maxSize: 1 << 20 }), async (context) => {
  const userId = await authenticateUser(context.req.header("authorization"));
  if (userId === undefined) {
    return context.json({ error: "The bearer token is missing, invalid or expired." }, 401);
  }
  const edits: unknown = await context.req.json().catch(() => undefined);
  if (!Array.isArray(edits)) {
    return context.json({ error: "The body must be a JSON array of edits." }, 400);
  }
  // A rejected edit is not an HTTP error: the SDK would retry it forever, and block the edits behind it.
  const rejected: unknown[] = [];
  for (const edit of edits) {
    const parsed = editSchema.safeParse(edit);
    if (!parsed.success || !(await applyEdit(parsed.data, userId))) {
      rejected.push(edit);
    }
  }
  return context.json({ rejected });
});

serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(process.argv[3] ?? 8090) }, ({ port }) => {
  console.log(`Listening on http://127.0.0.1:${port}`);
});
