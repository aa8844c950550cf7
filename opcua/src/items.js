// Feeds monitored items from the stream's changes. The library would poll each item by a timer, and
// copy each value five times (journal/opc-ua.md). This uses private parts of it.
import {
  DataChangeTrigger,
  DeadbandType,
  MonitoredItemNotification,
  StatusCode,
  TimestampsToReturn,
  VariantArrayType,
  extractRange,
} from "node-opcua";
import { distance, isSame } from "./values.js";

/**
 * What is used of the library's MonitoredItem.
 * @typedef {object} Item
 * @property {number} clientHandle
 * @property {number} samplingInterval
 * @property {TimestampsToReturn} timestampsToReturn
 * @property {import("node-opcua").DataChangeFilter | null} filter
 * @property {{attributeId: number, indexRange: import("node-opcua").NumericRange}} itemToMonitor
 * @property {DataValue} oldDataValue
 * @property {unknown[]} queue
 * @property {() => void} triggerLinkedItems
 * @property {() => void} resendInitialValue
 * @property {(notification: MonitoredItemNotification) => void} _enqueue_notification
 * @property {(notification: MonitoredItemNotification) => void} _setOverflowBit
 * @property {() => void} _start_sampling
 * @property {() => void} _stop_sampling
 * @property {() => void} _on_node_disposed
 */
/** @typedef {import("node-opcua").DataValue} DataValue */
/** @typedef {import("./tags.js").Tag} Tag */

const { Neither, Server, Source } = TimestampsToReturn;
/** The bits of a status which say that a queue has dropped values. */
const OVERFLOW = 0x480;

const ignore = () => {};

/**
 * The library's own throws for any status but Good.
 * @param {MonitoredItemNotification} notification
 */
function markOverflow({ value }) {
  value.statusCode = StatusCode.makeStatusCode(value.statusCode, OVERFLOW);
}

/**
 * The library's own filter overlooks NaN, and the status of a part of an array.
 * @param {Item} item
 * @param {DataValue} data
 */
function isNews({ filter, oldDataValue: old }, { statusCode, value }) {
  const { dataType, arrayType } = value;
  if (statusCode.value !== (old.statusCode.value & ~OVERFLOW) >>> 0) return true;
  if (filter && filter.trigger === DataChangeTrigger.Status) return false;
  if (dataType !== old.value.dataType || arrayType !== old.value.arrayType) return true;
  const band =
    filter && filter.deadbandType === DeadbandType.Absolute ? filter.deadbandValue : undefined;
  /** @param {unknown} one @param {unknown} other */
  const differ = (one, other) =>
    !isSame(one, other) && !(band && distance(dataType, one, other) <= band);
  const [now, before] = [value.value, old.value.value];
  if (arrayType === VariantArrayType.Scalar || !now || !before) return differ(now, before);
  return now.length !== before.length || [...now].some((each, at) => differ(each, before[at]));
}

/** @param {Item} item @param {Tag} tag @param {boolean} evenIfOld */
function record(item, tag, evenIfOld) {
  const { indexRange } = item.itemToMonitor;
  // With null, the constructor skips checks that would cost more than all the rest of a change.
  const notification = new MonitoredItemNotification(null);
  const whole = tag.fill(notification.value);
  const data = indexRange.isEmpty() ? whole : extractRange(whole, indexRange);
  if (evenIfOld || isNews(item, data)) enqueue(item, notification, data);
}

/** @param {Item} item @param {MonitoredItemNotification} notification @param {DataValue} data */
function enqueue(item, notification, data) {
  const times = item.timestampsToReturn;
  if (times === Neither || times === Server) data.sourceTimestamp = null;
  if (times !== Neither && times !== Source) data.serverTimestamp = new Date();
  notification.clientHandle = item.clientHandle;
  notification.value = item.oldDataValue = data;
  item.triggerLinkedItems();
  item._enqueue_notification(notification);
}

/**
 * Has an item of any attribute but the value show what a read gives. The library's own would hear of
 * no change, and would end the process on a node that a deploy has removed.
 * @param {unknown} monitored
 * @param {{attributeWatchers: Set<() => void>, hasHadItems: boolean}} owner Of the node.
 * @param {() => Promise<DataValue | undefined>} read
 */
export function attachToAttribute(monitored, owner, read) {
  const item = /** @type {Item} */ (monitored);
  owner.hasHadItems = true;
  let [shown, reads] = ["", 0];
  const onChange = async () => {
    const number = ++reads;
    // The tag tells of a change while it is still making that.
    const data = await Promise.resolve()
      .then(read)
      .catch(() => undefined);
    if (!data || number !== reads) return;
    const text = `${data.statusCode.value} ${data.value}`;
    if (text !== shown) enqueue(item, new MonitoredItemNotification(null), data);
    shown = text;
  };
  item._start_sampling = () => {
    shown = "";
    owner.attributeWatchers.add(onChange);
    onChange();
  };
  item._stop_sampling = () => {
    reads++;
    owner.attributeWatchers.delete(onChange);
  };
  item.resendInitialValue = () => {
    if (owner.attributeWatchers.has(onChange) && item.queue.length === 0) item._start_sampling();
  };
  item._setOverflowBit = markOverflow;
  item._on_node_disposed = () => owner.attributeWatchers.has(onChange) && onChange();
}

/**
 * The library counts all of a subscription's items for each new one. With 10,000, that would stall
 * the process until every tag turned stale.
 * @param {import("node-opcua").Subscription} subscription A new one.
 */
export function keepCount(subscription) {
  let removed = 0;
  subscription.on("removeMonitoredItem", () => removed++);
  Object.defineProperty(subscription, "monitoredItemCount", {
    get: () => subscription["monitoredItemIdCounter"] - removed,
  });
}

export class Items {
  /** @param {number} intervalMs That of the stream. */
  constructor(intervalMs) {
    this.intervalMs = intervalMs;
    /** @type {Map<number, Set<() => void>>} By sampling interval, the samples to take at its next beat. */
    this.due = new Map();
  }

  /**
   * @param {unknown} monitored
   * @param {Tag} tag
   * @param {Promise<unknown>} [ready] Until then, its client may know a newer value than the tag has.
   */
  attach(monitored, tag, ready = Promise.resolve()) {
    const item = /** @type {Item} */ (monitored);
    tag.hasHadItems = true;
    const sample = () => tag.watchers.has(onChange) && record(item, tag, false);
    const onChange = () => {
      if (item.samplingInterval <= this.intervalMs) record(item, tag, false);
      else this.beat(item.samplingInterval).add(sample);
    };
    let isOn = false;
    item._start_sampling = () => {
      isOn = true;
      ready.then(() => {
        if (!isOn) return;
        record(item, tag, !tag.watchers.has(onChange));
        tag.watchers.add(onChange);
      });
    };
    item._stop_sampling = () => {
      isOn = false;
      tag.watchers.delete(onChange);
    };
    // After a reconnection or a transfer. The library would queue a disabled item's old value.
    item.resendInitialValue = () => {
      if (tag.watchers.has(onChange) && item.queue.length === 0) record(item, tag, true);
    };
    item._setOverflowBit = markOverflow;
    // The tag says so itself, and may come back.
    item._on_node_disposed = ignore;
  }

  /**
   * A beat comes between two of the stream's samples, so that steady changes keep to the interval.
   * @param {number} intervalMs
   */
  beat(intervalMs) {
    const samples = this.due.get(intervalMs) || new Set();
    if (samples.size > 0) return samples;
    this.due.set(intervalMs, samples);
    setTimeout(
      () => {
        this.due.delete(intervalMs);
        for (const sample of samples) sample();
      },
      intervalMs - this.intervalMs / 2,
    );
    return samples;
  }
}
