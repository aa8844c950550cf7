// A controller's saved captures: the choice of one, what changed in it, and when to keep more.
// With none chosen, the last changes of its BOOLs are shown.

import { linkWith, moveTo, view } from './address.js';
import { askCopies, callRecorder, mayOperate } from './api.js';
import { showChoices } from './code.js';
import { byId, count, html, number, reveal, show, write } from './dom.js';
import { nameOf, valueOf } from './label.js';
import { clearPlot, drawPlot } from './plot.js';

const PLOTTED_AT_FIRST = 4;
const MOST_PLOTTED = 16;
const MOST_SIGNALS = 100;
const CAUSES = { trip: 'A coupler tripped', fault: 'The program faulted', lost: 'It was lost', condition: 'Condition', request: 'Kept by' };

/** The capture on show: its `id`, what `changed` in it, and the `table` of the tags in `key`. */
let open;
/** The last list of captures, and the `program` that it is of. */
let known;
/** The `captures` that the controller's own hosts have not listed since the view was opened. */
let elsewhere;

const describe = ({ cause, detail, time }) => `${new Date(time).toLocaleString('en-GB')}: ${CAUSES[cause] ?? cause} ${detail ?? ''}`;

function changeRow({ tag, count: changes, first, last }) {
  const link = (cycle, ...content) => html('a', { href: linkWith({ cycle, pick: tag }), class: 'leads' }, ...content);
  const moments = first.map(({ cycle, value }, at) => html('div', {}, valueOf({ value }), ' ', link(cycle, `scan ${number(cycle)}`),
    first[at + 1]?.cycle === cycle + 1 ? html('b', { class: 'pulse' }, ' for one scan') : ''));
  return html('li', { 'data-key': tag }, html('code', {}, nameOf({ tag })),
    changes > first.length ? html('small', {}, `${number(changes)} times, last in `, link(last, `scan ${number(last)}`)) : html('div', {}, ...moments));
}

function drawChanged({ changed }) {
  const { variables = [], count: total = 0, whole = true, message } = changed ?? {};
  show(byId('changed'), variables.map(changeRow));
  const some = total > variables.length || !whole ? `${number(variables.length)} of ${whole ? '' : 'over '}` : '';
  write(byId('changed-note'), changed ? message ?? `${some}${count(total, 'variable')}, the rarest first` : 'Reading');
}

const MOMENT = { day: 'numeric', month: 'short', hour: '2-digit', minute: '2-digit', second: '2-digit', fractionalSecondDigits: 3 };

function signalRow({ tag, changes }) {
  const moments = changes.map(({ cycle, time, value }, at) => html('div', {}, valueOf({ value: value ? 'TRUE' : 'FALSE' }),
    ` ${new Date(time).toLocaleString('en-GB', MOMENT)}, scan ${number(cycle)}`,
    changes[at + 1]?.cycle === cycle + 1 ? html('b', { class: 'pulse' }, ' for one scan') : ''));
  return html('li', { 'data-key': tag }, html('code', {}, nameOf({ tag })), ...moments);
}

/** The variable that is picked comes first. */
function drawSignals() {
  if (known?.program !== view().program) return;
  const isPicked = ({ tag }) => tag.toLowerCase() === view().pick?.toLowerCase();
  show(byId('signals'), known.signals.toSorted((one, other) => isPicked(other) - isPicked(one)).slice(0, MOST_SIGNALS).map(signalRow));
  write(byId('signals-note'), `${count(known.signals.length, 'BOOL')}, the newest first, and last those that keep changing${known.all_signals ? '' : '. Not all are followed'}`);
}

/** A variable that is picked joins the plot. */
function plotted(picked) {
  const rarest = (open.changed.variables ?? []).filter((each) => each.count === each.first.length || each.type === 'BOOL');
  const names = view().plot?.split(';').filter(Boolean) ?? rarest.slice(0, PLOTTED_AT_FIRST).map(({ tag }) => tag);
  if (!picked?.value || names.some((each) => each.toLowerCase() === picked.tag.toLowerCase())) return names;
  // An address is plotted by its variable's name.
  const name = picked.tag.startsWith('%') ? picked.shares.find(({ type }) => type === picked.type)?.tag ?? picked.tag : picked.tag;
  const all = [...new Set([...names, name])].slice(-MOST_PLOTTED);
  if (all.join(';') !== view().plot) moveTo({ plot: all.join(';') });
  return all;
}

/** Draws what is at hand, so that the cursor never waits for a host. */
export function drawCapture() {
  const { saved, cycle } = view();
  if (open?.id !== saved) {
    open = saved && { id: saved };
    clearPlot();
    write(byId('plot-note'), 'Reading');
  }
  for (const id of ['plot-panel', 'changed-panel']) reveal(byId(id), saved);
  for (const id of ['keep-panel', 'signals-panel']) reveal(byId(id), !saved);
  drawSignals();
  if (open) drawChanged(open);
  if (open?.table?.cycles.length) drawPlot(open.table, Number(cycle ?? open.table.cycle));
}

export async function readCapture(picked) {
  const { program, saved, pick } = view();
  const own = open;
  if (!own) return;
  if (!own.changed?.variables) own.changed = await askCopies(program, 'changed', { saved }).catch((error) => error);
  if (own !== open || pick !== view().pick) return;
  const key = plotted(picked).join('\n');
  try {
    if (own.key !== key) own.table = await callRecorder(program, `capture?${new URLSearchParams({ saved })}`, 'POST', key);
    own.key = key;
    const { cycles, period_ms: period, missing, shortened, warnings = [] } = own.table;
    write(byId('plot-note'), `${count(cycles.length, 'scan')} of ${number(period)} ms${missing ? `, and ${number(missing)} not recorded` : ''}${shortened ? '. The controller changes too much for more' : ''}${warnings.map((text) => `. Warning: ${text}`).join('')}`);
  } catch (error) {
    write(byId('plot-note'), `Not read: ${error.message}`);
  }
  drawCapture();
}

function drawChoices() {
  const { program, saved = '' } = view();
  if (known?.program !== program) return;
  const own = new Set(known.captures.map(({ id }) => id));
  elsewhere.captures = elsewhere.captures.filter(({ id }) => !own.has(id));
  const newestFirst = [...elsewhere.captures, ...known.captures].sort((one, other) => new Date(one.time) - new Date(other.time)).reverse();
  const choices = newestFirst.map((each) => [each.id, describe(each)]);
  const all = new Map([['', 'Live'], ...choices]);
  if (!all.has(saved)) all.set(saved, saved);
  showChoices(byId('capture'), [...all], saved);
}

/** This calls every host of the plant, so it is done only as the view is opened. */
export async function findCapturesElsewhere(program) {
  const own = elsewhere = { captures: [] };
  own.captures = (await callRecorder(program, 'captures').catch(() => own)).captures;
  drawChoices();
}

function drawConditions(conditions, allowed) {
  // What is being typed stays.
  byId('conditions').defaultValue = conditions.join('; ');
  for (const control of byId('keep-panel').querySelectorAll('input, button')) control.disabled = !allowed;
  write(byId('watched'), conditions.length > 0 ? `Watching for: ${conditions.join('; ')}` : '');
}

/** Nothing can be set until the next controller's own conditions have been read. */
export function forgetConditions() {
  drawConditions([], false);
  byId('conditions-form').reset();
  for (const id of ['keep-note', 'keep-problem']) write(byId(id), '');
}

export async function listCaptures() {
  const { program } = view();
  const [listed, allowed] = await Promise.all([callRecorder(program, 'captures?quick=1'), mayOperate()]).catch(() => []);
  if (!listed || program !== view().program) return;
  known = { program, ...listed };
  drawSignals();
  drawChoices();
  drawConditions(listed.conditions, allowed);
  write(byId('keep-note'), listed.problems.join('. ') || (allowed ? '' : 'This needs a token that may operate'));
}

/** Gives no answer if another controller is on show by then. */
async function change(route, method, body) {
  const { program } = view();
  try {
    const answer = await callRecorder(program, route, method, body);
    write(byId('keep-problem'), '');
    await listCaptures();
    return program === view().program ? answer : undefined;
  } catch (error) {
    write(byId('keep-problem'), program === view().program ? error.message : `${program}: ${error.message}`);
    return undefined;
  }
}

const choose = (saved) => { location.hash = linkWith({ saved, cycle: '' }); };
byId('capture').addEventListener('change', ({ target }) => choose(target.value));
byId('keep').addEventListener('click', async () => {
  const kept = await change('captures', 'POST');
  if (!kept) return;
  choose(kept.id);
  drawCapture();
  byId('plot-panel').scrollIntoView({ block: 'nearest' });
});
byId('conditions-form').addEventListener('submit', async (event) => {
  event.preventDefault();
  if (await change('captures/conditions', 'PUT', byId('conditions').value)) byId('conditions-form').reset();
});
