import { renderLatencyChart } from './chart.js';
import { renderClients } from './clients.js';
import { createBadge, createElement, getElement, renderChildren } from './dom.js';
import { renderEvents, renderStatus } from './status.js';
import { formatDuration, formatTime } from './table.js';
import { renderUser } from './user.js';

const REFRESH_INTERVAL_MILLIS = 2000;
/** A gateway updates its list of clients at this interval. */
const CLIENTS_INTERVAL_MILLIS = 10000;
const CLIENTS_PAGE_SIZE = 20;
const REQUEST_TIMEOUT_MILLIS = 10000;
/** A frozen node fails no request, so figures also become stale by their age. */
const MAX_AGE_MILLIS = 5000;
const WRONG_TOKEN_MESSAGE = 'The admin token is wrong.';

/** @type {Record<string, string>} */
const HEALTH_LABELS = { healthy: 'healthy', warning: 'warning: needs attention', critical: 'critical: clients are affected' };

/**
 * The state between a sign-in and the sign-out.
 * @typedef {object} Session
 * @property {Headers} headers
 * @property {number} updatedAt the time of the last response, or of the sign-in
 * @property {Map<string, string>} adminUrls by node ID. A status lacks the URL of a node that did not answer in time
 * @property {{status: any, load: any[], events: any[]}} [data]
 * @property {string} [failure] why the last refresh failed
 * @property {string} [userId] the inspected user
 * @property {ClientQuery} [clientQuery]
 */

/**
 * The shown page of stale clients.
 * @typedef {object} ClientQuery
 * @property {number} staleForSeconds
 * @property {string[]} cursors one for each page after the first, up to the shown one
 * @property {number} [requestedAt]
 */

/** @type {?Session} */
let session = null;
/** @type {?number} */
let pointerX = null;

/** @param {string} id */
function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** Keeps checkpoint IDs as text, because a number above 2^53 would be rounded. @param {string} json */
function parseResponse(json) {
  return JSON.parse(json.replace(/("checkpointId":\s*)([1-9]\d*)/g, '$1"$2"'));
}

/** Throws an error whose message completes the sentence "The node ...". @param {Session} owner @param {string} resource */
async function fetchResource(owner, resource) {
  const response = await fetch(`admin/${resource}`, { headers: owner.headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) }).catch(() => null);
  if (response?.status === 401 && session === owner) signOut(WRONG_TOKEN_MESSAGE);
  const body = await response?.text().then(parseResponse).catch(() => null);
  if (response?.ok && body) return body;
  throw new Error(response && !response.ok ? `answers with ${body?.error?.code ?? `status ${response.status}`}` : 'does not answer');
}

/** @param {Session} owner */
async function pollStatus(owner) {
  while (session === owner) {
    try {
      const [status, load, events] = await Promise.all(['status', 'load', 'events'].map((name) => fetchResource(owner, name)));
      Object.assign(owner, { data: { status, load, events }, updatedAt: Date.now(), failure: undefined });
      owner.adminUrls = new Map(status.nodes.map((/** @type {any} */ node) => [node.id, node.adminUrl ?? owner.adminUrls.get(node.id) ?? '']));
      refreshUser(owner);
      if (Date.now() - (owner.clientQuery?.requestedAt ?? 0) >= CLIENTS_INTERVAL_MILLIS) refreshClients(owner);
    } catch (error) {
      owner.failure = /** @type {Error} */ (error).message;
    }
    renderPage();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
  }
}

/** @param {Session} owner */
async function refreshUser(owner) {
  const { userId } = owner;
  if (!userId) {
    renderChildren('user', []);
    return;
  }
  const inspection = await fetchResource(owner, `clients?${new URLSearchParams({ user: userId })}`).catch((error) => ({
    nodes: [],
    diagnosis: [`The user cannot be inspected, because the node ${error.message}.`]
  }));
  if (session === owner && owner.userId === userId) renderUser(userId, inspection);
}

/** Removes the previous user's result first, because the request can hang. @param {string} userId */
function inspectUser(userId) {
  if (!session) return;
  if (userId !== session.userId) renderChildren('user', [createElement('p', [`Inspecting ${userId}…`], { class: 'note' })]);
  refreshUser(Object.assign(session, { userId }));
}

/** @param {Session} owner */
async function refreshClients(owner) {
  const query = owner.clientQuery;
  if (!query) return;
  query.requestedAt = Date.now();
  const parameters = new URLSearchParams({ staleForSeconds: String(query.staleForSeconds), limit: String(CLIENTS_PAGE_SIZE) });
  let page;
  let cursor = query.cursors.at(-1);
  // A page is empty if the node has spent its time limit on outdated entries.
  do {
    if (cursor) parameters.set('cursor', cursor);
    page = await fetchResource(owner, `clients?${parameters}`).catch((error) => ({ warning: `The clients cannot be listed, because the node ${error.message}.` }));
    if (session !== owner || owner.clientQuery !== query) return;
    cursor = page.nextCursor;
  } while (cursor && !page.clients.length);
  renderClients(page, query.staleForSeconds, query.cursors.length);
}

/** @param {ClientQuery} clientQuery */
function listClients(clientQuery) {
  if (!session) return;
  renderChildren('clients', [createElement('p', ['Loading…'], { class: 'note' })]);
  refreshClients(Object.assign(session, { clientQuery }));
}

/** @returns {ClientQuery} */
function readClientForm() {
  return { staleForSeconds: Number(getInput('stale-for').value) * Number(getInput('stale-unit').value), cursors: [] };
}

/** Handles the buttons of rendered content, whose elements are replaced and so have no listeners. @param {DOMStringMap} target */
function handleClick({ user, stream, cursor }) {
  if (user !== undefined) {
    getInput('user-id').value = user;
    inspectUser(user);
    getElement('user-section').scrollIntoView();
  } else if (stream !== undefined) {
    const row = /** @type {?HTMLElement} */ (document.querySelector(`#streams [data-key="${CSS.escape(stream)}"]`));
    row?.focus();
  } else if (cursor !== undefined && session?.clientQuery) {
    const { staleForSeconds, cursors } = session.clientQuery;
    listClients({ staleForSeconds, cursors: cursor ? [...cursors, cursor] : cursors.slice(0, -1) });
  }
}

/** @param {Session} owner */
function isStale({ failure, updatedAt }) {
  return Boolean(failure) || Date.now() - updatedAt > MAX_AGE_MILLIS;
}

/** @param {Session} owner */
function describeStaleness({ data, failure = 'does not answer', updatedAt, adminUrls }) {
  if (!data) return [`This node ${failure}. Retrying.`];
  const links = [...adminUrls]
    .filter(([nodeId, url]) => nodeId !== data.status.node && /^https?:\/\//.test(url))
    .map(([nodeId, url]) => createElement('a', [nodeId], { href: url }));
  const age = formatDuration(Math.round((Date.now() - updatedAt) / 1000));
  return [
    `Node ${data.status.node}, which serves this page, ${failure}. The figures are from ${formatTime(updatedAt)}, ${age} ago. `,
    ...(links.length ? ['Open another node: ', ...links] : [])
  ];
}

function renderPage() {
  const data = session?.data;
  const stale = session !== null && isStale(session);
  getElement('login').hidden = session !== null;
  getElement('sign-out').hidden = session === null;
  Object.assign(getElement('content'), { hidden: !data, className: stale ? 'stale' : '' });
  renderChildren('stale', session && stale ? describeStaleness(session) : []);
  const health = stale ? 'unknown' : data?.status.health;
  renderChildren('health', health ? [createBadge(health, HEALTH_LABELS[health])] : []);
  renderChildren('origin', session && data ? [`${data.status.node}, ${formatTime(session.updatedAt)}`] : []);
  if (data) {
    renderStatus(data.status, stale);
    renderLatencyChart(data.load, pointerX);
    renderEvents(data.events, getInput('all-events').checked);
  }
}

/** @param {string} token */
function signIn(token) {
  try {
    session = { headers: new Headers({ Authorization: `Bearer ${token}` }), updatedAt: Date.now(), adminUrls: new Map(), clientQuery: readClientForm() };
  } catch {
    // A header cannot carry this text, so no request could present it as the token.
    signOut(WRONG_TOKEN_MESSAGE);
    return;
  }
  sessionStorage.setItem('token', token);
  renderPage();
  pollStatus(session);
}

function signOut(message = '') {
  session = null;
  sessionStorage.removeItem('token');
  document.querySelectorAll('form').forEach((form) => form.reset());
  document.querySelectorAll('[data-output]').forEach((output) => output.replaceChildren());
  renderChildren('login-error', [message]);
  renderPage();
}

/** A URL fragment is never sent to a server, so a link can carry the token. A `+` in it is no encoded space. */
function restoreSession() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B')).get('token') ?? sessionStorage.getItem('token');
  history.replaceState(null, '', location.pathname);
  if (token) signIn(token);
  else signOut();
}

/** @param {?number} clientX */
function movePointer(clientX) {
  pointerX = clientX === null ? null : clientX - getElement('latency').getBoundingClientRect().left;
  renderLatencyChart(session?.data?.load ?? [], pointerX);
}

getElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  signIn(getInput('token').value.trim());
});
getElement('user-search').addEventListener('submit', (event) => {
  event.preventDefault();
  // Spaces around a user ID are part of it.
  const { value } = getInput('user-id');
  inspectUser(value.trim() && value);
});
getElement('clients-search').addEventListener('submit', (event) => {
  event.preventDefault();
  listClients(readClientForm());
});
getElement('content').addEventListener('click', ({ target }) => target instanceof HTMLButtonElement && handleClick(target.dataset));
getElement('sign-out').addEventListener('click', () => signOut());
getElement('all-events').addEventListener('change', renderPage);
getElement('latency').addEventListener('pointermove', (event) => movePointer(event.clientX));
getElement('latency').addEventListener('pointerdown', (event) => movePointer(event.clientX));
getElement('latency').addEventListener('mouseleave', () => movePointer(null));
addEventListener('resize', renderPage);
addEventListener('hashchange', restoreSession);
setInterval(() => session && isStale(session) && renderPage(), 500);
restoreSession();
