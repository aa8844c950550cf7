// Whether values that the page reads again and again may be called live.

/** A host that was frozen answers with its last scan before that, and may freeze again at once. */
const LATE_AFTER_MS = 1000;
const LATE_SHOWN_FOR_MS = 3000;

export function watchLateness() {
  let lateAt;
  return {
    isLate: () => performance.now() - lateAt < LATE_SHOWN_FOR_MS,
    /** Gives what `reading` does. Calls `onLate` as soon as that keeps the page waiting. */
    async time(reading, onLate, graceMs = 0) {
      let isLate = false;
      const timer = setTimeout(() => {
        isLate = true;
        lateAt = performance.now();
        onLate();
      }, LATE_AFTER_MS + graceMs);
      return reading.finally(() => {
        clearTimeout(timer);
        if (isLate) lateAt = performance.now();
      });
    },
  };
}
