import { CLIENT_COLUMNS } from './clients.js';
import { createBadge, createElement, renderChildren } from './dom.js';
import { createTable, defineNameColumn, defineProseColumn, formatDuration, formatNumber, formatTime } from './table.js';

/** @typedef {import('./table.js').ApiObject} ApiObject */
/** @typedef {import('./table.js').Columns} Columns */

const MAX_LISTED_BUCKETS = 10;

/** @type {Columns} */
const CONNECTION_COLUMNS = {
  Node: defineNameColumn((connection) => connection.node),
  State: (connection) => createBadge(connection.time ? 'closed' : connection.state),
  'Rule set': defineNameColumn((connection) => connection.ruleSet),
  Client: defineNameColumn((connection) => connection.clientId),
  'Last checkpoint': (connection) => connection.checkpointId || 'none',
  Detail: defineProseColumn(describeConnection)
};

/** @type {Columns} */
const REFUSAL_COLUMNS = {
  Node: defineNameColumn((refusal) => refusal.node),
  Last: (refusal) => formatTime(refusal.time),
  Count: (refusal) => formatNumber(refusal.count),
  Cause: defineProseColumn(({ code, message, verified }) => `${code}${verified ? '' : ' (unverified token)'}: ${message}`)
};

/** @type {Columns} */
const REQUEST_COLUMNS = {
  Node: defineNameColumn((request) => request.node),
  Age: (request) => formatNumber(request.ageMillis, ' ms'),
  'Awaited streams': defineProseColumn((request) => request.awaitedStreams.join(', '))
};

/** @param {ApiObject} connection */
function describeConnection({ time, cause, transport, checkpointId, checkpointAgeMillis, request, buckets }) {
  const omittedCount = buckets.length - MAX_LISTED_BUCKETS;
  const details = {
    Closed: time && `${formatTime(time)}. ${cause}`,
    'Checkpoint sent': checkpointId && `${formatDuration(checkpointAgeMillis / 1000)} ${time ? 'before the close' : 'ago'}`,
    Transport: transport,
    'Token claims': request?.tokenClaims,
    Parameters: request?.parameters,
    Subscriptions: request?.subscriptions,
    'Unknown subscriptions': request?.unknownSubscriptions,
    Buckets: buckets.slice(0, MAX_LISTED_BUCKETS).join(', ') + (omittedCount > 0 ? ` and ${formatNumber(omittedCount)} more` : '')
  };
  const lines = Object.entries(details)
    .filter(([, value]) => value)
    .map(([name, value]) => createElement('div', [createElement('span', [`${name}: `], { class: 'note' }), value]));
  return createElement('div', lines);
}

/** @param {string} title @param {Columns} columns @param {ApiObject[]} rows */
function createList(title, columns, rows) {
  const table = createTable(columns, rows, (row) => `${row.node} ${row.code ?? row.time}`);
  return rows.length ? [createElement('div', [createElement('h3', [title]), ...table], { 'data-key': title })] : [];
}

/** @param {string} userId @param {{nodes: ApiObject[], clients?: ApiObject[], diagnosis: string[]}} inspection */
export function renderUser(userId, { nodes, clients = [], diagnosis }) {
  /** Returns the list `field` of all nodes, newest first. @param {string} field @returns {ApiObject[]} */
  const collectRows = (field) =>
    nodes
      .flatMap((node) => node[field].map((/** @type {ApiObject} */ row) => ({ node: node.node, ...row.connection, ...row })))
      .sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  renderChildren('user', [
    createElement('h3', [`Diagnosis for ${userId}`]),
    createElement('ul', diagnosis.map((sentence) => createElement('li', [sentence]))),
    ...createList('Devices', CLIENT_COLUMNS, clients),
    ...createList('Refusals', REFUSAL_COLUMNS, collectRows('refusals')),
    ...createList('Pending checkpoint requests', REQUEST_COLUMNS, collectRows('pendingRequests')),
    ...createList('Connections', CONNECTION_COLUMNS, [...collectRows('connections'), ...collectRows('closedConnections')])
  ]);
}
