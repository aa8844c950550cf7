// A start is refused if a stop came after it. But one that waits behind its own session's stop was
// meant to follow that, so that stop does not refuse it. That is right only if no other client's
// stop came before that one. src/mqtt/own_stops.hpp has the same rule.

/** Stops are sent side by side, so their answers come in any order. */
const REMEMBERED = 256;

/**
 * A stop's mark, and that of the stop before it, which had been made by `followsBy`.
 * @typedef {{mark: number, follows: number, followsBy: number}} Made
 */

/** The stops that one session has made at one controller. Times are by performance.now(). */
export class OwnStops {
  /** @type {Made[]} */
  made = [];
  /** The latest stop of another client that came before one which is no longer remembered. */
  forgotten = -Infinity;

  /**
   * @param {Record<string, any>} answer To a write of a stop value that is done.
   * @param {number} now
   */
  note({ stop }, now) {
    if (!stop) return;
    this.made.push({ mark: stop.mark, follows: stop.follows, followsBy: now - stop.age / 1e6 });
    if (this.made.length <= REMEMBERED) return;
    const [oldest] = this.made;
    if (this.followsAnother(oldest)) this.forgotten = Math.max(this.forgotten, oldest.followsBy);
    this.made.shift();
    for (const each of this.made) if (each.follows === oldest.mark) each.followsBy = -Infinity;
  }

  /** The mark of the stop that a write which came then may follow. @param {number} came */
  markFor(came) {
    const missedAnother =
      this.forgotten >= came ||
      this.made.some((each) => each.followsBy >= came && this.followsAnother(each));
    const followed = new Set(this.made.map(({ follows }) => follows));
    const latest = this.made.filter(({ mark }) => !followed.has(mark)).pop();
    return latest && !missedAnother ? latest.mark : undefined;
  }

  /** @param {Made} stop */
  followsAnother(stop) {
    return !this.made.some(({ mark }) => mark === stop.follows);
  }
}
