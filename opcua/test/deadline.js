// How old a request counts as, after the process has stood still.
import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import { test } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { Deadlines } from "../src/deadline.js";

const standStill = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test("a request behind others is as old as the freeze, until all are read", async () => {
  const deadlines = new Deadlines();
  const isWanted = () => {
    const { wanted, end } = deadlines.begin(1000, { isOpened: true });
    const answer = wanted();
    end();
    return answer;
  };
  await sleep(1);
  standStill(1000);
  for (let request = 0; request < 10; request++) {
    await turn();
    standStill(30);
  }
  assert.equal(isWanted(), false);
  for (let tries = 0; !isWanted(); tries++) {
    assert.ok(tries < 600);
    await sleep(50);
  }
});

test("a request that is read after a short stall came before it", async () => {
  const deadlines = new Deadlines();
  const before = performance.now();
  standStill(250);
  await sleep(1);
  assert.ok(deadlines.arrival() <= before);
});

test("so did one that is read after a stall of 40 ms, give or take 10", async () => {
  const deadlines = new Deadlines();
  const before = performance.now();
  standStill(40);
  await sleep(1);
  assert.ok(deadlines.arrival() <= before + 10);
});
