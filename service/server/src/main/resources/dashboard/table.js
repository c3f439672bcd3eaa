import { createElement } from './dom.js';

/** @typedef {Record<string, any>} ApiObject An object of the admin API; see docs/reference/admin-api.md. */
/** @typedef {(row: ApiObject) => import('./dom.js').Content} CellReader */
/** @typedef {Record<string, CellReader | {className: string, readCell: CellReader}>} Columns */

export const NO_VALUE = '–';

/** Declares a column of names, which can be of any length. @param {CellReader} readCell */
export function defineNameColumn(readCell) {
  return { className: 'text', readCell };
}

/** Declares a column of sentences. @param {CellReader} readCell */
export function defineProseColumn(readCell) {
  return { className: 'text prose', readCell };
}

/**
 * Returns no element if there are no rows.
 * @param {Columns} columns @param {ApiObject[]} rows @param {(row: ApiObject) => string} getKey
 * @param {number} [totalCount] the number of rows before the list was cut
 */
export function createTable(columns, rows, getKey, totalCount = rows.length) {
  if (!rows.length) return [];
  /** @param {ApiObject} row */
  const createCells = (row) =>
    Object.entries(columns).map(([title, column]) => {
      const { className, readCell } = typeof column === 'function' ? { className: '', readCell: column } : column;
      return createElement('td', [readCell(row)], { class: className, 'data-label': title });
    });
  const table = createElement('table', [
    createElement('thead', [createElement('tr', Object.keys(columns).map((title) => createElement('th', [title])))]),
    createElement('tbody', rows.map((row) => createElement('tr', createCells(row), { 'data-key': getKey(row) })))
  ]);
  const note = `Showing ${formatNumber(rows.length)} of ${formatNumber(totalCount)}.`;
  return totalCount > rows.length ? [table, createElement('p', [note], { class: 'note' })] : [table];
}

/** @param {number} value @param {string} [unit] */
export function formatNumber(value, unit = '') {
  return Number.isFinite(value) ? value.toLocaleString('en', { maximumFractionDigits: value < 10 ? 1 : 0 }) + unit : NO_VALUE;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds >= 172800) return formatNumber(seconds / 86400, ' d');
  if (seconds >= 7200) return formatNumber(seconds / 3600, ' h');
  return seconds >= 120 ? formatNumber(seconds / 60, ' min') : formatNumber(seconds, ' s');
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  return bytes >= 1e9 ? formatNumber(bytes / 1e9, ' GB') : formatNumber(bytes / 1e6, ' MB');
}

/** Uses UTC, as the messages and logs of the nodes do. @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toLocaleString([], { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZone: 'UTC', timeZoneName: 'short' });
}
