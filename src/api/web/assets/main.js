// Signs in, keeps the overview fresh, and shows the view that the address names.

import { findTroubles } from './advice.js';
import { fetchOverview, forgetToken, hasToken, repeat, setToken, source } from './api.js';
import { closeController, drawController } from './controller.js';
import { byId, clock, reveal, write } from './dom.js';
import { judgeBy } from './freshness.js';
import { drawOverview } from './overview.js';
import { closeProgram, showProgram } from './program.js';
import { listenToSearch } from './search.js';

const REFRESH_MS = 1000;
/** A hidden tab still shows trouble in its title. */
const HIDDEN_REFRESH_MS = 10_000;
/** From a request for an overview, since a hidden tab seldom makes one. */
const STALE_AFTER_MS = 3000;
const WAITING_AFTER_MS = 1000;
const NO_TOKEN = "That is not one of this plant's tokens, or it has been revoked.";
const LONGEST_TOKEN = 1000;

let overview;
/** When the first request was made that has not brought an overview. */
let askingSince;
/** The controller or program on show. It is empty for the overview. */
let shown;

const fragment = () => new URLSearchParams(location.hash.slice(1));

function draw() {
  if (fragment().has('token')) {
    const token = fragment().get('token');
    history.replaceState(null, '', location.pathname);
    signIn(token);
  }
  judgeBy(overview);
  const chosen = fragment().get('controller');
  const controller = overview?.controllers.find(({ name }) => name === chosen);
  const program = controller ? undefined : overview?.controllers.find(({ name }) => name === fragment().get('program'));
  const missing = overview && !controller && !program && (chosen ?? fragment().get('program'));
  write(byId('missing'), missing ? `This plant has no controller “${missing}”.` : '');
  reveal(byId('missing'), missing);
  reveal(byId('sign-in'), !hasToken());
  reveal(byId('sign-out'), hasToken());
  reveal(byId('search-form'), overview);
  reveal(byId('overview'), overview && !controller && !program);
  reveal(byId('program'), program);
  if (program) showProgram(program);
  else closeProgram();
  reveal(byId('controller'), controller);
  if (controller) {
    drawController(controller, overview);
  } else {
    closeController();
    if (overview && !program) drawOverview(overview);
  }
  // The link or the form that was used is hidden now, and would leave the keyboard nowhere.
  const subject = controller?.name ?? (program ? `program of ${program.name}` : overview && '');
  if (subject !== shown && (subject || document.activeElement !== byId('search'))) {
    byId(controller ? 'controller-name' : program ? 'program-name' : overview ? 'headline' : 'token').focus();
  }
  shown = subject;
  const troubles = overview ? findTroubles(overview, overview.controllers, overview.hosts) : [];
  const worst = troubles.slice(0, 1).map(({ kind, items }) => kind.title(items));
  write(document.querySelector('title'), [...worst, overview?.plant, 'vplc'].filter(Boolean).join(' · '));
}

function drawFreshness() {
  const stale = overview && Date.now() - askingSince > STALE_AFTER_MS;
  document.body.classList.toggle('stale', Boolean(stale));
  if (overview && Date.now() - askingSince > WAITING_AFTER_MS) write(byId('source'), `Waiting since ${clock(overview.time)}`);
  if (!stale) return;
  overview.stale = true;
  write(byId('source'), `${overview.refusal ? 'No overview' : 'No host has answered'} since ${clock(overview.time)}`);
  draw();
}

/** A host would not even read a request with a far longer one. */
function signIn(token) {
  if (token.length > LONGEST_TOKEN) signOut(NO_TOKEN);
  else setToken(token);
}

function signOut(problem) {
  forgetToken();
  overview = undefined;
  for (const id of ['source', 'plant-name']) write(byId(id), '');
  write(byId('sign-in-problem'), problem);
  draw();
}

function stopAsking() {
  askingSince = undefined;
}

/** Every host has been tried, so there is nothing to wait for. */
function giveUp() {
  askingSince = -Infinity;
}

async function refresh() {
  if (!hasToken()) return;
  askingSince ??= Date.now();
  if (!byId('source').textContent) write(byId('source'), `Waiting for ${source()}`);
  try {
    const answer = await fetchOverview();
    stopAsking();
    if (!hasToken()) return;
    overview = { ...answer, time: Date.now() };
  } catch (error) {
    if (!hasToken()) return;
    if (!overview) byId('source').textContent = `No overview yet: ${error.message}`;
    else overview.refusal = error.status && { host: error.host, message: error.message };
    if (error.status === 401) signOut(NO_TOKEN);
    else if (!error.status) giveUp();
    drawFreshness();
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
  signIn(byId('token').value);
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
