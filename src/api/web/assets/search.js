// Finds controllers by their name, line, hosts or state.

import { byId, controllerLink } from './dom.js';

const box = byId('search');
const words = () => box.value.toLowerCase().split(/\s+/).filter(Boolean);

export const query = () => words().join(' ');

/** Keeps those that have every word. They must have been judged. */
export function matching(items) {
  const wanted = words();
  return items.filter(({ name, line, primary, standbys, text }) => {
    const known = [name, line, primary, ...standbys, text].join(' ').toLowerCase();
    return wanted.every((word) => known.includes(word));
  });
}

export function searchFor(text) {
  box.value = text;
  box.dispatchEvent(new Event('input'));
}

/** `redraw` is called whenever the words change. */
export function listenToSearch(redraw) {
  box.addEventListener('input', () => {
    if (location.hash) history.pushState(null, '', '#');
    redraw();
  });
  box.form.addEventListener('submit', (event) => {
    event.preventDefault();
    const cells = [...byId('lines').querySelectorAll('.cell')];
    const exact = cells.length === 1 ? cells[0] : cells.find(({ dataset }) => dataset.key.toLowerCase() === query());
    if (!exact) {
      cells[0]?.focus();
      return;
    }
    box.value = '';
    location.hash = controllerLink(exact.dataset.key);
  });
  addEventListener('keydown', (event) => {
    if (event.key !== '/' || event.target.matches('input')) return;
    event.preventDefault();
    box.select();
    box.focus();
  });
}
