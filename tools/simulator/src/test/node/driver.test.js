// Uses the simulator at SOURCE_URI through the unmodified Node driver. NodeDriverIT runs this file.
import assert from 'node:assert/strict';
import process from 'node:process';
import { after, test } from 'node:test';
import { MongoClient } from 'mongodb';

const client = await MongoClient.connect(process.env.SOURCE_URI);
const database = client.db('app');
after(() => client.close());

test('writes and queries', async () => {
  const orders = database.collection('orders');
  await orders.insertMany(Array.from({ length: 500 }, (_, index) => ({ _id: index, crew: index % 5, note: 'x' })));
  assert.equal((await orders.updateMany({ crew: 1 }, { $inc: { visits: 2 }, $unset: { note: '' } })).modifiedCount, 100);
  assert.deepEqual(await orders.findOne({ _id: 6 }), { _id: 6, crew: 1, visits: 2 });
  assert.equal((await orders.updateOne({ _id: 'new' }, { $set: { crew: 9 } }, { upsert: true })).upsertedId, 'new');
  await orders.replaceOne({ _id: 0 }, { crew: 7 });
  const updated = await orders.findOneAndUpdate({ crew: 7 }, { $set: { done: true } }, { returnDocument: 'after' });
  assert.deepEqual(updated, { _id: 0, crew: 7, done: true });
  assert.equal((await orders.deleteMany({ crew: { $in: [2, 3] } })).deletedCount, 200);
  assert.equal(await orders.countDocuments(), 301);
  assert.equal((await orders.find().batchSize(7).toArray()).length, 301);
  await assert.rejects(orders.insertOne({ _id: 1 }), { code: 11000 });
});

for (const scope of ['cluster', 'database', 'collection']) {
  test(`watches and resumes with ${scope} scope`, async () => {
    const collection = database.collection(scope);
    const target = { cluster: client, database, collection }[scope];
    const openStream = (options) =>
      target.watch([{ $match: { 'ns.coll': scope } }], { fullDocument: 'updateLookup', maxAwaitTimeMS: 50, ...options });
    const stream = openStream();
    assert.equal(await stream.tryNext(), null);
    await collection.insertOne({ _id: 1, count: 0 });
    await collection.updateOne({ _id: 1 }, { $inc: { count: 1 } });
    await collection.deleteOne({ _id: 1 });
    const first = await stream.next();
    await stream.close();
    assert.equal(first.operationType, 'insert');

    const resumed = openStream({ resumeAfter: first._id });
    assert.deepEqual((await resumed.next()).fullDocument, { _id: 1, count: 1 });
    assert.equal((await resumed.next()).operationType, 'delete');
    await resumed.close();
  });
}

test('names an unsupported command', async () => {
  await assert.rejects(database.command({ mapReduce: 'orders' }), { code: 59, message: /mapReduce/ });
});
