// One controller's page.

import { closeActions, showActions } from './actions.js';
import { findTroubles, showAdvice } from './advice.js';
import { fetchSeat } from './api.js';
import { byId, figure, html, number, programLink, reveal, set, show, write } from './dom.js';
import { drawGaps } from './gaps.js';
import { judgeController, lineOf } from './health.js';
import { showHistory } from './history.js';
import { MACHINE_TAGS, showMachines } from './machines.js';
import { watchTags } from './tags.js';

/** The name of the controller on show, and the watch of its tags. */
let open;

function couplerRow({ heard, locked, ...coupler }) {
  const { name, address, input_bytes: inputs, output_bytes: outputs, watchdog_ms: watchdog } = coupler;
  const state = !heard ? 'silent' : locked ? 'locked safe' : 'valid';
  const cells = [name, address, `${inputs}, ${outputs}`, `${number(watchdog)} ms`, state];
  return html('tr', { class: state === 'valid' ? 'normal' : 'alarm' }, ...cells.map((text) => html('td', {}, text)));
}

function clearSeat(note) {
  show(byId('gaps'), []);
  show(byId('couplers'), []);
  byId('gaps-note').textContent = byId('couplers-note').textContent = note;
}

async function drawSeat({ name, primary, period_ms: period }) {
  const seat = primary && await fetchSeat(primary, name).catch(() => null);
  if (open?.name !== name) return;
  if (!seat?.primary) {
    clearSeat('No primary answers');
    return;
  }
  const longest = (seat.longest_gap_ns / 1e6 / period).toFixed(2);
  byId('gaps-note').textContent = `While ${primary} was primary, since that host started, without any time that the controller was lost. The longest was ${longest} periods`;
  show(byId('gaps'), [drawGaps(seat)]);
  const heard = seat.couplers.filter((coupler) => coupler.heard).length;
  byId('couplers-note').textContent = `${heard} of ${seat.couplers.length} heard`;
  show(byId('couplers'), seat.couplers.map(couplerRow));
}

export function closeController() {
  open?.tags.stop();
  open = undefined;
  closeActions();
}

export function drawController(controller, plant) {
  if (open?.name !== controller.name) {
    closeController();
    clearSeat('');
    const favourites = controller.model ? MACHINE_TAGS : [];
    open = { name: controller.name, tags: watchTags(controller.name, favourites) };
  }
  open.tags.draw();
  const { tone, text } = plant.stale ? { tone: 'alarm', text: 'unknown' } : judgeController(controller);
  set(byId('summary'), { class: `panel ${tone}` });
  write(byId('controller-name'), controller.name);
  set(byId('to-program'), { href: programLink(controller.name) });
  const troubles = findTroubles(plant, [controller], []);
  // Its own trouble most often comes from theirs.
  if (troubles.length > 0 && !plant.stale) troubles.push(...findTroubles(plant, [], plant.hosts));
  showAdvice(byId('own-advice'), troubles, plant);
  showActions(controller, plant);
  showHistory(byId('controller'), controller.name);
  show(byId('facts'), [
    figure(text, 'state', tone),
    figure(lineOf(controller), 'line'),
    figure(`${number(controller.period_ms)} ms`, 'period'),
    figure(controller.primary ?? 'none', 'primary'),
    figure(controller.standbys.join(', ') || 'none', controller.standbys.length > 1 ? 'standbys' : 'standby'),
    figure(controller.primary === null && controller.cycle === 0 ? 'unknown' : number(controller.cycle), 'cycle'),
  ]);
  reveal(byId('machine'), showMachines(byId('machine'), [controller]));
  drawSeat(controller);
}
