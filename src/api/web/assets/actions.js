// An operator's buttons on a controller's page. Each asks first, and acts on what was shown then.

import { isOperator, prepareChange } from './api.js';
import { byId, clock, html, reveal, set, show, write } from './dom.js';
import { leftOutputsOn } from './outputs.js';

const MAY_MOVE = 'The machine may move at once. Make sure that it is clear.';
/** An overview that comes sooner after an answer may be from before it. */
const OVERVIEW_LAG_MS = 3000;

const ACTIONS = {
  reset: {
    label: 'Reset',
    applies: (each) => each.locked_couplers,
    effect: (each) => `This releases ${each.locked_couplers.join(', ')}. ${MAY_MOVE}`,
    body: (each) => [each.epoch, each.cycle, ...each.locked_couplers].join(' '),
  },
  resume: {
    label: 'Resume',
    applies: (each) => ['lost', 'faulted'].includes(each.state),
    effect: (each) => `It keeps its retained values from ${each.state === 'lost' ? 'its last saved state' : 'before its fault'}. All other variables begin at their initial values. ${MAY_MOVE}`,
  },
  start: {
    label: 'Start',
    applies: (each) => each.state === 'stopped' && each.halts?.includes('operator'),
    effect: () => `Its program goes on from where it was stopped. ${MAY_MOVE}`,
  },
  stop: {
    label: 'Stop',
    applies: (each) => !each.halts?.includes('operator'),
    effect: (each) => (each.primary === null
      ? 'It has no running copy. Its next run will begin stopped.'
      : 'Its program pauses, and its outputs go safe. This is no emergency stop.'),
  },
};

let shown;
/** The `verb` whose success is on show, and the `time` of that answer. */
let success;
/** What the open question would do. */
let pending;
/** Counts the times that a controller's page was left or opened. */
let visits = 0;

function showOutcome(name, text, tone) {
  success = undefined;
  write(byId('outcome'), `At ${clock(Date.now())}, ${name}: ${text}`);
  set(byId('outcome'), { class: tone });
}

function ask(verb) {
  const { label, effect, body } = ACTIONS[verb];
  const { name } = shown;
  pending = { name, verb, prepared: prepareChange(name, verb, body?.(shown)).then((make) => ({ make }), (error) => ({ error })) };
  write(byId('question-title'), `${label} ${name}?`);
  write(byId('question-effect'), effect(shown));
  write(byId('confirm'), label);
  byId('question').showModal();
}

/** Stays on every page, until it is dismissed. */
function showMissed(text) {
  reveal(byId('missed'), true);
  write(byId('missed-text'), `${byId('missed-text').textContent} At ${clock(Date.now())}, ${text}`);
}

async function carryOut({ name, verb, prepared }) {
  const visit = visits;
  const report = (text, tone) => {
    if (visit === visits && !byId('controller').hidden) showOutcome(name, text, tone);
    else if (tone === 'alarm') showMissed(`${ACTIONS[verb].label} of ${name}: ${text}`);
  };
  report('Waiting for the answer', 'normal');
  const { make, error } = await prepared;
  if (error) {
    report(`Not done: ${error.message}`, 'alarm');
    return;
  }
  try {
    const { message, values: stillLocked } = await make();
    const isWhole = !stillLocked && !leftOutputsOn(message ?? '');
    report(message, isWhole ? 'normal' : 'alarm');
    if (isWhole) success = { verb, time: Date.now() };
  } catch ({ status, message }) {
    const isKnown = status < 500 || status === 503;
    report(`${isKnown ? 'Not done' : 'The outcome is unknown'}: ${message}`, 'alarm');
  }
}

function clearOutcome() {
  success = undefined;
  write(byId('outcome'), '');
}

export function closeActions() {
  visits += 1;
  byId('question').close();
  clearOutcome();
}

export function showActions(controller, plant) {
  // What is on offer again has been undone.
  if (success && plant.time > success.time + OVERVIEW_LAG_MS && ACTIONS[success.verb].applies(controller)) clearOutcome();
  shown = controller;
  const offered = Object.entries(ACTIONS).filter(([, { applies }]) => isOperator() && !plant.stale && applies(controller));
  show(byId('actions'), offered.map(([verb, { label }]) => html('button', { type: 'button', 'data-key': verb }, `${label}…`)));
  reveal(byId('actions'), offered.length > 0);
}

byId('actions').addEventListener('click', ({ target }) => {
  if (target.dataset.key) ask(target.dataset.key);
});
byId('dismiss').addEventListener('click', () => {
  write(byId('missed-text'), '');
  reveal(byId('missed'), false);
});
byId('cancel').addEventListener('click', () => byId('question').close());
byId('confirm').addEventListener('click', () => {
  byId('question').close();
  carryOut(pending);
});
