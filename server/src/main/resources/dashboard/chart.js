/** @typedef {{time: string, confirmationP50Millis: ?number, confirmationP99Millis: ?number}} LatencySample */

const PLOT = { left: 64, right: 1195, top: 8, bottom: 148 };

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return shape;
}

/**
 * Returns the SVG shapes of a latency chart. The axis is logarithmic, so one failover does not flatten the rest.
 * @param {LatencySample[]} samples
 */
export function createLatencyChart(samples) {
  if (samples.length < 2) return [];
  const start = Date.parse(samples[0].time);
  const end = Date.parse(samples[samples.length - 1].time);
  const decadeCount = Math.ceil(Math.log10(Math.max(100, ...samples.map((sample) => sample.confirmationP99Millis ?? 0))));
  /** @param {number} millis */
  const computeY = (millis) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * Math.log10(Math.max(1, millis))) / decadeCount;
  /** @param {string} className @param {'confirmationP50Millis' | 'confirmationP99Millis'} field */
  const createLine = (className, field) => {
    const commands = samples.map((sample, index) => {
      const x = PLOT.left + ((PLOT.right - PLOT.left) * (Date.parse(sample.time) - start)) / (end - start);
      const millis = sample[field];
      return millis === null ? '' : `${samples[index - 1]?.[field] ? 'L' : 'M'}${x},${computeY(millis)}h0`;
    });
    return createShape('path', { class: className, d: commands.join('') });
  };
  const grid = Array.from({ length: decadeCount + 1 }, (_, decade) => 10 ** decade).flatMap((millis) => [
    createShape('line', { x1: PLOT.left, x2: PLOT.right, y1: computeY(millis), y2: computeY(millis) }),
    createShape('text', { x: PLOT.left - 6, y: computeY(millis) + 4, 'text-anchor': 'end' }, `${millis} ms`)
  ]);
  return [
    ...grid,
    createShape('text', { x: PLOT.left, y: PLOT.bottom + 18 }, new Date(start).toLocaleTimeString()),
    createShape('text', { x: PLOT.right, y: PLOT.bottom + 18, 'text-anchor': 'end' }, new Date(end).toLocaleTimeString()),
    createLine('p50', 'confirmationP50Millis'),
    createLine('p99', 'confirmationP99Millis')
  ];
}
