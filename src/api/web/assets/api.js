// Calls to the hosts. The page asks one host about the plant, and moves on when that one is silent.

const TIMEOUT_MS = 2500;
/** A host that is well gives an overview within this time, even while others are silent. */
const HEAD_START_MS = 800;
/** Each overview makes its host ask all the others, so only these few are tried before the rest. */
const NEXT_HOSTS = 3;
/** A host gives up on a change that it passes on before this. */
const CHANGE_TIMEOUT_MS = 20_000;
/** A host waits for a capture that is still being recorded, and reads it from its disk. */
const CAPTURE_TIMEOUT_MS = 20_000;
const LOOK_EVERY_MS = 100;
const SILENCES_SHOWN_FOR_MS = 30_000;
const MISS_SHOWN_FOR_MS = 15_000;

/** A host answered, and said no. */
class Refusal extends Error {
  constructor(status, message, host) {
    super(message);
    this.status = status;
    this.host = host;
  }
}

let hosts = [];
let controllers = [];
/** By controller, when its count of late outputs last grew. */
const missedAt = new Map();
/** By controller and primary, the last such count and its time. */
const lateGaps = new Map();
/** By host: its process when it last answered, and when that last came back from two silences. */
const returns = new Map();
let current = location.host;

export const hasToken = () => sessionStorage.getItem('token') !== null;
export const setToken = (token) => sessionStorage.setItem('token', token.trim());
export const forgetToken = () => sessionStorage.removeItem('token');

const nameOf = (address) => hosts.find((host) => host.address === address)?.name ?? address;

/** The name of the host that is being asked, or the address that the page was opened with. */
export const source = () => nameOf(current);

async function request(address, path, { method, headers, body, timeoutMs = TIMEOUT_MS, signal } = {}) {
  // Each refused request would be an event in the history.
  if (!hasToken()) throw new Error('nobody is signed in');
  // Each browser has words of its own for these, which name no host.
  const explain = (error) => {
    if (error.name === 'SyntaxError') throw new Error(`${nameOf(address)} gave an answer that cannot be read`);
    throw new Error(`${nameOf(address)} ${error.name === 'TypeError' ? 'cannot be reached' : 'did not answer in time'}`);
  };
  const response = await fetch(`${location.protocol}//${address}${path}`, {
    method,
    body,
    headers: { ...headers, Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    signal: signal ?? AbortSignal.timeout(timeoutMs),
  }).catch(explain);
  if (response.ok) return response.json().catch(explain);
  const { message = response.statusText } = await response.json().catch(() => ({}));
  throw new Refusal(response.status, message, nameOf(address));
}

/** Closes the connection as soon as `isUseless` holds. */
function requestUntil(isUseless, address, path, options) {
  const attempt = new AbortController();
  const watch = setInterval(() => {
    if (isUseless()) attempt.abort();
  }, LOOK_EVERY_MS);
  return request(address, path, { ...options, signal: attempt.signal }).finally(() => clearInterval(watch));
}

const addressOf = (name) => hosts.find((host) => host.name === name).address;
const tagsPath = (controller) => `/v1/controllers/${encodeURIComponent(controller)}/tags`;

/**
 * Tries each host once, those that were last up first, and waits for no silent one before it tries
 * more. Throws if none answers: a refusal, if there was any.
 */
async function askAnyHost(path, options) {
  const others = hosts.toSorted((a, b) => b.up - a.up).map((host) => host.address).filter((each) => each !== current);
  const ask = (address) => request(address, path, options).then(
    (body) => ({ address, body }),
    (error) => (error.status === 401 ? { error } : Promise.reject(error)));
  const asked = [];
  let answer;
  for (const wave of [[current], others.slice(0, NEXT_HOSTS), others.slice(NEXT_HOSTS)]) {
    asked.push(...wave.map(ask));
    const patience = new Promise((resolve) => { setTimeout(resolve, HEAD_START_MS); });
    answer = await Promise.race([Promise.any(asked).catch(() => undefined), patience]);
    if (answer) break;
  }
  answer ??= await Promise.any(asked).catch(({ errors }) => ({ error: errors.find(({ status }) => status) ?? errors[0] }));
  if (answer.error) throw answer.error;
  return turnTo(answer);
}

function turnTo({ address, body }) {
  current = address;
  return body;
}

export const fetchOverview = async () => remember(await askAnyHost('/v1/overview'));

/** Each primary has a count of its own, so only two counts of the same one are compared. */
function markMisses(latest) {
  for (const each of latest) {
    const key = `${each.name} ${each.primary}`;
    const before = lateGaps.get(key);
    const isRecent = Date.now() - before?.time < MISS_SHOWN_FOR_MS;
    if (isRecent && each.late_gaps > before.count) missedAt.set(each.name, Date.now());
    lateGaps.set(key, { count: each.late_gaps ?? 0, time: Date.now() });
    if (Date.now() - missedAt.get(each.name) < MISS_SHOWN_FOR_MS) each.missed_lately = true;
  }
}

/** A host that freezes again and again answers most overviews. A restart does not count. */
function markSilences(latest) {
  const wasSilent = new Set(hosts.filter(({ up }) => !up).map(({ name }) => name));
  for (const each of latest.filter(({ up }) => up)) {
    const known = returns.get(each.name);
    let times = [];
    if (known && known.pid === each.pid) times = wasSilent.has(each.name) ? [Date.now(), known.times[0]] : known.times;
    returns.set(each.name, { pid: each.pid, times });
    each.often_silent = Date.now() - times[1] < SILENCES_SHOWN_FOR_MS;
  }
}

const numberOf = (address) => address.split(':')[0].split('.').reduce((sum, part) => 256 * sum + Number(part), 0);

/** Of a host's two addresses, the one in the page's own network shares more leading bits with it. */
function keepToOwnNetwork(latest) {
  if (!latest.some((each) => [each.address, each.other_address].includes(location.host))) return;
  const distance = (address) => (numberOf(address) ^ numberOf(location.host)) >>> 0;
  for (const each of latest) {
    if (each.other_address && distance(each.other_address) < distance(each.address)) each.address = each.other_address;
  }
}

function remember(overview) {
  keepToOwnNetwork(overview.hosts);
  markSilences(overview.hosts);
  markMisses(overview.controllers);
  ({ hosts, controllers } = overview);
  return overview;
}

/** The newest events of the plant, or of one controller, oldest first. */
export function fetchEvents(controller, limit) {
  return request(current, `/v1/events?${new URLSearchParams({ limit, ...controller ? { controller } : { grouped: 1 } })}`);
}

export async function listTags(controller) {
  return (await request(current, tagsPath(controller))).tags;
}

export const statusOf = (controller) => controllers.find(({ name }) => name === controller);

/** Asks the primary itself, since a host that relays a read keeps asking others while it waits. */
function readFromPrimary(controller, path) {
  const { primary, period_ms: period } = statusOf(controller);
  if (primary === null) throw new Error('it has no primary');
  // A read waits for a scan, and giving up sooner would leave reads piling up on the host.
  const timeout = AbortSignal.timeout(TIMEOUT_MS + 3 * period);
  const hasMoved = () => (statusOf(controller)?.primary ?? primary) !== primary;
  return requestUntil(() => timeout.aborted || hasMoved(), addressOf(primary), path, { headers: { 'Vplc-Direct': '1' } });
}

/** How much longer than other calls a read of its tags may take on a sound plant. */
export const waitForScanMs = (controller) => 2 * (statusOf(controller)?.period_ms ?? 0);

export async function readTags(controller, tags) {
  const path = `${tagsPath(controller)}/${encodeURIComponent(tags.join(';'))}`;
  return (await readFromPrimary(controller, path)).values;
}

/** Pairs of a tag and the value that it is forced to. */
export async function listForces(controller) {
  if (!statusOf(controller).forces) return [];
  const path = `/v1/controllers/${encodeURIComponent(controller)}/forces`;
  const { tags = [], values } = await readFromPrimary(controller, path);
  return tags.map(({ name }, index) => [name, values[index]]);
}

export function fetchSeat(host, controller) {
  return request(addressOf(host), `/v1/host/controllers/${encodeURIComponent(controller)}`);
}

/** The host that last had the scans that were asked for. */
let keeper;

/**
 * Asks a host that has recorded the controller's scans. Only its primary has the live ones. Any of
 * its hosts may have a capture, or the last scans of a controller with no primary.
 */
export async function askCopies(controller, route, query) {
  const { primary, standbys } = statusOf(controller);
  const path = `/v1/host/controllers/${encodeURIComponent(controller)}/${route}?${new URLSearchParams(query)}`;
  if (primary && !query.saved) return request(addressOf(primary), path);
  const up = hosts.filter((host) => host.up).map(({ name }) => name);
  let failure;
  for (const name of new Set([keeper, primary, ...standbys, ...up].filter((each) => up.includes(each)))) {
    try {
      const answer = await request(addressOf(name), path, { timeoutMs: CAPTURE_TIMEOUT_MS });
      keeper = name;
      return answer;
    } catch (error) {
      if ([400, 401, 429].includes(error.status)) throw error;
      failure ??= error;
    }
  }
  throw failure ?? new Error('no host is up');
}

export function callRecorder(controller, route, method, body) {
  const options = { method, body, headers: { 'Vplc-User': 'the web page' }, timeoutMs: CAPTURE_TIMEOUT_MS };
  return request(current, `/v1/controllers/${encodeURIComponent(controller)}/${route}`, options);
}

export const mayOperate = async () => (await request(current, '/v1/token')).operate;

/** The token that was last asked about, and the answer. */
let rights = {};

/** False until a host has said so. */
export function isOperator() {
  const token = sessionStorage.getItem('token');
  if (rights.token !== token) {
    const asked = rights = { token };
    mayOperate().then((operate) => { asked.operate = operate; }, () => { asked.token = undefined; });
  }
  return Boolean(rights.operate);
}

/** Repeats the call at the next host whenever the page turns from one that has fallen silent. */
async function sendChange(path, options) {
  const timeout = AbortSignal.timeout(options.timeoutMs);
  for (let isRepeat = false; ; isRepeat = true) {
    const address = current;
    try {
      // A host that thaws makes no change whose connection has been closed.
      return await requestUntil(() => current !== address || timeout.aborted, address, path, options);
    } catch (error) {
      const isUnanswered = error.status === undefined && !timeout.aborted;
      if (isUnanswered && current === address) await askAnyHost('/v1/token').catch(() => {});
      // The refusal of a repeat says nothing of the attempt before it.
      if (!isUnanswered || current === address) throw isRepeat ? new Error(error.message) : error;
    }
  }
}

/**
 * Gives a function that makes the change, at most once. Its id is from now, so a start that is made
 * later ends no stop or fault that came in between.
 */
export async function prepareChange(controller, verb, body) {
  const asked = performance.now();
  const path = `/v1/controllers/${encodeURIComponent(controller)}`;
  const timeoutMs = CHANGE_TIMEOUT_MS + 3 * statusOf(controller).period_ms;
  const headers = { 'Vplc-User': 'the web page' };
  // A stop must not depend on an earlier call.
  if (verb !== 'stop') {
    const { id, stopped_for: stoppedForNs } = await askAnyHost(`${path}/id`, { timeoutMs });
    if (verb !== 'reset' && stoppedForNs / 1e6 < performance.now() - asked) {
      throw new Error('a stop or fault may have come after the question was opened');
    }
    headers['Idempotency-Key'] = id;
  }
  return () => sendChange(`${path}/${verb}`, { method: body ? 'PUT' : 'POST', headers, body, timeoutMs });
}

export const killHost = (host) => request(addressOf(host), '/v1/host/kill', { method: 'POST' });

/** Runs `step` again and again, one at a time, until the result is called. A hidden tab rests. */
export function repeat(step, intervalMs, hiddenIntervalMs = Infinity) {
  let stopped = false;
  (async () => {
    for (let last = 0; !stopped;) {
      const began = Date.now();
      if (!document.hidden || began - last > hiddenIntervalMs) {
        last = began;
        await step().catch(reportError);
      }
      await new Promise((resolve) => setTimeout(resolve, began + intervalMs - Date.now()));
    }
  })();
  return () => { stopped = true; };
}
