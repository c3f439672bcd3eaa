import { createBadge, createElement, createLink, renderChildren } from './dom.js';

/** @typedef {import('./table.js').ApiObject} ApiObject */

/** The start of the message of a stream's or a node's condition. */
const SUBJECT_PATTERN = /^(Stream \S+ \(.*?, version \d+\)|Node \S+) /;

/** Returns the same text for conditions that differ only in their subject and their figures. @param {ApiObject} condition */
function getGroupKey({ severity, code, node, stream, message }) {
  const subject = stream ?? node;
  const predicate = subject ? message.replace(SUBJECT_PATTERN, '').replaceAll(subject, '').replace(/\d[\d.,]*/g, '') : message;
  return `${severity} ${code} ${predicate}`;
}

/** Shows the message of the first condition, and the subjects of the others. @param {ApiObject[]} group @param {ApiObject[]} streams */
function createConditionItem([first, ...others], streams) {
  /** @param {ApiObject} condition */
  const describeSubject = ({ node, stream }) => {
    const row = streams.find(({ id }) => id === stream);
    return row ? createLink(`${row.ruleSet} v${row.version}`, { 'data-stream': stream }) : (stream ?? node ?? '');
  };
  const subject = first.stream && SUBJECT_PATTERN.exec(first.message)?.[1];
  const message = subject ? [createLink(subject, { 'data-stream': first.stream }), first.message.slice(subject.length)] : [first.message];
  const otherSubjects = others.flatMap((other, index) => [index ? ', ' : ` Likewise ${others.length} more: `, describeSubject(other)]);
  return createElement('li', [createBadge(first.severity), createElement('b', [first.code]), ' ', ...message, ...otherSubjects], {
    'data-key': `${first.code} ${first.node} ${first.stream}`
  });
}

/** @param {ApiObject[]} conditions the most severe first @param {ApiObject[]} streams */
export function renderConditions(conditions, streams) {
  /** @type {Map<string, ApiObject[]>} */
  const groups = new Map();
  for (const condition of conditions) {
    const key = getGroupKey(condition);
    groups.set(key, [...(groups.get(key) ?? []), condition]);
  }
  renderChildren('conditions', [...groups.values()].map((group) => createConditionItem(group, streams)));
}

/** Returns the streams in the order of their most severe conditions. @param {ApiObject[]} streams @param {ApiObject[]} conditions the most severe first */
export function sortStreams(streams, conditions) {
  const ranks = new Map([...conditions.entries()].reverse().map(([index, { stream }]) => [stream, index]));
  /** @param {ApiObject} stream */
  const getRank = ({ id }) => ranks.get(id) ?? conditions.length;
  return [...streams].sort((first, second) => getRank(first) - getRank(second));
}
