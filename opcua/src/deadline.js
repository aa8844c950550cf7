// Until when a write may be begun.
import { setMaxListeners } from "node:events";
import { performance } from "node:perf_hooks";
import { setImmediate as turn } from "node:timers/promises";

const LONGEST_MS = 10000;
const TICK_MS = 25;
const TICKS = 4;
const FREEZE_MS = 500;
/** Ticks that are older have had a stall between them. */
const OLDEST_TICK_MS = 2 * TICKS * TICK_MS;
/** So often it notes that all which has come is read. The library takes some turns over that. */
const LOOK_MS = 5;
const TURNS_OF_READING = 3;
/** A request may be dated so much too late, since a host takes it for 20 ms older than it is told. */
const SLACK_MS = 2 * LOOK_MS;

export class Deadlines {
  constructor() {
    /**
     * The last times at which this process ran. A request that is read now came after the first of
     * them, so one that has waited while the process was frozen does not pass for new.
     */
    this.ticks = Array.from({ length: TICKS }, () => performance.now());
    /** It has stood still, and has been busy ever since, so a socket may hold requests of then. */
    this.isBehind = false;
    this.idleMs = 0;
    setInterval(() => this.tick(), TICK_MS).unref();
    /** All requests that came before this have been read. */
    this.readUntil = performance.now();
    setInterval(() => this.look(), LOOK_MS).unref();
  }

  async look() {
    const now = performance.now();
    for (let turns = 0; turns < TURNS_OF_READING; turns++) await turn();
    this.readUntil = now;
  }

  tick() {
    const [now, { idle }] = [performance.now(), performance.eventLoopUtilization()];
    const hasRested = idle - this.idleMs >= 1;
    this.idleMs = idle;
    if (this.isBehind && !hasRested) return;
    this.isBehind = now - this.ticks[TICKS - 1] > FREEZE_MS;
    this.ticks = [...this.ticks.slice(1), now];
  }

  /** When a request that has just been read came, if it may have waited in a stall. Or else now. */
  arrival() {
    const now = performance.now();
    if (now - this.ticks[0] > OLDEST_TICK_MS) return this.ticks[0];
    return Math.min(now, this.readUntil + SLACK_MS);
  }

  /**
   * For a request that has just been read. Its time is also up once its client has gone.
   * @param {number} hintMs The request's TimeoutHint, or 0.
   * @param {{isOpened: boolean}} channel
   * @param {number} [delayMs] For how long it was on its way.
   */
  begin(hintMs, channel, delayMs = 0) {
    const sent = Math.min(this.ticks[0], performance.now() - delayMs);
    const until = sent + Math.min(hintMs || LONGEST_MS, LONGEST_MS);
    const over = new AbortController();
    const { signal } = over;
    setMaxListeners(0, signal);
    const wanted = () => !signal.aborted && channel.isOpened && performance.now() < until;
    const timer = setInterval(() => wanted() || end(), TICK_MS);
    const end = () => {
      clearInterval(timer);
      over.abort();
    };
    return { signal, wanted, end };
  }
}
