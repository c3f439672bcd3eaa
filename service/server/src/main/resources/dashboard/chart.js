import { createElement, getElement, renderChildren } from './dom.js';
import { formatNumber, formatTime } from './table.js';

/** @typedef {{time: string, confirmationsPerSecond: number, confirmationP50Millis: number, confirmationP99Millis: number}} LatencySample */

const PLOT = { left: 56, rightMargin: 4, top: 8, bottom: 148 };

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text] */
function createShape(tag, attributes, text = '') {
  return createElement(tag, [text], attributes, 'http://www.w3.org/2000/svg');
}

/** @param {LatencySample} sample */
function describeSample({ time, confirmationsPerSecond, confirmationP50Millis, confirmationP99Millis }) {
  const latencies = `p50 ${formatNumber(confirmationP50Millis, ' ms')}, p99 ${formatNumber(confirmationP99Millis, ' ms')}`;
  return `${formatTime(time)}: ${formatNumber(confirmationsPerSecond)} confirmations/s, ${latencies}`;
}

/**
 * Draws the latency chart at the element's present width. The axis is logarithmic, so one failover does not flatten the rest.
 * @param {LatencySample[]} samples the latencies are null in an interval without confirmations
 * @param {?number} pointerX the pointer's distance from the chart's left edge, or null if it is elsewhere
 */
export function renderLatencyChart(samples, pointerX) {
  if (samples.length < 2) return;
  const right = getElement('latency').clientWidth - PLOT.rightMargin;
  const start = Date.parse(samples[0].time);
  const end = Date.parse(samples[samples.length - 1].time);
  const decadeCount = Math.ceil(Math.log10(Math.max(100, ...samples.map((sample) => sample.confirmationP99Millis))));
  /** @param {LatencySample} sample */
  const computeX = (sample) => PLOT.left + ((right - PLOT.left) * (Date.parse(sample.time) - start)) / (end - start);
  /** @param {number} millis */
  const computeY = (millis) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * Math.log10(Math.max(1, millis))) / decadeCount;
  /** @param {string} className @param {'confirmationP50Millis' | 'confirmationP99Millis'} field */
  const createLine = (className, field) => {
    const commands = samples.map((sample, index) =>
      sample[field] === null ? '' : `${samples[index - 1]?.[field] ? 'L' : 'M'}${computeX(sample)},${computeY(sample[field])}h0`
    );
    return createShape('path', { class: className, d: commands.join('') });
  };
  const grid = Array.from({ length: decadeCount + 1 }, (_, decade) => 10 ** decade).flatMap((millis) => [
    createShape('line', { x1: PLOT.left, x2: right, y1: computeY(millis), y2: computeY(millis) }),
    createShape('text', { x: PLOT.left - 6, y: computeY(millis) + 4, 'text-anchor': 'end' }, millis < 1000 ? `${millis} ms` : `${millis / 1000} s`)
  ]);
  const hovered =
    pointerX === null
      ? null
      : samples.reduce((nearest, sample) => (Math.abs(computeX(sample) - pointerX) < Math.abs(computeX(nearest) - pointerX) ? sample : nearest));
  renderChildren('latency', [
    ...grid,
    createShape('text', { x: PLOT.left, y: PLOT.bottom + 18 }, formatTime(start)),
    createShape('text', { x: right, y: PLOT.bottom + 18, 'text-anchor': 'end' }, formatTime(end)),
    createLine('p50', 'confirmationP50Millis'),
    createLine('p99', 'confirmationP99Millis'),
    ...(hovered ? [createShape('line', { class: 'cursor', x1: computeX(hovered), x2: computeX(hovered), y1: PLOT.top, y2: PLOT.bottom })] : [])
  ]);
  renderChildren('latency-values', [hovered ? describeSample(hovered) : 'Point at the chart for its values.']);
}
