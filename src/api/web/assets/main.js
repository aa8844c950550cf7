// Signs in, keeps the overview fresh, and shows the view that the address names.

import { findTroubles } from './advice.js';
import { fetchOverview, forgetToken, hasToken, repeat, setToken, source } from './api.js';
import { closeController, drawController } from './controller.js';
import { byId, clock, reveal, write } from './dom.js';
import { drawOverview } from './overview.js';
import { listenToSearch } from './search.js';

const REFRESH_MS = 1000;
/** A hidden tab still shows trouble in its title. */
const HIDDEN_REFRESH_MS = 10_000;
const STALE_AFTER_MS = 4000;

let overview;
/** The controller on show, if any. */
let shown;

const fragment = () => new URLSearchParams(location.hash.slice(1));

function draw() {
  if (fragment().has('token')) {
    setToken(fragment().get('token'));
    history.replaceState(null, '', location.pathname);
  }
  const chosen = fragment().get('controller');
  const controller = overview?.controllers.find(({ name }) => name === chosen);
  reveal(byId('sign-in'), !hasToken());
  reveal(byId('sign-out'), hasToken());
  reveal(byId('search-form'), overview);
  reveal(byId('overview'), overview && !controller);
  reveal(byId('controller'), controller);
  if (controller) {
    drawController(controller, overview);
  } else {
    closeController();
    if (overview) drawOverview(overview);
  }
  // The link that was followed is hidden now, and would leave the keyboard nowhere.
  if (controller?.name !== shown && (controller || document.activeElement !== byId('search'))) {
    byId(controller ? 'controller-name' : 'headline').focus();
  }
  shown = controller?.name;
  const troubles = overview ? findTroubles(overview, overview.controllers, overview.hosts) : [];
  const worst = troubles.slice(0, 1).map(({ kind, items }) => kind.title(items));
  write(document.querySelector('title'), [...worst, overview?.plant, 'vplc'].filter(Boolean).join(' · '));
}

function drawFreshness() {
  const stale = overview && Date.now() - overview.time > STALE_AFTER_MS;
  document.body.classList.toggle('stale', Boolean(stale));
  if (!stale || overview.stale) return;
  overview.stale = true;
  write(byId('source'), `No host has answered since ${clock(overview.time)}`);
  draw();
}

function signOut(problem) {
  forgetToken();
  overview = undefined;
  for (const id of ['source', 'plant-name']) write(byId(id), '');
  write(byId('sign-in-problem'), problem);
  draw();
}

async function refresh() {
  if (!hasToken()) return;
  try {
    const answer = await fetchOverview();
    if (!hasToken()) return;
    overview = { ...answer, time: Date.now() };
  } catch (error) {
    if (!hasToken()) return;
    if (!overview) byId('source').textContent = `No overview yet: ${error.message}`;
    if (error.status === 401) signOut("That is not one of this plant's tokens, or it has been revoked.");
    return;
  }
  write(byId('plant-name'), overview.plant);
  write(byId('source'), `Live from ${source()}`);
  document.body.classList.toggle('demo', overview.demo);
  drawFreshness();
  draw();
}

function setTheme(theme) {
  document.documentElement.dataset.theme = theme;
  localStorage.setItem('theme', theme);
}

byId('theme').addEventListener('click', () => {
  const dark = document.documentElement.dataset.theme === 'dark' ||
    (!document.documentElement.dataset.theme && matchMedia('(prefers-color-scheme: dark)').matches);
  setTheme(dark ? 'light' : 'dark');
});

byId('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  setToken(byId('token').value);
  byId('sign-in').reset();
  draw();
});

byId('sign-out').addEventListener('click', () => signOut(''));
listenToSearch(draw);
addEventListener('hashchange', draw);
setTheme(localStorage.getItem('theme') ?? '');
draw();
setInterval(drawFreshness, REFRESH_MS);
repeat(refresh, REFRESH_MS, HIDDEN_REFRESH_MS);
