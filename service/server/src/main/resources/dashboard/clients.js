import { createBadge, createElement, createLink, renderChildren } from './dom.js';
import { createTable, defineNameColumn, defineProseColumn, formatDuration, formatTime } from './table.js';

/** @typedef {import('./table.js').ApiObject} ApiObject */
/** @typedef {import('./table.js').Columns} Columns */

/** @type {Columns} */
export const CLIENT_COLUMNS = {
  Device: defineNameColumn((client) => client.clientId),
  'Stale for': defineNameColumn((client) => formatDuration(client.staleForSeconds) + (client.syncedAt ? '' : ', never synced')),
  'Last contact': defineNameColumn((client) => formatTime(client.lastContactAt)),
  'Rule set': defineNameColumn((client) => client.ruleSet),
  Node: defineNameColumn((client) => client.node),
  App: defineProseColumn(({ appMetadata }) => createElement('span', Object.entries(appMetadata).flatMap(describeMetadataEntry))),
  Cause: defineProseColumn(({ state, cause }) => createElement('span', [createBadge(state), ` ${cause}`]))
};

/** Isolates each text, so that a right-to-left one does not reorder its neighbors. @param {[string, string]} entry @param {number} index */
function describeMetadataEntry([key, value], index) {
  return [index ? ', ' : '', createElement('bdi', [key]), ': ', createElement('bdi', [value])];
}

/** @type {Columns} */
const STALE_CLIENT_COLUMNS = { User: defineNameColumn(({ userId }) => createLink(userId, { 'data-user': userId })), ...CLIENT_COLUMNS };

/**
 * @param {{clients?: ApiObject[], nextCursor?: ?string, warning?: ?string}} page lacks `clients` if the request failed
 * @param {number} staleForSeconds @param {number} pageIndex
 */
export function renderClients({ clients, nextCursor, warning }, staleForSeconds, pageIndex) {
  const emptyNote = `No ${pageIndex ? 'further ' : ''}client${warning ? ' of the other gateways' : ''} has data older than ${formatDuration(staleForSeconds)}.`;
  const navigation = createElement('nav', [
    pageIndex ? createElement('button', ['Previous'], { 'data-cursor': '', 'data-key': 'previous' }) : '',
    createElement('span', [`Page ${pageIndex + 1}, stalest first`], { class: 'note' }),
    nextCursor ? createElement('button', ['Next'], { 'data-cursor': nextCursor, 'data-key': 'next' }) : ''
  ]);
  renderChildren('clients', [
    warning ? createElement('p', [warning], { role: 'alert', 'data-key': 'warning' }) : '',
    clients?.length === 0 ? createElement('p', [emptyNote], { class: 'note' }) : '',
    ...createTable(STALE_CLIENT_COLUMNS, clients ?? [], ({ userId, clientId }) => JSON.stringify([userId, clientId])),
    pageIndex || nextCursor ? navigation : ''
  ]);
}
