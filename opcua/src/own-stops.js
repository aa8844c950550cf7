// A start is refused if a stop came after it. But one that waits behind its own session's stop was
// meant to follow that, so it counts as sent when that stop was over. That is right only if no other
// client's stop came in between. src/mqtt/own_stops.hpp has the same rule.

/** Stops are sent side by side, so their answers come in any order. */
const REMEMBERED = 256;

/**
 * A stop's mark, and that of the stop before it, which had been made by `followsBy`.
 * @typedef {{mark: number, follows: number, followsBy: number}} Made
 */

/** The stops that one session has made at one controller. Times are by performance.now(). */
export class OwnStops {
  /** When the controller's latest stop was last found to be one of these. */
  latestAt = -Infinity;
  /** @type {Made[]} */
  made = [];
  /** The latest stop of another client that came before one which is no longer remembered. */
  forgotten = -Infinity;

  /**
   * @param {Record<string, any>} answer To a write of a stop value that is done.
   * @param {number} now
   */
  note({ other_stop: otherStop, stop }, now) {
    if (!otherStop) this.latestAt = now;
    if (!stop) return;
    this.made.push({ mark: stop.mark, follows: stop.follows, followsBy: now - stop.age / 1e6 });
    if (this.made.length <= REMEMBERED) return;
    const [oldest] = this.made;
    if (this.followsAnother(oldest)) this.forgotten = Math.max(this.forgotten, oldest.followsBy);
    this.made.shift();
    for (const each of this.made) if (each.follows === oldest.mark) each.followsBy = -Infinity;
  }

  /** When a write that came at that time counts as sent. @param {number} came */
  date(came) {
    const missedAnother =
      this.forgotten >= came ||
      this.made.some((each) => each.followsBy >= came && this.followsAnother(each));
    return missedAnother ? came : Math.max(came, this.latestAt);
  }

  /** @param {Made} stop */
  followsAnother(stop) {
    return !this.made.some(({ mark }) => mark === stop.follows);
  }
}
