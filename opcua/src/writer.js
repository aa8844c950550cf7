// A session's Write requests: which values may be written, and in what order.
import { AttributeIds, StatusCodes } from "node-opcua";
import { report } from "./log.js";
import { literalOf } from "./values.js";
import { OUTCOME_UNKNOWN, Write } from "./write.js";

/** As many as one scan takes. */
const AT_ONCE = 64;
/** Of all sessions, for one controller. Behind more, an id grows too old before its write is made. */
const MOST_UNDER_WAY = 256;

/** @typedef {import("node-opcua").StatusCode} StatusCode */
/** @typedef {import("node-opcua").WriteValue} WriteValue */
/** @typedef {import("./tags.js").Tag} Tag */
/** @typedef {{tag: Tag, value: WriteValue, at: number}} Item */

/**
 * The literal to write, or why there is none.
 * @param {Item} item
 */
function vet({ tag, value: { attributeId, indexRange, value } }) {
  if (!tag.writable || attributeId !== AttributeIds.Value) return StatusCodes.BadNotWritable;
  if (!indexRange.isEmpty() || value.statusCode.value !== 0)
    return StatusCodes.BadWriteNotSupported;
  if (!tag.shape) return StatusCodes.BadNoCommunication;
  return literalOf(tag.shape, value.value, tag.isLatin1);
}

/** @type {WeakMap<object, {free: number, waiting: ((_?: unknown) => void)[]}>} By controller. */
const rooms = new WeakMap();

/**
 * Waits until the controller has room for a write, and gives the function that frees it again.
 * @param {object} controller
 */
async function takeRoom(controller) {
  const room = rooms.get(controller) || { free: MOST_UNDER_WAY, waiting: [] };
  rooms.set(controller, room);
  if (--room.free < 0) await new Promise((enter) => room.waiting.push(enter));
  return () => {
    room.free++;
    for (const enter of room.waiting.splice(0, 1)) enter();
  };
}

export class Writer {
  /** @param {import("./feed.js").Feed} feed */
  constructor(feed) {
    this.feed = feed;
    /** @type {Map<string, Promise<void>>} By controller, the end of the last request. */
    this.queues = new Map();
  }

  /**
   * A request waits for the earlier ones to the same controller, so no start overtakes a stop.
   * @param {WriteValue[]} values
   * @param {import("./write.js").Terms} terms
   */
  async write(values, terms) {
    const { tags } = this.feed;
    /** @type {Map<string, Item[]>} */
    const parts = new Map();
    /** @type {StatusCode[]} */
    const results = values.map((value, at) => {
      const tag = tags.find(value.nodeId);
      if (!tag) {
        return tags.namespace.addressSpace.findNode(value.nodeId)
          ? StatusCodes.BadNotWritable
          : StatusCodes.BadNodeIdUnknown;
      }
      parts.set(tag.controller.name, [
        ...(parts.get(tag.controller.name) || []),
        { tag, value, at },
      ]);
      return StatusCodes.BadNoCommunication;
    });
    // A deploy may just have taken a tag's `writable` away.
    const listed = this.feed.refreshList(terms.signal).catch(() => undefined);
    await Promise.all(
      [...parts].map(([controller, items]) => {
        const turn = Promise.all([listed, this.queues.get(controller)]).then(async ([host]) => {
          if (host !== undefined) await this.writePart(items, host, terms, results);
        });
        this.queues.set(
          controller,
          turn.catch(() => {}),
        );
        return turn;
      }),
    );
    return results;
  }

  /**
   * @param {Item[]} items Of one controller.
   * @param {number} host
   * @param {import("./write.js").Terms} terms
   * @param {StatusCode[]} results
   */
  async writePart(items, host, terms, results) {
    /** @type {Map<Tag, Promise<void>>} */
    const underWay = new Map();
    for (const item of items) {
      const { tag, at } = item;
      if (underWay.has(tag) || underWay.size === AT_ONCE) {
        await Promise.all(underWay.values());
        underWay.clear();
      }
      const literal = vet(item);
      if (typeof literal !== "string") {
        results[at] = literal;
        continue;
      }
      const conclude = (/** @type {import("./write.js").Outcome} */ { status, body }) => {
        results[at] = status;
        if (status === StatusCodes.Good)
          return this.noteConfirmed(tag.controller, body, write.host);
        // A client reads the tag to learn whether it was made.
        if (status === OUTCOME_UNKNOWN) this.noteConfirmed(tag.controller, {}, write.host);
        report("write", `${tag.controller.name}.${tag.name} got ${status.name}: ${body.message}`);
      };
      const write = new Write(this.feed.hosts, host, tag.controller.name, terms);
      const leave = await takeRoom(tag.controller);
      // One at a time, since a host passes on only a few calls for ids at once.
      const prepared = await write.prepare();
      host = write.host;
      const made = prepared.status === StatusCodes.Good ? write.make(tag.name, literal) : prepared;
      underWay.set(tag, Promise.resolve(made).finally(leave).then(conclude));
    }
    await Promise.all(underWay.values());
  }

  /**
   * Makes later reads wait for the scan that a write entered.
   * @param {import("./tags.js").Controller} controller
   * @param {Record<string, any>} answer It names no scan if the write was made before a takeover.
   * @param {number} host
   */
  noteConfirmed(controller, { epoch, cycle }, host) {
    if (cycle !== undefined) this.feed.written.add(controller, { epoch, cycle });
    else this.feed.catchUp(this.feed.written, [controller], host);
  }
}
