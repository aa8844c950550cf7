// Pictures of the generated plant's simulated machines, moved by their controllers' live tags.

import { readTags, repeat, waitForScanMs } from './api.js';
import { controllerLink, html, number, svg, write } from './dom.js';
import { watchFreshness } from './freshness.js';

const READ_EVERY_MS = 500;
const FULL_SCALE = 32000;
export const MACHINE_TAGS = ['Head.Measurement', 'Produced'];

const path = (d, kind = '') => svg('path', { d, class: kind });
const bottle = (x) => `M${x} 46v-13q0-3 3-5v-5h3v5q3 2 3 5v13z`;

function move(part, transform) {
  part.style.transform = transform;
}

/** Scales a part whose base is at height `y`. */
const rise = (part, y, share) => move(part, `translateY(${y * (1 - share)}px) scaleY(${share})`);

/** Each gives its parts, and how to move them for a measurement from 0 to 1 and a count. */
const DRAWINGS = {
  tank() {
    const level = path('M42 8h42v50h-42z', 'fill moving');
    return {
      parts: [level, path('M40 4v52q0 4 4 4h38q4 0 4-4v-52M8 14h32M86 52h32M80 20h6M80 33h6M80 46h6'),
        path('M17 9l12 10v-10l-12 10zM97 47l12 10v-10l-12 10z', 'solid')],
      reading: 'Level',
      update: (share) => rise(level, 58, share),
    };
  },
  conveyor() {
    const pitch = 22;
    const bottles = path([0, 1, 2, 3, 4, 5].map((place) => bottle((place - 1) * pitch)).join(''), 'fill');
    const queue = path('M110 18h12v40h-12z', 'fill moving');
    const wheels = [10, 40, 70, 98].map((cx) => svg('circle', { cx, cy: 54, r: 2, class: 'solid' }));
    return {
      parts: [svg('svg', { width: 104, height: 64 }, bottles), queue, ...wheels,
        path('M10 48h88a6 6 0 0 1 0 12h-88a6 6 0 0 1 0-12zM108 16v44h16v-44')],
      reading: 'Queue',
      update(share, made) {
        rise(queue, 58, share);
        const glides = getComputedStyle(queue).transitionDuration !== '0s';
        if (made > 0 && glides) bottles.animate({ transform: ['none', `translateX(${pitch}px)`] }, READ_EVERY_MS);
      },
    };
  },
  filler() {
    const liquid = path('M53 22h20v36h-20z', 'fill moving');
    return {
      parts: [liquid, path('M58 16v6q-7 4-7 10v28h24v-28q0-6-7-10v-6M20 61h86M14 4h42'),
        path('M55 1h16v6l-6 6h-4l-6-6z', 'solid')],
      reading: 'Weight',
      update: (share) => rise(liquid, 58, share),
    };
  },
  axis() {
    const carriage = svg('g', { class: 'moving' }, path('M8 47h22v10h-22z', 'solid'), path(bottle(14), 'fill'));
    return {
      parts: [path('M4 42v18M122 42v18M4 52h118'), carriage],
      reading: 'Position',
      update: (share) => move(carriage, `translateX(${88 * share}px)`),
    };
  },
};

/** The controllers whose programs have none of those tags. */
const withoutPicture = new Set();

function machine({ name, model }) {
  const { parts, reading, update } = DRAWINGS[model]();
  const [measured, total] = [html('small'), html('small')];
  const element = html('a', { class: 'machine unread', href: controllerLink(name) },
    svg('svg', { viewBox: '0 0 126 64', role: 'img', 'aria-label': model }, ...parts),
    html('div', {}, html('b', {}, name), measured, total));
  let before;
  const namings = [MACHINE_TAGS, [reading, 'Produced']];
  const freshness = watchFreshness(name);
  let texts = [];
  function draw() {
    const { age } = freshness.judge();
    element.classList.toggle('unread', age !== 'live');
    const [first = '', second = ''] = { live: texts, delayed: ['Delayed'], old: ['Out of date'] }[age] ?? [];
    write(measured, first);
    write(total, second);
  }
  const stop = repeat(async () => {
    const values = await freshness.time(readTags(name, namings[0]), draw, waitForScanMs(name));
    // A program of the user's own may drive a model, and have other tags.
    if (values.status === 400) namings.shift();
    if (namings.length === 0) {
      stop();
      withoutPicture.add(name);
    }
    if (Array.isArray(values)) {
      const [measurement, produced] = values.map(Number);
      update(Math.min(1, measurement / FULL_SCALE), produced - (before ?? produced));
      before = produced;
      texts = [`${reading} ${number(measurement)}`, `Made ${number(produced)}`];
    }
    draw();
  }, READ_EVERY_MS);
  return { name, element, freshness, draw, stop };
}

let shown = [];

/** `Live` only if all pictures on show are. */
export function ageOfMachines() {
  const words = { old: 'Out of date', delayed: 'Delayed', unread: 'Reading', live: 'Live' };
  const ages = shown.map(({ freshness }) => freshness.judge().age);
  return words[Object.keys(words).find((age) => ages.includes(age)) ?? 'unread'];
}

/** Shows the first machine of each kind in place of all others. False if there is none. */
export function showMachines(parent, controllers) {
  const wanted = Object.keys(DRAWINGS)
    .map((model) => controllers.find((each) => each.model === model && !withoutPicture.has(each.name)))
    .filter(Boolean);
  const same = wanted.length === shown.length &&
    shown.every(({ name, element }, index) => name === wanted[index].name && element.parentNode === parent);
  if (!same) {
    for (const { element, stop } of shown) {
      stop();
      element.remove();
    }
    shown = wanted.map(machine);
    parent.append(...shown.map(({ element }) => element));
  }
  for (const { draw } of shown) draw();
  return shown.length > 0;
}
