// A session's Write requests: which values may be written, and in what order.
import { performance } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { AttributeIds, StatusCodes } from "node-opcua";
import { report } from "./log.js";
import { OwnStops } from "./own-stops.js";
import { literalOf } from "./values.js";
import { OUTCOME_UNKNOWN, Write } from "./write.js";

/** As many as one scan takes. */
const AT_ONCE = 64;
/** Of all sessions, for one controller. Behind more, an id grows too old before its write is made. */
const MOST_UNDER_WAY = 256;
/** For the writes ahead of it. Those not begun by then are dropped, unless they are harmless. */
const LONGEST_WAIT_OF_STOP_MS = 250;
const BIT_STRINGS = new Map(Object.entries({ BYTE: 8, WORD: 16, DWORD: 32, LWORD: 64 }));

/** @typedef {import("node-opcua").StatusCode} StatusCode */
/** @typedef {import("node-opcua").WriteValue} WriteValue */
/** @typedef {import("./tags.js").Tag} Tag */
/** @typedef {{tag: Tag, value: WriteValue, at: number}} Item */
/**
 * One request's items for one controller. `asked` is when it came, by performance.now().
 * A request that has passed it has `dropped` its items, other than stops and perhaps setpoints.
 * @typedef {{items: Item[], asked: number, dropped: {starts: boolean, setpoints: boolean}}} Part
 */
/**
 * A session's parts for one controller that are not over, and the stops that it has made there.
 * @typedef {{open: Map<Part, Promise<void>>, stops: OwnStops}} Queue
 */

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

/** That is neither a stop nor a start. @param {Item} item */
function isRelease(item) {
  return item.tag.isMomentary && vet(item) === "FALSE";
}

/** @param {Item} item */
function isStop(item) {
  const { stopValue, type } = item.tag;
  if (stopValue === undefined) return false;
  const literal = vet(item);
  if (typeof literal !== "string" || isRelease(item)) return false;
  const bits = BIT_STRINGS.get(type);
  // A bit string has the bits of a signed number of its size.
  if (bits) return literal === String(BigInt.asUintN(bits, BigInt(stopValue)));
  return numberIn(literal) === stopValue;
}

/** A TIME counts in ms, and an LTIME in ns. @param {string} literal */
function numberIn(literal) {
  if (literal === "TRUE" || literal === "FALSE") return Number(literal === "TRUE");
  return parseFloat(literal.slice(literal.indexOf("#") + 1));
}

/**
 * Each change between stops and other values costs a scan, so the stops amid a recipe are put
 * together. Nothing gets behind a stop that it came before, and no tag's values change their order.
 * @param {Item[]} items
 */
function withStopsTogether(items) {
  const first = items.findIndex((item) => !isStop(item));
  const end = items.map(isStop).lastIndexOf(true) + 1;
  const amid = items.slice(first, end);
  if (first < 0 || end <= first || new Set(amid.map(({ tag }) => tag)).size < amid.length)
    return items;
  const others = amid.filter((item) => !isStop(item));
  return [...items.slice(0, first), ...others, ...amid.filter(isStop), ...items.slice(end)];
}

/**
 * Whether all of them have ended within the time that a stop may wait.
 * @param {Iterable<Promise<void>>} ahead
 */
function endInTime(ahead) {
  return Promise.race([Promise.allSettled(ahead), sleep(LONGEST_WAIT_OF_STOP_MS, false)]);
}

/**
 * Setpoints may follow a stop, but not a request that may set them anew or start with them.
 * @param {Iterable<Part>} ahead
 * @param {Item[]} items
 */
function pass(ahead, items) {
  const onlyStops = items.every((item) => isStop(item) || isRelease(item));
  for (const { dropped } of ahead) {
    dropped.starts = true;
    dropped.setpoints ||= !onlyStops;
  }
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
    /** @type {Map<string, Queue>} By controller. */
    this.queues = new Map();
  }

  /**
   * A request waits for the earlier ones to the same controller, so no start overtakes a stop.
   * One that has a stop waits only for a moment.
   * @param {WriteValue[]} values
   * @param {import("./write.js").Terms} terms
   * @param {number} [asked] When it came, by performance.now().
   */
  async write(values, terms, asked = performance.now()) {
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
        const queue = this.queues.get(controller) || { open: new Map(), stops: new OwnStops() };
        this.queues.set(controller, queue);
        const part = { items, asked, dropped: { starts: false, setpoints: false } };
        const ahead = new Map(queue.open);
        const turn = listed.then(async (host) => {
          if (host === undefined) return;
          if (!items.some(isStop)) await Promise.allSettled(ahead.values());
          else if (!(await endInTime(ahead.values()))) pass(ahead.keys(), items);
          await this.writePart(part, queue, host, terms, results);
        });
        queue.open.set(part, turn);
        return turn.finally(() => queue.open.delete(part));
      }),
    );
    return results;
  }

  /**
   * @param {Part} part
   * @param {Queue} queue
   * @param {number} host
   * @param {import("./write.js").Terms} terms
   * @param {StatusCode[]} results
   */
  async writePart(part, queue, host, terms, results) {
    /** @type {Map<Tag, Promise<void>>} */
    const underWay = new Map();
    let followsStop = false;
    for (const item of withStopsTogether(part.items)) {
      const { tag, at } = item;
      const stops = isStop(item);
      // The controller refuses a start that races a stop, so the two are not sent side by side.
      if (underWay.has(tag) || underWay.size === AT_ONCE || (followsStop && !stops)) {
        await Promise.all(underWay.values());
        underWay.clear();
      } else if (stops && !followsStop) {
        await endInTime(underWay.values());
      }
      followsStop = stops;
      const literal = vet(item);
      if (typeof literal !== "string") {
        results[at] = literal;
        continue;
      }
      const conclude = (/** @type {import("./write.js").Outcome} */ { status, body }) => {
        results[at] = status;
        if (stops && status === StatusCodes.Good) queue.stops.note(body, performance.now());
        if (status === StatusCodes.Good)
          return this.noteConfirmed(tag.controller, body, write.host);
        // A client reads the tag to learn whether it was made.
        if (status === OUTCOME_UNKNOWN) this.noteConfirmed(tag.controller, {}, write.host);
        report("write", `${tag.controller.name}.${tag.name} got ${status.name}: ${body.message}`);
      };
      const kind = tag.isSetpoint ? "setpoints" : "starts";
      const wanted = () => terms.wanted() && (stops || !part.dropped[kind]);
      const write = new Write(this.feed.hosts, host, tag.controller.name, { ...terms, wanted });
      const leave = stops ? () => {} : await takeRoom(tag.controller);
      // One at a time, since a host passes on only a few calls for ids at once.
      const prepared = await write.prepare(part.asked, queue.stops.markFor(part.asked));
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
