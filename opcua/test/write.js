// What a write reports after each run of answers, and what it sends meanwhile.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { AttributeIds, WriteValue } from "node-opcua";
import { shapeOf } from "../src/values.js";
import { Write } from "../src/write.js";
import { Writer } from "../src/writer.js";

const FORGOTTEN = { status: 504, body: { forgotten: true } };

/** The client's patience ends with the last answer. */
function writeWith(answers) {
  const calls = [];
  const call = async (host, made) => {
    const answer = answers[calls.push({ host, ...made }) - 1];
    return answer.body ? answer : { status: answer, body: { id: `id${calls.length}` } };
  };
  const terms = { token: "secret", user: "scada", wanted: () => calls.length < answers.length };
  return { calls, write: new Write({ call }, 0, "line", terms) };
}

for (const [answers, outcome, attempts = answers.length] of [
  [[504, 503, 429, 200], "Good"],
  [[503, 503], "BadNoCommunication"],
  [[503, 429], "BadResourceUnavailable"],
  [[409, 200], "BadInvalidState", 1],
  [[504, 503], "BadTimeout"],
  [[504, 400, 200], "BadTimeout", 2],
  [[500, 401], "BadTimeout"],
  [[FORGOTTEN, 200], "BadTimeout", 1],
  [[{ status: 504, body: { unsaved: true } }, 200], "BadTimeout", 1],
  [[{ status: 504, body: { unseen: true } }, 200], "BadTimeout", 1],
]) {
  test(`${JSON.stringify(answers)} is ${outcome}, with one id at one host after another`, async () => {
    const { calls, write } = writeWith([200, ...answers]);
    await write.prepare();
    assert.equal((await write.make("Speed", "5")).status.name, outcome);
    assert.deepEqual(
      calls.slice(1).map(({ host, token, headers }) => [host, token, headers["Idempotency-Key"]]),
      Array.from({ length: attempts }, (_, host) => [host, "secret", "id1"]),
    );
  });
}

test("a write that got no id is known not to be made", async () => {
  assert.equal((await writeWith([504]).write.prepare()).status.name, "BadNoCommunication");
});

test("the sessions together keep few enough writes under way for their ids to last", async () => {
  const controller = { name: "line" };
  let [underWay, most] = [0, 0];
  const call = async (_, { method }) => {
    if (method === "PUT") await turn().then(() => underWay--);
    else most = Math.max(most, ++underWay);
    return { status: 200, body: { cycle: 1 } };
  };
  const feed = {
    hosts: { call },
    tags: { find: () => ({ controller, name: "Run", writable: true, shape: shapeOf("BOOL") }) },
    refreshList: async () => 0,
    written: new Set(),
  };
  const value = { value: { dataType: "Boolean", value: true } };
  const values = Array(64).fill(new WriteValue({ attributeId: AttributeIds.Value, value }));
  const results = await Promise.all(
    Array.from({ length: 20 }, () => new Writer(feed).write(values, { wanted: () => true })),
  );
  assert.deepEqual([...new Set(results.flat().map((each) => each.name))], ["Good"]);
  assert.equal(most, 256);
});

/** A session whose writes of `Run` and `Go` end at once, and those of `Slow` never. */
function sessionWith(made, answer = async () => ({ cycle: 1 })) {
  const controller = { name: "line" };
  const tag = (name, stopValue, isSetpoint) => [
    name,
    { controller, name, writable: true, shape: shapeOf("BOOL"), stopValue, isSetpoint },
  ];
  const tags = new Map([tag("Run", 0), tag("Go", 0), tag("Slow"), tag("Mode", undefined, true)]);
  for (const name of "ABCD") tags.set(...tag(name, 0));
  tags.set("Start", { ...tag("Start", 0)[1], isMomentary: true });
  tags.set("Mask", { ...tag("Mask", -1)[1], type: "WORD", shape: shapeOf("WORD") });
  const call = async (_, { method, path, body, wanted, headers }) => {
    if (!wanted() || path.endsWith("Slow")) return { status: 503, body: {} };
    made.push(method === "PUT" ? `${path.split("/").pop()}=${body}` : "id");
    await turn();
    if (method === "PUT") made.push("done");
    return { status: 200, body: await answer(headers) };
  };
  const writer = new Writer({
    hosts: { call },
    tags: { find: (id) => tags.get(id.value) },
    refreshList: async () => 0,
    written: new Set(),
  });
  const valueOf = ([name, value]) =>
    new WriteValue({
      nodeId: `s=${name}`,
      attributeId: AttributeIds.Value,
      value: { value: { dataType: name === "Mask" ? "UInt16" : "Boolean", value } },
    });
  return async (...pairs) =>
    (await writer.write(pairs.map(valueOf), { wanted: () => true })).map((each) => each.name);
}

test("a stop passes the session's writes that do not end, and none of them follows it", async () => {
  const made = [];
  const write = sessionWith(made);
  const all = [write(["Slow", true]), write(["Run", true]), write(["Run", false])];
  assert.deepEqual((await Promise.all(all)).flat(), [
    "BadNoCommunication",
    "BadNoCommunication",
    "Good",
  ]);
  assert.deepEqual(made, ["id", "id", "Run=FALSE", "done"]);
});

test("a start gets its id only once the stop before it is made", async () => {
  const made = [];
  await sessionWith(made)(["Run", false], ["Go", true]);
  assert.deepEqual(made, ["id", "Run=FALSE", "done", "id", "Go=TRUE", "done"]);
});

test("a setpoint that a stop has passed is still made, unless more than stops came", async () => {
  for (const [more, outcome] of [
    [[], "Good"],
    [[["Go", true]], "BadNoCommunication"],
  ]) {
    const write = sessionWith([]);
    const all = [write(["Slow", true]), write(["Mode", true]), write(["Run", false], ...more)];
    assert.deepEqual((await Promise.all(all))[1], [outcome]);
  }
});

test("the stops amid a request go together, after the values that lie between them", async () => {
  const made = [];
  const values = [["Run", false], ...[..."ABCD"].map((name, at) => [name, at % 2 === 0])];
  await sessionWith(made)(...values, ["Go", true]);
  assert.equal(
    made.filter((each) => each.includes("=")).join(" "),
    "Run=FALSE A=TRUE C=TRUE B=FALSE D=FALSE Go=TRUE",
  );
});

test("a start names its own stop, unless another client's came just before that", async () => {
  for (const [age, isOwn] of [
    [0, false],
    [60e9, true],
  ]) {
    const asked = [];
    const write = sessionWith([], async (headers) => {
      if ("Vplc-Waited" in headers) asked.push(headers);
      else await sleep(510);
      return { cycle: 1, stop: { mark: 2, follows: 1, age } };
    });
    await Promise.all([write(["Run", false]), write(["Go", true])]);
    assert.ok(Number(asked[1]["Vplc-Waited"]) >= 500);
    assert.equal(asked[1]["Vplc-Own-Stop"], isOwn ? "2" : undefined);
  }
});

test("the release of a button drops no write that waits", async () => {
  const write = sessionWith([], () => sleep(200, { cycle: 1 }));
  const all = [true, true, false].map((value) => write(["Start", value]));
  assert.deepEqual((await Promise.all(all)).flat(), ["Good", "Good", "Good"]);
});

test("a negative stop value names the bits of a word", async () => {
  const write = sessionWith([], () => sleep(200, { cycle: 1 }));
  const all = [write(["Go", true]), write(["Run", true]), write(["Mask", 65535])];
  assert.deepEqual((await Promise.all(all)).slice(1).flat(), ["BadNoCommunication", "Good"]);
});
