// The one place that decides whether values that the page reads again and again may be called live.

/** A host that was frozen answers with its last scan before that, and may freeze again at once. */
const LATE_AFTER_MS = 1000;
const LATE_SHOWN_FOR_MS = 3000;

let plant;

/** Call it with each overview, before anything is drawn from that. */
export function judgeBy(overview) {
  plant = overview;
}

/** A read of a slow controller waits for seconds, so the overview may know of a failure first. */
function reasonAgainst(controller) {
  if (!plant || plant.stale) return 'no host gives the state of the plant';
  const status = plant.controllers.find(({ name }) => name === controller);
  if (!status?.primary) return 'it has no primary';
  return status.state === 'unknown' ? 'its state is unknown' : undefined;
}

export function watchFreshness(controller) {
  let lateAt;
  let hasRead = false;
  let failure;
  return {
    /** `live`, `delayed` or `old`, and for `old` the reason. The age is `unread` before the first read ends. */
    judge() {
      const reason = failure?.message ?? reasonAgainst(controller);
      if (reason) return { age: 'old', reason };
      if (performance.now() - lateAt < LATE_SHOWN_FOR_MS) return { age: 'delayed' };
      return { age: hasRead ? 'live' : 'unread' };
    },
    /** Gives the result of `reading`, or its error. Calls `onLate` as soon as that keeps the page waiting. */
    async time(reading, onLate, graceMs = 0) {
      let isLate = false;
      const timer = setTimeout(() => {
        isLate = true;
        lateAt = performance.now();
        onLate();
      }, LATE_AFTER_MS + graceMs);
      const result = await reading.catch((error) => error);
      clearTimeout(timer);
      if (isLate) lateAt = performance.now();
      hasRead = true;
      failure = result instanceof Error ? result : undefined;
      return result;
    },
  };
}
