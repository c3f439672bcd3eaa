// Evaluates test cases with @powersync/service-sync-rules: one JSON case per input line, one JSON result per output line.
import { Buffer } from 'node:buffer';
import { stdin, stdout } from 'node:process';
import { createInterface } from 'node:readline';
import { JSONBig } from '@powersync/service-jsonbig';
import * as powersync from '@powersync/service-sync-rules';

const DATABASE = 'app';

/** Converts a document in relaxed Extended JSON to SQLite values. */
function convertDocument(json, compatibility) {
  const fields = Object.entries(JSONBig.parse(json)).map(([name, value]) => [
    name,
    value?.$binary ? Buffer.from(value.$binary.base64, 'base64') : value
  ]);
  return powersync.applyRowContext(powersync.toSyncConfigRow(Object.fromEntries(fields)), compatibility);
}

async function resolveBucketNames(rules, request, indexEntries) {
  const streams = {};
  request.subscriptions.forEach(({ stream, parametersJson }, index) => {
    (streams[stream] ??= []).push({ parameters: JSONBig.parse(parametersJson), priorityOverride: null, opaque_id: index });
  });
  const { querier, errors } = rules.getBucketParameterQuerier({
    globalParameters: new powersync.RequestParameters(
      new powersync.RequestJwtPayload(JSONBig.parse(request.claimsJson)),
      JSONBig.parse(request.connectionParametersJson)
    ),
    hasDefaultStreams: request.includeDefaults,
    streams
  });
  if (errors.length > 0) {
    throw new Error(errors[0].message);
  }
  const readRows = (lookup) =>
    indexEntries
      .filter((entry) => entry.lookup.serializedRepresentation === lookup.serializedRepresentation)
      .flatMap((entry) => entry.bucketParameters);
  const dynamicBuckets = await querier.queryDynamicBucketDescriptions({
    getParameterSets: async (lookups) => lookups.map((lookup) => ({ lookup, rows: readRows(lookup) }))
  });
  return new Set([...querier.staticBuckets, ...dynamicBuckets].map(({ bucket }) => bucket));
}

/** Returns the visible rows of the documents that are neither in excludedIndexes nor fail here. */
async function evaluateCase({ testCase, excludedIndexes }) {
  const { config, errors } = powersync.parseSyncConfig(testCase.rules, { defaultSchema: DATABASE, throwOnError: false });
  const compileError = errors.find((error) => error.type !== 'warning');
  if (compileError) {
    throw compileError;
  }
  const rules = config.hydrate({ hydrationState: powersync.DEFAULT_HYDRATION_STATE, sqlite: null });
  const rows = [];
  const indexEntries = [];
  const failedIndexes = [];
  testCase.documents.forEach(({ collection, json }, index) => {
    const sourceTable = { connectionTag: 'default', schema: DATABASE, name: collection };
    const record = convertDocument(json, config.compatibility);
    const data = rules.evaluateRowWithErrors({ sourceTable, record });
    const lookups = rules.evaluateParameterRowWithErrors(sourceTable, record);
    if (data.errors.length > 0 || lookups.errors.length > 0) {
      failedIndexes.push(index);
    } else if (!excludedIndexes.includes(index)) {
      rows.push(...data.results);
      indexEntries.push(...lookups.results);
    }
  });
  const buckets = await resolveBucketNames(rules, testCase.request, indexEntries);
  return { failedIndexes, rows: rows.filter((row) => buckets.has(row.bucket)).map(({ table, id, data }) => ({ table, id, data })) };
}

for await (const line of createInterface({ input: stdin })) {
  const result = await evaluateCase(JSON.parse(line)).catch((error) => ({ error: error.message }));
  stdout.write(`${JSONBig.stringify(result)}\n`);
}
