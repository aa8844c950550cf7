// Which host a feed goes by, and how long it holds values back, with hosts that are only scripts.
import assert from "node:assert/strict";
import { Readable, addAbortSignal } from "node:stream";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Arrears, catchesUp } from "../src/arrears.js";
import { Feed } from "../src/feed.js";
import { Hosts } from "../src/hosts.js";
import { serviceLevel } from "../src/redundancy.js";
import { Tags } from "../src/tags.js";

const FOREVER_MS = 600000;

const lineOf = (controller, cycle, quality = "good") => ({
  time: "2027-01-06T15:07:08.480Z",
  controller,
  epoch: 8,
  cycle,
  changes: [{ tag: "Count", value: cycle, type: "DINT", quality }],
});

/** Each host answers a subscription with its lines, or with 429 if it has none. */
function feedWith(...linesByHost) {
  const namespace = {
    addressSpace: { rootFolder: {} },
    addFolder: () => ({ namespace }),
    addVariable: () => ({}),
  };
  const tags = new Tags(namespace);
  tags.expose(["a", "b"].map((controller) => ({ controller, tag: "Count" })));
  const hosts = new Hosts(linesByHost.map((_, port) => ({ name: "localhost", port })));
  hosts.preferred = 0;
  hosts.open = async (host) => {
    const lines = (linesByHost[host] || [{ message: "busy" }]).map(
      (each) => `${JSON.stringify(each)}\n`,
    );
    return Object.assign(Readable.from(lines), { statusCode: linesByHost[host] ? 200 : 429 });
  };
  return { feed: new Feed(hosts, tags, () => "token", 100), hosts, a: tags.controllers.get("a") };
}

test("it moves only to a host that hears more controllers", async () => {
  const cutOff = [lineOf("a", 1), lineOf("b", 0, "stale")];
  const { feed, hosts } = feedWith(cutOff, cutOff, [lineOf("a", 1), lineOf("b", 1)]);
  for (const line of cutOff) feed.take(line);
  await feed.moveIfBetter(1);
  assert.equal(hosts.preferred, 0);
  await feed.moveIfBetter(2);
  assert.equal(hosts.preferred, 2);
});

test("a long list of names is not moved as soon as a controller is stale", async () => {
  const cutOff = [lineOf("a", 1), lineOf("b", 0, "stale")];
  const { feed, hosts } = feedWith(cutOff, [lineOf("a", 1), lineOf("b", 1)]);
  feed.tags.expose(
    ["a", "b"].flatMap((controller) =>
      ["Count", "x".repeat(8e6)].map((tag) => ({ controller, tag })),
    ),
  );
  for (const line of cutOff) feed.take(line);
  await feed.moveIfBetter(1);
  assert.equal(hosts.preferred, 0);
  feed.lackingSince -= FOREVER_MS;
  await feed.moveIfBetter(1);
  assert.equal(hosts.preferred, 1);
});

test("a host has longer for its first line if the list is long", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { feed, hosts } = feedWith([]);
  hosts.open = () => new Promise(() => {});
  const streams = ["a.Count", "x".repeat(8e6)].map((name) => {
    const stream = new AbortController();
    feed.lines(0, [name], stream).next();
    return stream;
  });
  const givenUpAfter = async (ms) => {
    context.mock.timers.tick(ms);
    await turn();
    return streams.map((each) => each.signal.aborted);
  };
  assert.deepEqual(await givenUpAfter(5000), [true, false]);
  assert.deepEqual(await givenUpAfter(FOREVER_MS), [true, true]);
});

test("a new session waits for the scan that the plant has reached", async () => {
  const { feed, a } = feedWith(undefined, [lineOf("a", 7)]);
  const arrears = new Arrears();
  feed.take(lineOf("a", 5));
  await feed.catchUp(arrears, [a], 0);
  const seen = catchesUp(a, [arrears], FOREVER_MS).then((isCurrent) => isCurrent && a.scan.cycle);
  for (const cycle of [6, 7, 8]) {
    feed.take(lineOf("a", cycle));
    await turn();
  }
  assert.equal(await seen, 7);
  assert.equal(arrears.pending.size, 0);
});

test("a rush of logins shares streams, but none that was opened before it", async () => {
  const { feed, hosts, a } = feedWith([lineOf("a", 7)]);
  const { open } = hosts;
  const rush = () => Array.from({ length: 50 }, () => feed.catchUp(new Arrears(), [a], 0));
  let streams = 0;
  hosts.open = (host) => {
    if (++streams === 1) rush();
    return open(host);
  };
  feed.take(lineOf("a", 7));
  await Promise.all(rush());
  await feed.lastSurvey;
  assert.equal(streams, 2);
});

test("a survey does not wait for a slow controller of the one before", async () => {
  const { feed, hosts, a } = feedWith([]);
  const asked = [];
  hosts.open = async (_, { body, signal }) => {
    const stream = addAbortSignal(signal, new Readable({ read() {} }));
    for (const name of asked.push(body) === 1 ? ["a"] : ["a", "b"])
      stream.push(`${JSON.stringify(lineOf(name, 7))}\n`);
    return Object.assign(stream, { statusCode: 200 });
  };
  feed.catchUp(new Arrears(), feed.tags.controllers.values(), 0);
  await turn();
  await feed.catchUp(new Arrears(), [a], 0);
  assert.deepEqual(asked, ["a.Count\nb.Count", "a.Count\nb.Count"]);
});

test("a write stays in arrears while its controller is stale", async () => {
  const { feed, a } = feedWith([]);
  feed.written.add(a, { epoch: 8, cycle: 7 });
  assert.equal(await catchesUp(a, [feed.written], FOREVER_MS), false);
  feed.take(lineOf("a", 6));
  assert.equal(await catchesUp(a, [feed.written], 1), false);
  feed.take(lineOf("a", 7));
  assert.equal(await catchesUp(a, [feed.written], FOREVER_MS), true);
});

test("with no room for a second stream, a session waits for a new first one", async () => {
  const { feed, a } = feedWith(undefined);
  const arrears = new Arrears();
  feed.take(lineOf("a", 5));
  feed.stream.signal.onabort = () => setImmediate(() => feed.take(lineOf("a", 9)));
  feed.catchUp(arrears, [a], 0);
  assert.equal((await catchesUp(a, [arrears], FOREVER_MS)) && a.scan.cycle, 9);
});

test("a tag that does not change is good again once a slow stream goes on", () => {
  const { feed, a } = feedWith([]);
  const tag = a.tags.get("Count");
  feed.take(lineOf("a", 5));
  feed.heardAt -= FOREVER_MS;
  feed.expire();
  assert.equal(tag.status.name, "BadNoCommunication");
  feed.take({ ...lineOf("a", 6), changes: [] });
  assert.deepEqual([tag.status.name, tag.value, a.scan && a.scan.cycle], ["Good", 5, 6]);
});

test("a new stream vouches for a slow controller, but a run of short ones does not", (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const { feed, a } = feedWith([]);
  const statusAfterNewStream = () => {
    feed.endStream();
    feed.openedAt = now += 100;
    now += 5000;
    feed.take({ changes: [] });
    feed.expire();
    return a.tags.get("Count").status.name;
  };
  feed.take(lineOf("a", 5));
  assert.equal(statusAfterNewStream(), "Good");
  assert.equal(statusAfterNewStream(), "BadNoCommunication");
});

test("the service level is healthy only with every controller", () => {
  assert.deepEqual(
    [0, 1, 300, 599, 600].map((heard) => serviceLevel(heard, 600)),
    [1, 2, 100, 198, 255],
  );
});
