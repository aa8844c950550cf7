// One controller's live tags, each with its trend.

import { listForces, listTags, readTags, repeat, statusOf, waitForScanMs } from './api.js';
import { byId, html, set, show, write } from './dom.js';
import { watchFreshness } from './freshness.js';
import { isRunning } from './health.js';
import { aboutOutputs } from './outputs.js';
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

function tagRow(name, text, last, { tone = 'normal', isAdded } = {}) {
  const value = valueOf(text);
  const cells = value === text || last
    ? [html('td', { class: 'value' }, value), html('td', {}, last)]
    : [html('td', { colspan: 2 }, value)];
  const drop = isAdded ? html('button', { type: 'button', 'data-drop': name, 'aria-label': `Stop watching ${name}` }) : '';
  return html('tr', { class: tone, 'data-key': name }, html('td', { class: 'name' }, name, drop), ...cells);
}

function noteFor(status) {
  return isRunning(status)
    ? 'Each trend spans its lowest and highest value'
    : `The program does not run, so the couplers are not sent these values. ${aboutOutputs([status])}`;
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

/**
 * `favourites` come first, if the program has them. Call the result's `draw` with each overview, and
 * its `stop` in the end.
 */
export function watchTags(controller, favourites) {
  /** By tag, its recent points. */
  let watched = new Map();
  /** The tags that the user has added, which the tab remembers through a reload. */
  const storageKey = `tags of ${controller}`;
  const added = new Set(JSON.parse(sessionStorage.getItem(storageKey)));
  /** The edition of the program whose tags were listed. It is undefined if they must be listed again. */
  let listed;
  /** A read has been refused, so the program may lack a favourite or an added tag. */
  let hasDoubt = false;
  const freshness = watchFreshness(controller);
  let stopped = false;
  const opened = Date.now();
  let readAt = opened;
  let stretch = 0;

  /** Each check of a tag waits for a scan, so none is made unless a read has been refused. */
  async function list() {
    const { edition = '' } = statusOf(controller);
    const tags = await listTags(controller);
    const has = async (some) => !hasDoubt || hasTags(controller, some);
    const plain = tags.filter(({ type, constant }) => !constant && PLAIN_TYPE.test(type));
    const names = [...favourites.length > 0 && await has(favourites) ? favourites : [], ...plain.slice(0, FIRST_TAGS).map(({ name }) => name)];
    for (const name of added) {
      if (await has([...new Set([...names, name])])) names.push(name);
    }
    watched = new Map(names.map((name) => [name, watched.get(name) ?? []]));
    show(byId('tag-names'), tags.map(({ name, type }) => html('option', { value: name }, type)));
    listed = edition;
  }

  function row(name, text, now, spanMs) {
    const points = [...watched.get(name), { time: now, value: toNumber(text), text, stretch }]
      .filter(({ time, value }) => now - time < TREND_MS && Number.isFinite(value));
    watched.set(name, points);
    return tagRow(name, text, trend(points, now, spanMs), { isAdded: added.has(name) });
  }

  async function read() {
    if (listed === undefined || listed !== (statusOf(controller).edition ?? listed)) await list();
    const names = [...watched.keys()];
    const [values, forces] = await Promise.all([
      names.length > 0 ? readTags(controller, names) : [],
      listForces(controller),
    ]);
    if (stopped) return;
    const forced = new Map(forces);
    const now = Date.now();
    if (now - readAt > BREAK_AFTER_MS + waitForScanMs(controller)) stretch += 1;
    readAt = now;
    const spanMs = Math.min(TREND_MS, SHORTEST_TREND_MS * Math.ceil((now - opened + 1) / SHORTEST_TREND_MS));
    const rows = names.flatMap((name, index) => (watched.has(name) ? row(name, values[index], now, spanMs) : []));
    show(byId('tags'), [
      ...forces.map(([name, text]) => tagRow(name, text, 'forced', { tone: 'warning' })),
      ...rows.filter((each) => !forced.has(each.dataset.key)),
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

  byId('tags').onclick = ({ target }) => {
    const name = target.dataset.drop;
    if (name === undefined) return;
    added.delete(name);
    watched.delete(name);
    sessionStorage.setItem(storageKey, JSON.stringify([...added]));
    show(byId('tags'), [...byId('tags').children].filter((each) => each.dataset.key !== name));
  };

  byId('add-tag').onsubmit = (event) => {
    event.preventDefault();
    const name = byId('tag-name').value.trim();
    if (name.includes(';')) byId('tag-problem').textContent = 'Give one tag at a time';
    else add(name);
  };

  function draw() {
    if (stopped) return;
    const { age, reason } = freshness.judge();
    byId('tags').classList.toggle('unread', age === 'old');
    if (age === 'old') showAge('Old tags', `Not read: ${reason}`, 'warning');
    else if (age === 'delayed') showAge('Delayed tags', 'The host keeps this page waiting, so these values may be old', 'warning');
    else if (age === 'live') showAge('Live tags', noteFor(statusOf(controller)));
    else showAge('Tags', 'Waiting for a scan');
  }

  /** The program may lack a tag that was listed unchecked, or a deploy may have taken one away. */
  const readWhatIsThere = () => read().catch((error) => {
    if (error.status !== BAD_INPUT) throw error;
    hasDoubt = true;
    listed = undefined;
    return read();
  });

  show(byId('tags'), []);
  byId('tag-problem').textContent = '';
  const stopReading = repeat(async () => {
    await freshness.time(readWhatIsThere(), draw, waitForScanMs(controller));
    draw();
  }, READ_EVERY_MS);
  return {
    draw,
    stop() {
      stopped = true;
      stopReading();
    },
  };
}
