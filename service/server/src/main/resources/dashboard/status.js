import { renderConditions, sortStreams } from './conditions.js';
import { createBadge, createElement, renderChildren } from './dom.js';
import { createTable, defineNameColumn, defineProseColumn, formatBytes, formatDuration, formatNumber, formatTime, NO_VALUE } from './table.js';

/** @typedef {import('./table.js').ApiObject} ApiObject */
/** @typedef {import('./table.js').Columns} Columns */

const MAX_ROW_COUNT = 20;

/** @type {Columns} */
const STREAM_COLUMNS = {
  'Rule set': defineNameColumn((stream) => `${stream.ruleSet} v${stream.version}`),
  State: (stream) => createBadge(stream.state),
  Lag: (stream) => (stream.lagMillis >= 10000 ? formatDuration(stream.lagMillis / 1000) : formatNumber(stream.lagMillis, ' ms')),
  Stream: (stream) => stream.id,
  Leader: defineNameColumn(describeLeaders),
  Users: (stream) => `${stream.percent}%`,
  Clients: (stream) => formatNumber(stream.connectionCount),
  Reads: ({ leader, readsSpools }) => (leader ? (readsSpools ? 'spools' : 'source') : NO_VALUE),
  'Resumable for': (stream) => formatDuration(stream.resumableForSeconds),
  'Re-snapshots': (stream) => stream.resnapshotCount,
  Detail: defineProseColumn(describeStream)
};

/** @type {Columns} */
const NODE_COLUMNS = {
  Node: defineNameColumn((node) => node.id),
  State: (node) => createBadge(node.state),
  Clients: (node) => formatNumber(node.gateway?.connectionCount),
  Zone: defineNameColumn((node) => node.zone),
  Partitions: (node) => formatNumber(node.partitionCount),
  Stored: (node) => formatBytes(node.diskBytes),
  'Free disk': (node) => formatBytes(node.freeDiskBytes),
  Heap: (node) => formatBytes(node.heapBytes),
  Address: defineProseColumn((node) => node.address),
  Roles: defineProseColumn((node) => node.roles.join(', '))
};

/** @type {Columns} */
const SPOOL_COLUMNS = {
  Node: defineNameColumn((spool) => spool.node),
  State: (spool) => createBadge(spool.state),
  Size: (spool) => formatBytes(spool.diskBytes),
  Limit: (spool) => formatBytes(spool.maxBytes),
  Growth: (spool) => formatNumber(spool.bytesPerSecond / 1e6, ' MB/s'),
  'Largest backlog': (spool) => formatBytes(findLargestBacklog(spool)?.bytes),
  'Room for': (spool) => formatDuration(findLargestBacklog(spool)?.remainingSeconds),
  Detail: defineProseColumn((spool) => spool.problem ?? '')
};

/** @type {Columns} */
const REJECTION_COLUMNS = {
  'Rule set': defineNameColumn((rejection) => `${rejection.ruleSet} v${rejection.version}`),
  Collection: defineNameColumn((rejection) => rejection.collection),
  _id: defineProseColumn((rejection) => rejection.key),
  Cause: defineProseColumn((rejection) => rejection.cause)
};

/** @type {Columns} */
const EVENT_COLUMNS = {
  Time: (event) => formatTime(event.time),
  Node: defineNameColumn((event) => event.nodeId),
  'Rule set': defineNameColumn((event) => event.ruleSet ?? ''),
  Stream: (event) => event.streamId ?? '',
  Event: defineProseColumn((event) => createElement('span', [createElement('b', [event.code]), ` ${event.message}`]))
};

/** @param {ApiObject} spool @returns {ApiObject} */
function findLargestBacklog({ backlogs = [] }) {
  return [...backlogs].sort((first, second) => second.bytes - first.bytes)[0];
}

/** @param {ApiObject} stream */
function describeStream({ snapshot, staging, migration, percent, reason, nextStep }) {
  if (!snapshot && !migration) return `${reason} ${nextStep ?? ''}`.trim();
  const remaining = snapshot?.estimatedRemainingSeconds;
  const activity = snapshot
    ? `${formatBytes(snapshot.scannedBytes)} scanned${remaining === null ? '' : `, ${formatDuration(remaining)} left`}`
    : migration.description;
  const bar = createElement('progress', [], { value: snapshot?.fraction ?? staging?.fraction ?? percent / 100 });
  return createElement('span', [bar, `${activity}. ${reason} ${migration?.nextStep ?? nextStep ?? ''}`]);
}

/** @param {ApiObject} stream */
function describeLeaders({ leader, shards, slowestShard }) {
  if (!shards || shards.length < 2) return leader ?? NO_VALUE;
  const leaders = shards.map((/** @type {ApiObject} */ shard) => shard.leader ?? NO_VALUE);
  return `${leaders.join(', ')} (slowest: shard ${slowestShard})`;
}

/**
 * @param {{node: string, streams: ApiObject[], nodes: ApiObject[], spools: ApiObject[], storage: {nodes: ApiObject[]}, load: ?ApiObject, conditions: ApiObject[]}} status
 * @param {boolean} isStale whether the node that sent `status` has stopped answering
 */
export function renderStatus({ node: servingNode, streams, nodes, spools, storage, load, conditions }, isStale) {
  renderConditions(conditions, streams);
  const figures = {
    Clients: formatNumber(nodes.reduce((sum, node) => sum + (node.gateway?.connectionCount ?? 0), 0)),
    Confirmations: formatNumber(load?.confirmationsPerSecond, '/s'),
    p50: formatNumber(load?.confirmationP50Millis, ' ms'),
    p99: formatNumber(load?.confirmationP99Millis, ' ms'),
    'Failed requests': formatNumber(load?.failuresPerSecond, '/s'),
    'Sentinel writes': formatNumber(load?.sentinelWritesPerSecond, '/s')
  };
  renderChildren(
    'figures',
    Object.entries(figures).map(([name, value]) => createElement('div', [createElement('dt', [name]), createElement('dd', [value])]))
  );
  const streamTable = createTable(STREAM_COLUMNS, sortStreams(streams, conditions), (stream) => stream.id);
  // The link of a condition focuses its stream's row.
  streamTable[0]?.querySelectorAll('tbody tr').forEach((row) => row.setAttribute('tabindex', '-1'));
  renderChildren('streams', streamTable);
  const nodeRows = nodes.map((node) => ({
    ...storage.nodes.find(({ id }) => id === node.id),
    ...node,
    ...(isStale && { state: node.id === servingNode ? 'unreachable' : 'unknown' })
  }));
  renderChildren('nodes', createTable(NODE_COLUMNS, nodeRows, (node) => node.id));
  renderChildren('spools', createTable(SPOOL_COLUMNS, spools, (spool) => spool.node));
  const rejections = streams.flatMap(({ ruleSet, version, rejectedDocuments }) =>
    rejectedDocuments.slice(0, MAX_ROW_COUNT).map((/** @type {ApiObject} */ rejection) => ({ ruleSet, version, ...rejection }))
  );
  const rejectedCount = streams.reduce((sum, stream) => sum + stream.rejectedDocumentCount, 0);
  renderChildren('rejected', createTable(REJECTION_COLUMNS, rejections, (rejection) => JSON.stringify(rejection), rejectedCount));
}

/** @param {ApiObject[]} events oldest first @param {boolean} showsAll */
export function renderEvents(events, showsAll) {
  const rows = events.slice(showsAll ? 0 : -MAX_ROW_COUNT).reverse();
  renderChildren('events', createTable(EVENT_COLUMNS, rows, (event) => `${event.time} ${event.nodeId}`, events.length));
}
