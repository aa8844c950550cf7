// The list of what to do. A host's death touches dozens of controllers alike, so they share an entry.

import { controllerLink, html, number, reveal, show, someOf } from './dom.js';
import { severity } from './health.js';
import { aboutOutputs } from './outputs.js';
import { CONTROLLER_TROUBLES, HOST_TROUBLES, REFUSING_PLANT, SILENT_PLANT } from './troubles.js';

const NAMES_SHOWN = 3;
const COMMANDS_SHOWN = 2;

const quoted = (word) => (/^[\w.][\w.-]*$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

function command(words, plant) {
  const [verb, ...rest] = words.split(' ');
  const parts = ['vplc', verb, quoted(plant.description ?? 'plant.toml'), ...rest];
  // A line may break between words, but not at a name's hyphens.
  const code = html('code', {}, ...parts.flatMap((part) => [' ', html('span', {}, part)]).slice(1));
  return html('div', { class: 'command', 'data-key': words },
    code, html('button', { 'data-copy': '', 'aria-label': `Copy ${code.textContent}` }, 'Copy'));
}

function step([text, commandOf, applies], items, plant) {
  const commands = new Set(commandOf ? items.map((each) => commandOf(each, items)).filter(Boolean) : []);
  if ((commandOf && commands.size === 0) || applies?.(items, plant) === false) return [];
  const rows = [...commands].map((words) => command(words, plant));
  return html('li', { 'data-key': text }, text, ...someOf(rows, COMMANDS_SHOWN, (more) => `${number(more)} more like this`));
}

function subject(item, { detail }) {
  const name = 'state' in item ? html('a', { href: controllerLink(item.name) }, item.name) : html('b', {}, item.name);
  return html('div', { class: 'subject', 'data-key': item.name }, name, ' ', html('span', {}, detail?.(item) ?? ''));
}

function entry({ kind, items, key }, plant) {
  const names = items.filter(({ name }) => name).map((each) => subject(each, kind));
  return html('li', { class: `trouble ${kind.tone}`, 'data-key': key },
    html('div', {}, html('h3', {}, kind.title(items)), ...someOf(names, NAMES_SHOWN, (more) => `${number(more)} more`)),
    html('p', { class: 'effect' }, kind.effect, kind.halts ? ` ${aboutOutputs(items)}` : ''),
    html('ol', {}, ...kind.steps.flatMap((each) => step(each, items, plant))));
}

/** Of these controllers and hosts, the worst first. */
export function findTroubles(plant, controllers, hosts) {
  if (plant.stale && plant.refusal) {
    return [{ kind: REFUSING_PLANT, items: [{ name: plant.refusal.host, refusal: plant.refusal.message }], key: 'refusing' }];
  }
  if (plant.stale) return [{ kind: SILENT_PLANT, items: [{}], key: 'silent' }];
  const among = (kinds, items) => kinds.map((kind) => ({ kind, items: items.filter(kind.applies) }));
  return [...among(CONTROLLER_TROUBLES, controllers), ...among(HOST_TROUBLES, hosts)]
    .map((found, key) => ({ ...found, key }))
    .filter(({ items }) => items.length > 0)
    .sort((a, b) => severity(b.kind.tone) - severity(a.kind.tone));
}

export function showAdvice(list, troubles, plant) {
  if (troubles.length === 0 && list.contains(document.activeElement)) {
    list.closest('main').querySelector('h1').focus({ preventScroll: true });
  }
  reveal(list.parentNode, troubles.length > 0);
  show(list, troubles.map((each) => entry(each, plant)));
}

// The text stays selected, which shows what was copied, and serves where the clipboard is refused.
document.addEventListener('click', ({ target }) => {
  if (!target.matches('[data-copy]')) return;
  const code = target.previousElementSibling;
  getSelection().selectAllChildren(code);
  navigator.clipboard?.writeText(code.textContent).catch(() => {});
});
