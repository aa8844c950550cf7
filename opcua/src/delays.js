// For how long the network has held up the requests of one connection.
// The client's clock may be wrong, so each Timestamp is compared only with its earlier ones.

/** No clock is slower than another by more than this share. */
const DRIFT = 0.001;
/** A client's threads may send their requests out of order by so much. */
const DISORDER_MS = 1000;
/** Requests that are held up come together. If all are late for so long, a clock was set. */
const LONGEST_BURST_MS = 10000;

export class Delays {
  constructor() {
    /** From a Timestamp to its request's arrival, with no delay. */
    this.offset = Infinity;
    this.stamp = NaN;
    this.came = 0;
    this.lateSince = 0;
    /** The least time from Timestamp to arrival, of the late requests in a row. */
    this.least = Infinity;
    this.hasClock = false;
  }

  /**
   * Takes each request in turn, and gives its delay.
   * @param {number} stamp By the client's clock.
   * @param {number} now
   */
  note(stamp, now) {
    if (stamp > this.stamp) this.hasClock = true;
    const wasSetBack = !(stamp > this.stamp - DISORDER_MS);
    this.offset = Math.min(now - stamp, this.offset + DRIFT * (now - this.came));
    const wasLate = this.came - this.stamp - this.offset > DISORDER_MS / 10;
    this.least = Math.min(this.least, now - stamp);
    // A clock that was set makes all requests late alike. What is beyond that is still a delay.
    const wasSet = wasLate && now - this.lateSince > LONGEST_BURST_MS;
    if (wasSet) this.offset = this.least;
    if (!wasLate || wasSet) [this.lateSince, this.least] = [now, now - stamp];
    if (!this.hasClock || wasSetBack) this.offset = now - stamp;
    [this.stamp, this.came] = [stamp, now];
    return now - stamp - this.offset;
  }
}
