// Writes seed.json to the source. Running it again resets the seeded documents.
import { type Db, MongoClient } from "mongodb";
import seed from "../seed.json" with { type: "json" };
import { readClusterDescriptor } from "./cluster.ts";
import { exitWithUsage } from "./usage.ts";

async function enablePostImages(database: Db, name: string): Promise<void> {
  const exists = await database.listCollections({ name }).hasNext();
  await database.command({ [exists ? "collMod" : "create"]: name, changeStreamPreAndPostImages: { enabled: true } });
}

const cluster = readClusterDescriptor(process.argv[2] ?? exitWithUsage("node src/seed.ts CLUSTER_DIRECTORY"));
await using client = new MongoClient(cluster.sourceUri, { w: "majority" });
const database = client.db(cluster.database);
// Azure DocumentDB and the simulator, which are not replica sets, always deliver post-images.
const isReplicaSet = "setName" in (await database.admin().command({ hello: 1 }));

for (const [name, documents] of Object.entries(seed)) {
  if (isReplicaSet) {
    await enablePostImages(database, name);
  }
  for (const document of documents) {
    await database.collection<{ _id: string }>(name).replaceOne({ _id: document._id }, document, { upsert: true });
  }
  console.log(`Wrote ${documents.length} documents to ${name}.`);
}
