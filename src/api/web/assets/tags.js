// One controller's live tags, each with its trend.

import { listForces, listTags, readTags, repeat, statusOf } from './api.js';
import { byId, html, set, show, write } from './dom.js';
import { isRunning } from './health.js';
import { watchLateness } from './lateness.js';
import { timeAxis, trend, valueOf } from './trend.js';

const READ_EVERY_MS = 500;
/** A trend is broken where no value came for this long, besides the wait for a scan. */
const BREAK_AFTER_MS = 2000;
const TREND_MS = 60_000;
const SHORTEST_TREND_MS = 10_000;
const FIRST_TAGS = 12;
const BAD_INPUT = 400;
const PLAIN_TYPE = /^(BOOL|BYTE|[DL]?WORD|U?[SDL]?INT|L?REAL)$/;

/** NaN for a value that has no trend. */
const toNumber = (text) => Number({ TRUE: 1, FALSE: 0 }[text] ?? text.replace(/^16#/, '0x'));

function tagRow(name, text, last, tone = 'normal') {
  const value = valueOf(text);
  const cells = value === text || last
    ? [html('td', { class: 'value' }, value), html('td', {}, last)]
    : [html('td', { colspan: 2 }, value)];
  return html('tr', { class: tone, 'data-key': name }, html('td', { class: 'name' }, name), ...cells);
}

function noteFor(status) {
  return isRunning(status)
    ? 'Each trend spans its lowest and highest value'
    : 'The program does not run. The couplers hold their safe values, and not these outputs';
}

function showAge(title, note, tone = 'normal') {
  write(byId('tags-title'), title);
  set(byId('tags-title'), { class: tone });
  write(byId('tags-note'), note);
}

/** Throws if the controller cannot say just now. */
function hasTags(controller, names) {
  return readTags(controller, names).then(() => true, (error) => {
    if (error.status !== BAD_INPUT) throw error;
    return false;
  });
}

/** Watches until the result is called. `favourites` come first, if the program has them. */
export function watchTags(controller, favourites) {
  /** By tag, its recent points. */
  const watched = new Map();
  /** The tags that the user has added, which the tab remembers through a reload. */
  const storageKey = `tags of ${controller}`;
  const added = new Set(JSON.parse(sessionStorage.getItem(storageKey)));
  let listed = false;
  let stopped = false;
  const opened = Date.now();
  let readAt = opened;
  let stretch = 0;

  async function list() {
    const tags = await listTags(controller);
    if (favourites.length > 0 && await hasTags(controller, favourites)) {
      for (const name of favourites) watched.set(name, []);
    }
    const plain = tags.filter(({ type, constant }) => !constant && PLAIN_TYPE.test(type));
    for (const { name } of plain.slice(0, FIRST_TAGS)) watched.set(name, []);
    for (const name of added) {
      if (await hasTags(controller, [...watched.keys(), name])) watched.set(name, []);
    }
    show(byId('tag-names'), tags.map(({ name, type }) => html('option', { value: name }, type)));
    listed = true;
  }

  function row(name, text, now, spanMs) {
    const points = [...watched.get(name), { time: now, value: toNumber(text), text, stretch }]
      .filter(({ time, value }) => now - time < TREND_MS && Number.isFinite(value));
    watched.set(name, points);
    return tagRow(name, text, trend(points, now, spanMs));
  }

  async function read() {
    if (!listed) await list();
    const names = [...watched.keys()];
    const [values, forces] = await Promise.all([
      names.length > 0 ? readTags(controller, names) : [],
      listForces(controller),
    ]);
    if (stopped) return;
    const forced = new Map(forces);
    const now = Date.now();
    if (now - readAt > BREAK_AFTER_MS + 2 * statusOf(controller).period_ms) stretch += 1;
    readAt = now;
    const spanMs = Math.min(TREND_MS, SHORTEST_TREND_MS * Math.ceil((now - opened + 1) / SHORTEST_TREND_MS));
    const rows = names.map((name, index) => row(name, values[index], now, spanMs));
    show(byId('tags'), [
      ...forces.map(([name, text]) => tagRow(name, text, 'forced', 'warning')),
      ...rows.filter((_, index) => !forced.has(names[index])),
    ]);
    show(byId('time-axis'), [timeAxis(spanMs)]);
  }

  /** Goes on trying while the name stays in the box, since the primary may be moving. */
  async function add(name) {
    if (stopped || byId('tag-name').value.trim() !== name) return;
    try {
      // With the others, so that a tag which takes the read past a limit is refused.
      await readTags(controller, [...watched.keys(), name]);
      if (!watched.has(name)) watched.set(name, []);
      sessionStorage.setItem(storageKey, JSON.stringify([...added.add(name)]));
      byId('add-tag').reset();
      byId('tag-problem').textContent = '';
    } catch (error) {
      byId('tag-problem').textContent = error.message;
      if (error.status !== BAD_INPUT) setTimeout(add, READ_EVERY_MS, name);
    }
  }

  byId('add-tag').onsubmit = (event) => {
    event.preventDefault();
    const name = byId('tag-name').value.trim();
    if (name.includes(';')) byId('tag-problem').textContent = 'Give one tag at a time';
    else add(name);
  };

  show(byId('tags'), []);
  byId('tag-problem').textContent = '';
  showAge('Tags', '');
  const lateness = watchLateness();
  let failure;
  const showDelay = () => {
    if (!stopped && !failure) showAge('Delayed tags', 'The host keeps this page waiting, so these values may be old', 'warning');
  };
  const stop = repeat(async () => {
    // A read waits for a scan.
    const graceMs = 2 * (statusOf(controller)?.period_ms ?? 0);
    failure = await lateness.time(read().catch((error) => error), showDelay, graceMs);
    if (stopped) return;
    // A deploy has taken one of the tags away.
    if (failure?.status === BAD_INPUT) {
      watched.clear();
      listed = false;
    }
    byId('tags').classList.toggle('unread', Boolean(failure));
    if (failure) showAge('Old tags', `Not read: ${failure.message}`, 'warning');
    else if (lateness.isLate()) showDelay();
    else showAge('Live tags', noteFor(statusOf(controller)));
  }, READ_EVERY_MS);
  return () => {
    stopped = true;
    stop();
  };
}
