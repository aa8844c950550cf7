// The first screen: is every line running, and is it protected?

import { findTroubles, showAdvice } from './advice.js';
import { isOperator, killHost } from './api.js';
import { byId, controllerLink, count, figure, html, number, reveal, set, show, write } from './dom.js';
import { isRunning, judgeController, judgeHost, lineOf, worst } from './health.js';
import { showHistory } from './history.js';
import { ageOfMachines, showMachines } from './machines.js';
import { matching, query, searchFor } from './search.js';
import { couplersAre, hasTripped, total } from './troubles.js';

/** Up to this many controllers, or this many on every line, there is room for all their names. */
const MOST_NAMED = 60;
const MOST_NAMED_ON_A_LINE = 6;
/** The hosts' load is the one figure that never rests, so it is the mean of this long. */
const LOAD_EVERY_MS = 10_000;
/** What changes from one overview to the next in a plant at rest. */
const RESTLESS = new Set(['time', 'cycle', 'scan_ns']);

let chosenLine;
let latest;
/** All that the panels were last drawn from, as text. */
let drawn;
/** By host, the share of its cores that scans took, and the overview that it is next counted from. */
let busy = new Map();
let counted;

const mayKill = () => latest.demo && isOperator();

function headline(lines, controllers, hosts) {
  const linesWith = (test) => [...lines.values()].filter((line) => line.some(test)).length;
  const ofLines = (amount) => `${amount} of ${count(lines.size, 'line')}`;
  const parts = [];
  const isUnknown = (each) => each.state === 'unknown' && Boolean(each.unasked || each.stranded);
  const isHalted = (each) => !isRunning(each) && !isUnknown(each);
  const halted = controllers.filter(isHalted).length;
  if (halted > 0) {
    parts.push(`${count(halted, 'controller')} ${halted === 1 ? 'is' : 'are'} not running on ${ofLines(linesWith(isHalted))}`);
  }
  const unknown = linesWith(isUnknown);
  if (unknown > 0) parts.push(`The state of ${ofLines(unknown)} is unknown`);
  for (const [list, how] of [['silent_couplers', 'silent'], ['locked_couplers', 'locked safe']]) {
    const hit = linesWith((each) => each[list]);
    if (hit > 0) parts.push(`${couplersAre(controllers, list)} ${how}${parts.length > 0 ? '' : ` on ${ofLines(hit)}`}`);
  }
  if (parts.length > 0) return parts.join('. ');
  const headless = controllers.filter((each) => each.primary === null).length;
  if (headless > 0) return `Waiting for a primary on ${count(headless, 'controller')}`;
  const tripped = linesWith(hasTripped);
  if (tripped > 0) return `Couplers have just tripped on ${ofLines(tripped)}`;
  const alone = controllers.filter((each) => each.state === 'degraded').length;
  if (alone > 0) return `Every controller is running, with ${count(alone, 'controller')} unprotected`;
  const down = hosts.filter((host) => !host.up).length;
  const doubts = [
    [total(controllers, 'maybe_locked_couplers'), 'coupler', 'may be locked'],
    [hosts.filter((host) => host.often_silent).length, 'host', 'kept falling silent'],
    [controllers.filter((each) => each.missed_lately).length, 'controller', 'just missed periods'],
  ].filter(([amount]) => amount > 0).map(([amount, noun, what]) => `${count(amount, noun)} ${what}`);
  return `Every controller is running and protected${down > 0 ? `, with ${count(down, 'host')} down` : ''}${doubts.length > 0 ? `, but ${doubts.join(', and ')}` : ''}`;
}

function drawVerdict(lines, controllers, hosts) {
  if (latest.stale) {
    set(byId('verdict'), { class: 'panel alarm' });
    write(byId('headline'), `${latest.refusal ? 'The hosts refuse this page' : 'No host answers'}, so the state of the plant is unknown`);
    show(byId('counts'), []);
    return;
  }
  set(byId('verdict'), { class: `panel ${worst([...controllers, ...hosts])}` });
  write(byId('headline'), headline(lines, controllers, hosts));
  const tally = (state) => {
    const found = controllers.filter((each) => each.state === state);
    if (state === 'protected') return figure(`${number(found.length)} / ${number(controllers.length)}`, state);
    return found.length > 0 ? figure(number(found.length), state, worst(found)) : [];
  };
  const up = hosts.filter((host) => host.up).length;
  const silent = total(controllers, 'silent_couplers');
  show(byId('counts'), [
    ...['lost', 'refused', 'faulted', 'unknown', 'stopped', 'starting', 'degraded', 'protected'].flatMap(tally),
    figure(number(silent), 'silent couplers', silent > 0 ? 'alarm' : 'normal'),
    figure(`${up} / ${hosts.length}`, 'hosts up', up < hosts.length ? 'alarm' : 'normal'),
  ]);
}

/** Tab passes over marks, of which there may be thousands. Their line's button names them. */
function cell({ name, tone, text }, named) {
  const words = `${name}: ${text}`;
  return html('a', {
    class: `cell ${named ? 'named' : 'mark'} ${tone}`,
    href: controllerLink(name),
    'data-key': name,
    'aria-label': words,
    ...named ? {} : { tabindex: -1 },
  }, named ? (tone === 'normal' ? name : words) : '');
}

function lineRow(name, controllers, found, allNamed) {
  const troubled = controllers.filter((each) => each.tone !== 'normal').length;
  const named = allNamed || name === chosenLine;
  const note = troubled > 0 ? `${troubled} of ${controllers.length} in trouble` : `${controllers.length} running`;
  return html('div', { class: 'line', 'data-key': name },
    html('button', { 'data-line': name, 'aria-pressed': name === chosenLine }, name),
    html('div', { class: 'cells' }, ...found.map((each) => cell(each, named))),
    html('small', { class: worst(controllers) }, latest.stale ? 'unknown' : note));
}

function drawLines(lines, controllers) {
  const found = matching(controllers);
  byId('overview').classList.toggle('searching', query() !== '');
  const allNamed = query() !== '' || controllers.length <= MOST_NAMED ||
    [...lines.values()].every((members) => members.length <= MOST_NAMED_ON_A_LINE);
  show(byId('lines'), [...Map.groupBy(found, lineOf)].map(([name, some]) => lineRow(name, lines.get(name), some, allNamed)));
  const hint = allNamed ? 'Choose a controller to look inside' : 'Choose a line to see its controllers by name';
  write(byId('lines-note'), query() ? `${number(found.length)} of ${count(controllers.length, 'controller')} match “${query()}”` : hint);
}

/** The first figure comes as soon as there are two overviews. */
function countLoad() {
  counted ??= latest;
  const elapsedMs = latest.time - counted.time;
  if (elapsedMs <= (busy.size > 0 ? LOAD_EVERY_MS : 0)) return;
  const earlier = new Map(counted.controllers.map((each) => [each.name, each]));
  const scanMs = new Map();
  for (const { name, primary, scan_ns: total } of latest.controllers) {
    const before = earlier.get(name);
    if (before?.primary !== primary || !(total > before.scan_ns)) continue;
    scanMs.set(primary, (scanMs.get(primary) ?? 0) + (total - before.scan_ns) / 1e6);
  }
  busy = new Map(latest.hosts.map(({ name, cores }) => [name, (scanMs.get(name) ?? 0) / elapsedMs / cores]));
  counted = latest;
}

function hostTile(host, { primaries, standbys }, mostCopies) {
  const part = (copies) => {
    const bar = html('i');
    bar.style.width = `${(100 * copies) / mostCopies}%`;
    return bar;
  };
  const load = busy.has(host.name) ? `${(100 * busy.get(host.name)).toFixed(0)}%` : '';
  const kill = html('button', { 'data-kill': host.name, 'aria-label': `Kill ${host.name}` }, 'kill');
  return html('div', { class: `host ${host.tone}`, 'data-key': host.name },
    html('div', {}, html('button', { 'data-host': host.name }, host.name), mayKill() && host.up ? kill : ''),
    html('div', {},
      html('small', {}, host.up ? `${primaries} + ${standbys}` : host.text),
      html('small', {}, !host.up ? '' : host.tone === 'normal' ? load : host.text)),
    html('div', { class: 'bar' }, ...host.up ? [part(primaries), part(standbys)] : []));
}

function drawHosts(hosts) {
  const copies = new Map(hosts.map(({ name }) => [name, { primaries: 0, standbys: 0 }]));
  for (const { primary, standbys } of latest.controllers) {
    if (primary !== null) copies.get(primary).primaries += 1;
    for (const standby of standbys) copies.get(standby).standbys += 1;
  }
  const most = Math.max(1, ...[...copies.values()].map((each) => each.primaries + each.standbys));
  show(byId('hosts'), hosts.map((host) => hostTile(host, copies.get(host.name), most)));
}

function drawPanels() {
  const controllers = latest.controllers.map((each) => ({ ...each, ...judgeController(each) }));
  const hosts = latest.hosts.map((each) => ({ ...each, ...judgeHost(each) }));
  const lines = Map.groupBy(controllers, lineOf);
  drawVerdict(lines, controllers, hosts);
  drawLines(lines, controllers);
  showAdvice(byId('attention'), findTroubles(latest, controllers, hosts), latest);
  drawHosts(hosts);
}

/** Each machine on show costs its host two reads a second, so outside a demo one must ask for them. */
function drawMachines() {
  const line = chosenLine ?? (latest.demo ? latest.controllers.map(lineOf)[0] : undefined);
  const members = latest.controllers.filter((each) => lineOf(each) === line);
  reveal(byId('machines-panel'), showMachines(byId('machines'), members));
  write(byId('machines-line'), `${ageOfMachines()}, one of each kind on ${line}`);
}

export function drawOverview(overview) {
  latest = overview;
  countLoad();
  const sources = JSON.stringify([overview, chosenLine, query(), counted.time, mayKill()],
    (key, value) => (RESTLESS.has(key) ? undefined : value));
  if (sources !== drawn) drawPanels();
  drawn = sources;
  showHistory(byId('overview'));
  drawMachines();
}

byId('overview').addEventListener('click', ({ target }) => {
  const { line, host, kill } = target.dataset;
  if (line !== undefined) {
    chosenLine = line === chosenLine ? undefined : line;
    drawOverview(latest);
  }
  if (host !== undefined) searchFor(query() === host.toLowerCase() ? '' : host);
  if (kill !== undefined) killHost(kill).catch((error) => alert(`${kill} ${error.status ? 'was not killed' : 'has not answered, and may yet be killed'}: ${error.message}`));
});
