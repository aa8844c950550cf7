// A controller's program, live or at one scan of a capture.

import { linkToCode, moveTo, view } from './address.js';
import { askCopies, listTags, repeat } from './api.js';
import { drawCapture, findCapturesElsewhere, forgetConditions, listCaptures, readCapture } from './captures.js';
import { drawCode } from './code.js';
import { byId, clock, controllerLink, figure, html, number, set, show, write } from './dom.js';
import { watchFreshness } from './freshness.js';
import { drawVariable } from './variable.js';

const READ_EVERY_MS = 500;
const LIST_EVERY_MS = 3000;
const BAD_INPUT = 400;
const BUSY = 429;
const MOST_SUGGESTED = 50;

/**
 * The controller on show: its `name`, its `tags` once they are wanted, the `stops` of its timers, the
 * `latest` live page and its `place`, the `freshness` of its answers, and the place that is `unmarked`.
 */
let open;
/** The address that was last asked for, what has been drawn, and where the code was scrolled to. */
let [asked, drawn, scrolled] = [];
let reading = false;

const queryOf = (all) => Object.fromEntries(Object.entries(all).filter(([key]) => key !== 'program' && key !== 'plot'));
const placeOf = ({ program, unit, instance, at, number: line }) => JSON.stringify([program, unit, instance, at, line]);

function drawScan(page, { saved }) {
  const ms = String(Math.floor(page.time_us / 1000) % 1000).padStart(3, '0');
  const age = saved || !page.live ? 'recorded' : open.freshness.judge().age;
  const isOld = age !== 'live';
  set(byId('program-summary'), { class: `panel ${!page.ran ? 'alarm' : isOld ? 'warning' : 'normal'}` });
  show(byId('scan'), [
    ...page.ran ? [] : [figure('did not run', 'safe values took the place of its outputs', 'alarm')],
    ...saved && page.replaced ? [figure('earlier program', 'but links and couplers are named as they are now', 'warning')] : [],
    figure(age, 'values, at the end of one scan', isOld ? 'warning' : 'normal'),
    figure(number(page.cycle), 'scan'),
    figure(`${clock(page.time_us / 1000)}.${ms}`, 'local time'),
  ]);
}

function draw(page, wanted, key) {
  const failed = page instanceof Error;
  drawn = failed ? undefined : { key, picked: page.picked, isLive: page.live };
  // A deploy may have taken the unit away.
  const wayOut = page.status === BAD_INPUT && wanted.unit ? [' ', html('a', { href: linkToCode(), class: 'leads' }, 'Go to the first unit')] : [];
  show(byId('program-problem'), failed ? [html('span', {}, `${page.status === BUSY ? 'Waiting' : 'Not read'}: ${page.message}`, ...wayOut)] : []);
  byId('program').classList.toggle('unread', failed);
  if (failed) {
    // What was last drawn is of another time than this capture.
    if (wanted.saved && page.status !== BUSY) for (const id of ['code', 'scan', 'variable']) show(byId(id), []);
    else if (!wanted.saved && open.latest) drawScan(open.latest, wanted);
    return;
  }
  drawScan(page, wanted);
  drawCode(page, ('at' in wanted || 'number' in wanted) && open.unmarked !== placeOf(wanted));
  drawVariable(page.picked);
  if (scrolled !== placeOf(wanted)) byId('code').scrollTop = (byId('code').querySelector('.wanted')?.offsetTop ?? 0) - 40;
  scrolled = placeOf(wanted);
}

const usesIn = ({ picked }) => ['writes', 'pointers', 'calls', 'reads'].flatMap((kind) => picked?.[kind]?.first ?? []);

/** After a deploy, the mark goes with its statement. It goes away if that cannot be told from others. */
function followDeploy(page, wanted) {
  const { latest, place } = open;
  Object.assign(open, { latest: page, place: placeOf(wanted) });
  if (!latest || latest.edition === page.edition) return;
  open.tags = undefined;
  if (place !== open.place) return;
  const isHere = ({ unit }) => unit === page.unit;
  const marked = open.unmarked !== place && usesIn(latest).find((use) => isHere(use) && use.at === latest.at);
  const places = [...new Set(usesIn(page).filter((use) => isHere(use) && use.text === marked?.text).map(({ at }) => at))];
  open.unmarked = places.length === 1 && places[0] === page.at ? undefined : place;
  if (places.length === 1 && ('at' in wanted || 'number' in wanted)) moveTo({ at: places[0], number: undefined });
}

/** The values on show may grow old while no answer comes. */
function redrawAge() {
  if (open?.latest && drawn?.isLive && !view().saved) drawScan(open.latest, view());
}

function askForPage(wanted) {
  const reading = askCopies(wanted.program, 'program', queryOf(wanted));
  return wanted.saved ? reading.catch((error) => error) : open.freshness.time(reading, redrawAge);
}

async function readOnce() {
  const wanted = view();
  const key = JSON.stringify([wanted.program, queryOf(wanted)]);
  if (!wanted.saved || drawn?.key !== key) {
    const page = await askForPage(wanted);
    // While the cursor moves on, each scan that arrives is still worth showing.
    if (!open || placeOf(wanted) !== placeOf(view()) || wanted.saved !== view().saved) return;
    if (page.live) followDeploy(page, wanted);
    draw(page, wanted, key);
  }
  // A capture whose program is gone can still be plotted.
  if (wanted.pick === view().pick) await readCapture(drawn ? drawn.picked : wanted.pick && { tag: wanted.pick, value: '?', shares: [] });
}

/** One call at a time, and then one more if the address has changed meanwhile. */
async function read() {
  if (reading) return;
  reading = true;
  asked = location.hash;
  await readOnce().finally(() => { reading = false; });
  if (open && asked !== location.hash) read();
}

export function closeProgram() {
  for (const stop of open?.stops ?? []) stop();
  open = drawn = scrolled = undefined;
}

export function showProgram({ name }) {
  drawCapture();
  if (open?.name !== name) {
    closeProgram();
    for (const id of ['code', 'scan', 'variable', 'signals', 'capture', 'unit', 'instance', 'pages']) show(byId(id), []);
    forgetConditions();
    write(byId('program-name'), `${name}: program`);
    set(byId('to-controller'), { href: controllerLink(name) });
    write(byId('to-controller'), `← ${name}`);
    open = { name, freshness: watchFreshness(name) };
    findCapturesElsewhere(name);
    open.stops = [repeat(read, READ_EVERY_MS), repeat(listCaptures, LIST_EVERY_MS)];
  }
  redrawAge();
  if (asked !== location.hash) read();
}

byId('find').addEventListener('input', async ({ target }) => {
  const tags = await (open.tags ??= listTags(open.name)).catch(() => {
    if (open) open.tags = undefined;
    return [];
  });
  const text = target.value.trim().toLowerCase();
  const found = tags.filter(({ name }) => !name.startsWith('__') && name.toLowerCase().includes(text));
  show(byId('found'), found.slice(0, MOST_SUGGESTED).map(({ name, type }) => html('option', { value: name }, type)));
});
