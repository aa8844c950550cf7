// One write, which is made at most once, whatever becomes of the hosts.
import { performance } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { StatusCodes } from "node-opcua";

const RETRY_MS = 50;
/** The one status after which a write may have been made unconfirmed. */
export const OUTCOME_UNKNOWN = StatusCodes.BadTimeout;
/** By HTTP status, the answers that another attempt would only get again. */
const REFUSALS = new Map([
  [400, StatusCodes.BadOutOfRange],
  [401, StatusCodes.BadUserAccessDenied],
  [403, StatusCodes.BadUserAccessDenied],
  [409, StatusCodes.BadInvalidState],
]);
/** Nothing was written, but a later attempt may succeed. */
const DELAYS = new Map([
  [429, StatusCodes.BadResourceUnavailable],
  [503, StatusCodes.BadNoCommunication],
]);

/**
 * Who writes, and for how long they wait.
 * @typedef {{token: string, user: string, signal: AbortSignal, wanted: () => boolean}} Terms
 */
/** @typedef {{status: import("node-opcua").StatusCode, body: Record<string, any>}} Outcome */

export class Write {
  /**
   * @param {Pick<import("./hosts.js").Hosts, "call">} hosts
   * @param {number} host The first to try.
   * @param {string} controller
   * @param {Terms} terms
   */
  constructor(hosts, host, controller, terms) {
    this.hosts = hosts;
    this.host = host;
    this.path = `/v1/controllers/${encodeURIComponent(controller)}`;
    this.terms = terms;
    this.id = "";
  }

  /**
   * Fetches its id, and changes nothing.
   * @param {number} [asked] By performance.now(). A start is refused if a stop was made after this.
   * @param {number} [ownStop] The mark of one that does not count for that.
   * @returns {Promise<Outcome>}
   */
  async prepare(asked = performance.now(), ownStop = undefined) {
    const { status, body } = await this.repeat(() => ({
      path: `${this.path}/id`,
      headers: {
        "Vplc-Waited": String(Math.floor(performance.now() - asked)),
        ...(ownStop ? { "Vplc-Own-Stop": String(ownStop) } : {}),
      },
    }));
    this.id = body.id;
    return { status: status === OUTCOME_UNKNOWN ? StatusCodes.BadNoCommunication : status, body };
  }

  /** Only once it is prepared. @param {string} tag @param {string} literal */
  make(tag, literal) {
    return this.repeat(() => ({
      method: "PUT",
      path: `${this.path}/tags/${encodeURIComponent(tag)}`,
      body: literal,
      headers: {
        "Idempotency-Key": this.id,
        "Vplc-User": encodeURIComponent(this.terms.user),
        "Vplc-Only-Exposed": "1",
      },
    }));
  }

  /**
   * @param {() => Omit<import("./hosts.js").Call, "token" | "signal">} describe Gives each attempt.
   * @returns {Promise<Outcome>}
   */
  async repeat(describe) {
    const { token, signal, wanted } = this.terms;
    for (let inDoubt = false; ; this.host++) {
      const call = { ...describe(), token, signal, wanted };
      const { status, body } = await this.hosts.call(this.host, call);
      if (status === 200) return { status: StatusCodes.Good, body };
      const failure = REFUSALS.get(status) || DELAYS.get(status);
      // That a later attempt was not made says nothing of an earlier one.
      if (!failure) inDoubt = true;
      const isFinal = REFUSALS.has(status) || body.forgotten || body.unsaved || body.unseen;
      if (isFinal || !wanted()) {
        return { status: failure && !inDoubt ? failure : OUTCOME_UNKNOWN, body };
      }
      await sleep(RETRY_MS);
    }
  }
}
