// The first screen: is every line running, and is it protected?

import { killHost } from './api.js';
import { byId, controllerLink, count, figure, html, number, set, show } from './dom.js';
import { isRunning, judgeController, judgeHost, lineOf, severity, worst } from './health.js';
import { showMachines } from './machines.js';
import { drawTimeline } from './timeline.js';

const MOST_TROUBLES = 9;
/** Up to this many controllers on every line, there is room for their names. */
const MOST_NAMED = 6;

let chosenLine;
let latest;
/** The overview before `latest`, from which the hosts' load is worked out. */
let earlier;

function headline(lines, controllers) {
  const linesWith = (test) => [...lines.values()].filter((line) => line.some(test)).length;
  const halted = linesWith((each) => !isRunning(each));
  if (halted > 0) return `Controllers are not running on ${halted} of ${count(lines.size, 'line')}`;
  const cutOff = linesWith((each) => each.silent_couplers);
  if (cutOff > 0) return `Couplers are silent on ${cutOff} of ${count(lines.size, 'line')}`;
  const headless = controllers.filter((each) => each.primary === null).length;
  if (headless > 0) return `Waiting for a primary on ${count(headless, 'controller')}`;
  const alone = controllers.filter((each) => each.state === 'degraded').length;
  if (alone > 0) return `Every line is running, with ${count(alone, 'controller')} unprotected`;
  return 'Every line is running and protected';
}

function drawVerdict(lines, controllers, hosts) {
  set(byId('verdict'), { class: `panel ${worst([...controllers, ...hosts])}` });
  byId('headline').textContent = headline(lines, controllers);
  const counted = (state) => {
    const found = controllers.filter((each) => each.state === state);
    return figure(number(found.length), state, state === 'protected' ? 'normal' : worst(found));
  };
  const up = hosts.filter((host) => host.up).length;
  show(byId('counts'), [
    ...['protected', 'degraded', 'starting', 'stopped', 'faulted', 'lost'].map(counted),
    figure(`${up} / ${hosts.length}`, 'hosts up', up < hosts.length ? 'alarm' : 'normal'),
  ]);
}

function lineRow(name, controllers, named) {
  const troubled = controllers.filter((each) => each.tone !== 'normal').length;
  const cells = controllers.map((each) =>
    html('a', {
      class: `cell ${named ? 'named' : 'mark'} ${each.tone}`,
      href: controllerLink(each.name),
      title: `${each.name}: ${each.text}`,
    }, named ? each.name : ''));
  return html('div', { class: 'line' },
    html('button', { 'data-line': name, 'aria-pressed': name === chosenLine }, name),
    html('div', { class: 'cells' }, ...cells),
    html('small', { class: worst(controllers) },
      troubled > 0 ? `${troubled} of ${controllers.length} in trouble` : `${controllers.length} running`));
}

function drawAttention(controllers, hosts) {
  const troubles = [...hosts, ...controllers]
    .filter((each) => each.tone !== 'normal')
    .sort((a, b) => severity(b.tone) - severity(a.tone));
  const rows = troubles.slice(0, MOST_TROUBLES).map((each) =>
    html('li', { class: each.tone },
      html('a', 'state' in each ? { href: controllerLink(each.name) } : {}, each.name),
      html('small', {}, each.text)));
  const rest = troubles.slice(MOST_TROUBLES);
  if (rest.length > 0) rows.push(html('li', { class: worst(rest) }, `and ${number(rest.length)} more`));
  show(byId('attention'), rows.length > 0 ? rows : [html('li', {}, 'Nothing')]);
}

/** By host: its copies, and the time that its primaries have scanned for since `earlier`. */
function loads() {
  const found = new Map(latest.hosts.map(({ name }) => [name, { primaries: 0, standbys: 0, busyMs: 0 }]));
  latest.controllers.forEach((controller, index) => {
    if (controller.standby !== null) found.get(controller.standby).standbys += 1;
    if (controller.primary === null) return;
    const load = found.get(controller.primary);
    load.primaries += 1;
    const before = earlier?.controllers[index];
    if (before?.primary === controller.primary && controller.scan_ns > before.scan_ns) {
      load.busyMs += (controller.scan_ns - before.scan_ns) / 1e6;
    }
  });
  return found;
}

function hostTile(host, { primaries, standbys, busyMs }, mostCopies) {
  const part = (copies) => {
    const bar = html('i');
    bar.style.width = `${(100 * copies) / mostCopies}%`;
    return bar;
  };
  const percent = earlier ? (100 * busyMs) / (latest.time - earlier.time) / host.cores : 0;
  const serving = host.up && !host.draining;
  const kill = html('button', { 'data-kill': host.name, 'aria-label': `Kill ${host.name}` }, 'kill');
  const title = [host.name, host.rack, host.address, host.text].filter(Boolean).join(', ');
  return html('div', { class: `host ${host.tone}`, title },
    html('div', {}, html('b', {}, host.name), latest.demo && host.up ? kill : ''),
    html('div', {},
      html('small', {}, host.up ? `${primaries} + ${standbys}` : 'down'),
      html('small', {}, serving ? `${percent.toFixed(0)}%` : host.up ? 'draining' : '')),
    html('div', { class: 'bar' }, ...host.up ? [part(primaries), part(standbys)] : []));
}

function drawHosts(hosts) {
  const load = loads();
  const most = Math.max(1, ...[...load.values()].map((each) => each.primaries + each.standbys));
  show(byId('hosts'), hosts.map((host) => hostTile(host, load.get(host.name), most)));
}

export function drawOverview(overview) {
  if (overview !== latest) [earlier, latest] = [latest, overview];
  const controllers = overview.controllers.map((each) => ({ ...each, ...judgeController(each) }));
  const hosts = overview.hosts.map((each) => ({ ...each, ...judgeHost(each) }));
  const lines = Map.groupBy(controllers, lineOf);
  if (!lines.has(chosenLine)) [chosenLine] = lines.keys();

  drawVerdict(lines, controllers, hosts);
  const named = [...lines.values()].every((members) => members.length <= MOST_NAMED);
  show(byId('lines'), [...lines].map(([name, members]) => lineRow(name, members, named)));
  drawAttention(controllers, hosts);
  drawHosts(hosts);
  drawTimeline();
  byId('machines-line').textContent = `Live, one of each kind on ${chosenLine}`;
  byId('machines-panel').hidden = !showMachines(byId('machines'), lines.get(chosenLine) ?? []);
}

byId('overview').addEventListener('click', ({ target }) => {
  const { line, kill } = target.dataset;
  if (line !== undefined) {
    chosenLine = line;
    drawOverview(latest);
  }
  if (kill !== undefined) killHost(kill).catch((error) => alert(`${kill} was not killed: ${error.message}`));
});
