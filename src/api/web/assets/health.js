// How bad the state of a controller or a host is, in a word or two.

import { CONTROLLER_TROUBLES, HOST_TROUBLES } from './troubles.js';

const TONES = ['normal', 'warning', 'alarm'];

export const severity = (tone) => TONES.indexOf(tone);
export const worst = (items) => TONES[items.reduce((most, item) => Math.max(most, severity(item.tone)), 0)];

export const isRunning = ({ state }) => state === 'protected' || state === 'degraded';

function judge(kinds, item, whenWell) {
  const kind = kinds.find(({ applies }) => applies(item));
  return kind ? { tone: kind.tone, text: kind.label(item) } : { tone: 'normal', text: whenWell };
}

/** A trouble of its I/O does not hide why the program does not run. */
export function judgeController(controller) {
  const worstOne = judge(CONTROLLER_TROUBLES, controller, controller.state === 'degraded' ? 'no standby wanted' : controller.state);
  const halt = CONTROLLER_TROUBLES.find(({ halts, applies }) => halts && applies(controller))?.label(controller);
  return halt && halt !== worstOne.text ? { ...worstOne, text: `${halt}, ${worstOne.text}` } : worstOne;
}

export const judgeHost = (host) => judge(HOST_TROUBLES, host, 'up');

export const lineOf = (controller) => controller.line || 'Unassigned';
