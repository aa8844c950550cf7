// A client's wrong clock is no delay.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Delays } from "../src/delays.js";

/** Takes pairs of Timestamp and arrival, in seconds. */
function delaysOf(...requests) {
  const delays = new Delays();
  return requests.map(([stamp, now]) => Math.round(delays.note(stamp * 1e3, now * 1e3) / 1e3));
}

test("a request that is held up is late, and the next is not", () =>
  assert.deepEqual(delaysOf([900, 1], [901, 6], [906, 7]), [0, 4, 0]));

test("a clock that stands or is set back delays nothing for long", () => {
  assert.deepEqual(delaysOf([900, 1], [900, 6]), [0, 0]);
  assert.deepEqual(delaysOf([900, 1], [901, 2], [800, 3], [801, 4]), [0, 0, 0, 0]);
  assert.deepEqual(delaysOf([900, 1], [901, 6], [912, 17], [913, 18]), [0, 4, 0, 0]);
});

test("a request that was a little late excuses no long delay after it", () =>
  assert.deepEqual(delaysOf([900, 1], [901, 2.25], [902, 15]), [0, 0, 12]));
