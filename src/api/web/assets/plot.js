// Some tags of a capture at each scan, with a cursor.

import { linkWith, moveTo } from './address.js';
import { byId, html, number, show, svg, write } from './dom.js';
import { nameOf, valueOf } from './label.js';

const FEWEST_SCANS = 20;
const MS_OF = { d: 864e5, h: 36e5, m: 6e4, s: 1e3, ms: 1, us: 1e-3, ns: 1e-6 };

/** What is drawn: the capture's table, the cursor's row, and the first and the number of scans. */
let drawn;
let zoom = 1;

/** NaN for a value that has no size, such as a string. */
function sizeOf(text) {
  const [, sign, parts] = text.match(/^L?T(?:IME)?#(-?)(.*)/) ?? [];
  if (!parts) return Number({ TRUE: 1, FALSE: 0 }[text] ?? text.replace(/^16#/, '0x'));
  return [...parts.matchAll(/([\d.]+)([a-z]+)/g)].reduce((sum, [, amount, unit]) => sum + (sign + amount) * MS_OF[unit], 0);
}

/** Each value holds until the next, so a change of one scan shows at any zoom. */
function traceOf({ type, changes }, cycles, first) {
  const texts = [...new Set(changes.map(([, text]) => text).filter((text) => text !== null))];
  const sized = texts.every((text) => Number.isFinite(sizeOf(text)));
  const levels = new Map(texts.map((text, at) => [text, sized ? sizeOf(text) : at]));
  const [low, high] = type === 'BOOL' ? [0, 1] : [Math.min(...levels.values()), Math.max(...levels.values())];
  return changes.map(([row, text], at) => {
    if (text === null) return '';
    const y = high > low ? 18 - (16 * (levels.get(text) - low)) / (high - low) : 10;
    const end = cycles[changes[at + 1]?.[0]] ?? cycles.at(-1) + 1;
    return `${changes[at - 1]?.[1] ? 'L' : 'M'}${cycles[row] - first} ${y}H${end - first}`;
  }).join('');
}

function draw() {
  const { table, row } = drawn;
  const { cycles, tags } = table;
  const all = cycles.at(-1) + 1 - cycles[0];
  zoom = Math.max(1, Math.min(zoom, all / FEWEST_SCANS));
  const scans = Math.round(all / zoom);
  const stays = scans === drawn.scans && cycles[row] >= drawn.first && cycles[row] < drawn.first + scans;
  const first = stays ? drawn.first : Math.max(cycles[0], Math.min(cycles[row] - Math.floor(scans / 2), cycles[0] + all - scans));
  Object.assign(drawn, { first, scans });
  const band = (kind, from, to) => svg('rect', { class: kind, x: from - first, y: -2, width: to - from, height: 24 });
  const gaps = cycles.flatMap((cycle, at) => (cycle > cycles[at - 1] + 1 ? [[cycles[at - 1] + 1, cycle]] : []));
  show(byId('plot'), tags.map((tag) => {
    const value = tag.changes.findLast(([from]) => from <= row)?.[1];
    const others = tags.filter((each) => each !== tag).map(({ name }) => name);
    return html('div', { 'data-key': tag.name },
      html('code', {}, nameOf({ tag: tag.name }), valueOf({ value: value?.slice(0, 40) })),
      tag.problem ? html('small', {}, tag.problem) : svg('svg', { viewBox: `0 0 ${scans} 20`, preserveAspectRatio: 'none', 'aria-hidden': true },
        band('cause', table.cycle, table.cycle + 1), band('cursor', cycles[row], cycles[row] + 1),
        svg('path', { d: traceOf(tag, cycles, first) }), ...gaps.map((gap) => band('gap', ...gap))),
      html('a', { href: linkWith({ plot: others.join(';') || ';', pick: '' }), 'aria-label': `Take ${tag.name} off the plot` }, '×'));
  }));
  // A deploy may have changed the period within it.
  const timeOf = (cycle) => {
    const at = Math.max(0, cycles.findLastIndex((each) => each <= cycle));
    return Math.round((table.times_us[at] - table.times_us[0]) / 1000) + (cycle - cycles[at]) * table.period_ms;
  };
  const since = (cycle) => `${cycle > table.cycle ? '+' : ''}${number((timeOf(cycle) - timeOf(table.cycle)) / 1000)} s`;
  const away = Math.abs(cycles[row] - table.cycle);
  write(byId('plot-first'), since(first));
  write(byId('plot-last'), since(first + scans - 1));
  write(byId('plot-cursor'), `The cursor is ${away === 0 ? 'at' : `${number(away)} scan${away > 1 ? 's' : ''} ${cycles[row] < table.cycle ? 'before' : 'after'}`} the event`);
}

export function drawPlot(table, cycle) {
  const isSame = drawn?.table.id === table.id;
  if (!isSame) zoom = 1;
  drawn = { ...isSame && drawn, table, row: Math.max(0, table.cycles.findLastIndex((each) => each <= cycle)) };
  draw();
}

export function clearPlot() {
  drawn = undefined;
  show(byId('plot'), []);
}

function step(by, toChange) {
  if (!drawn) return;
  const { table, row } = drawn;
  const changes = table.tags.flatMap((tag) => tag.changes.map(([at]) => at)).filter((at) => (at - row) * by > 0);
  const cycle = table.cycles[toChange ? changes.sort((a, b) => (a - b) * by)[0] : row + by];
  if (cycle) moveTo({ cycle });
}

function magnify(factor) {
  zoom *= factor;
  if (drawn) draw();
}

const ACTIONS = {
  'change-before': () => step(-1, true), 'scan-before': () => step(-1), 'scan-after': () => step(1), 'change-after': () => step(1, true),
  'zoom-in': () => magnify(4), 'zoom-out': () => magnify(1 / 4),
};
for (const [id, action] of Object.entries(ACTIONS)) byId(id).addEventListener('click', action);

byId('plot').addEventListener('click', ({ target, clientX }) => {
  const box = target.closest('svg')?.getBoundingClientRect();
  const cycle = box && drawn.table.cycles.findLast((each) => each <= drawn.first + (drawn.scans * (clientX - box.left)) / box.width);
  if (cycle) moveTo({ cycle });
});

addEventListener('keydown', (event) => {
  const by = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (!by || event.altKey || event.metaKey || !byId('plot').checkVisibility() || event.target.matches('input, select, textarea')) return;
  event.preventDefault();
  step(by, event.shiftKey);
});
