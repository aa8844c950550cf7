// The exposed tags as nodes, with the newest that is known of each.
import { once, EventEmitter } from "node:events";
import {
  AccessLevelFlag,
  DataType,
  StatusCodes,
  extractRange,
  isValidDataEncoding,
  makeNodeId,
  VariantArrayType,
  DataValue,
} from "node-opcua";
import { isSame, shapeOf, statusOf, valueOf } from "./values.js";

const ANY_RANK = -2;
const SCALAR = -1;

/** @typedef {{stop_value?: number, momentary?: boolean, setpoint?: boolean}} Meaning */
/** @typedef {Meaning & {controller: string, tag: string, writable: boolean}} Exposed */
/** @typedef {{epoch: number, cycle: number}} Scan */
/** @typedef {Scan & {time: string, controller: string, changes: import("./values.js").Change[]}} Line */

export class Tag {
  /** @param {Controller} controller @param {string} name */
  constructor(controller, name) {
    this.controller = controller;
    this.name = name;
    this.writable = false;
    /** @type {number | undefined} The value that stops something. */
    this.stopValue = undefined;
    this.isMomentary = false;
    /** It is declared to start and stop nothing. */
    this.isSetpoint = false;
    /** The program holds its text so. */
    this.isLatin1 = false;
    /** A disabled item is no watcher, and may be enabled again. */
    this.hasHadItems = false;
    /** Empty until its controller has answered. */
    this.type = "";
    /** @type {import("./values.js").Shape | undefined} */
    this.shape = undefined;
    /** @type {import("node-opcua").StatusCode} */
    this.status = StatusCodes.BadWaitingForInitialData;
    /** @type {unknown} Null with a Bad status, as the standard demands. */
    this.value = null;
    /** @type {Date | null} */
    this.time = null;
    /** @type {Set<() => void>} */
    this.watchers = new Set();
    /** @type {Set<() => void>} Those of its other attributes, and of whether it is there at all. */
    this.attributeWatchers = new Set();
    this.node = this.makeNode();
  }

  makeNode() {
    const { controller, name } = this;
    const { namespace } = controller.folder;
    const node = namespace.addVariable({
      organizedBy: controller.folder,
      nodeId: `s=${controller.name}.${name}`,
      browseName: { name, namespaceIndex: namespace.index },
      dataType: makeNodeId(DataType.Variant),
      valueRank: ANY_RANK,
      minimumSamplingInterval: 0,
    });
    // The library's own store of values cannot follow a type that a deploy changes.
    node.readValue = (_context, range, encoding) =>
      isValidDataEncoding(encoding)
        ? extractRange(
            this.fill(new DataValue(null)),
            /** @type {import("node-opcua").NumericRange} */ (range),
          )
        : new DataValue({ statusCode: StatusCodes.BadDataEncodingInvalid });
    return node;
  }

  /** @param {boolean} writable */
  allow(writable) {
    this.writable = writable;
    const level = AccessLevelFlag.CurrentRead | (writable ? AccessLevelFlag.CurrentWrite : 0);
    Object.assign(this.node, { accessLevel: level, userAccessLevel: level });
    for (const watcher of this.attributeWatchers) watcher();
  }

  /** @param {string} type */
  retype(type) {
    this.type = type;
    this.value = null;
    const { dataType, length } = (this.shape = shapeOf(type));
    Object.assign(this.node, {
      dataType: makeNodeId(dataType),
      valueRank: length ? 1 : SCALAR,
      arrayDimensions: length ? [length] : null,
    });
    for (const watcher of this.attributeWatchers) watcher();
  }

  /** @param {import("node-opcua").StatusCode} status @param {Date} time @param {unknown} [json] */
  show(status, time, json) {
    this.put(status, time, this.shape && !status.isBad() ? valueOf(this.shape, json) : null);
  }

  /** @param {Tag["status"]} status @param {Date} time @param {unknown} value */
  put(status, time, value) {
    // Each new stream begins with every tag.
    if (status === this.status && isSame(value, this.value)) return;
    this.status = status;
    this.value = value;
    this.time = time;
    for (const watcher of this.watchers) watcher();
  }

  /** @param {DataValue} data A blank one. */
  fill(data) {
    data.statusCode = this.status;
    data.sourceTimestamp = this.time;
    if (!this.shape || this.value === null) return data;
    data.value.dataType = this.shape.dataType;
    data.value.arrayType = this.shape.length ? VariantArrayType.Array : VariantArrayType.Scalar;
    data.value.value = this.value;
    return data;
  }
}

export class Controller extends EventEmitter {
  /** @param {import("node-opcua").INamespace} namespace @param {string} name */
  constructor(namespace, name) {
    super();
    this.setMaxListeners(0);
    this.name = name;
    // The slash keeps the controller "a.b" apart from the tag "b" of the controller "a".
    this.folder = namespace.addFolder(namespace.addressSpace.rootFolder.objects, {
      nodeId: `s=${name}/`,
      browseName: { name, namespaceIndex: namespace.index },
    });
    /** @type {Map<string, Tag>} */
    this.tags = new Map();
    /** @type {Scan | undefined} That of its values. None while they are stale. */
    this.scan = undefined;
    /** @type {Map<Tag, (time: Date) => void>} Each undoes `turnStale`. */
    this.revivals = new Map();
  }

  /** @param {Line} line */
  take({ time, epoch, cycle, changes }) {
    const date = new Date(time);
    const wasHeard = this.scan || this.revivals.size > 0;
    for (const change of changes) {
      const tag = this.tags.get(change.tag);
      if (!tag) continue;
      const type = change.elementary || change.type;
      if (type && type !== tag.type) tag.retype(type);
      tag.isLatin1 = Boolean(change.latin1);
      tag.show(statusOf(change.quality), date, change.value);
      this.revivals.delete(tag);
    }
    // All of a controller's tags turn stale together.
    const heard = changes.length > 0 ? changes[0].quality !== "stale" : wasHeard;
    // A stream that was only slow does not repeat the tags that have not changed.
    if (heard) for (const revive of this.revivals.values()) revive(date);
    this.revivals.clear();
    this.reach(heard ? { epoch, cycle } : undefined);
  }

  /** @param {Scan | undefined} scan */
  reach(scan) {
    this.scan = scan;
    this.emit("scan");
  }

  /** @param {Scan} scan */
  hasReached({ epoch, cycle }) {
    return !!this.scan && (this.scan.epoch - epoch || this.scan.cycle - cycle) >= 0;
  }

  /**
   * Waits for a condition on its scan, or for the signal.
   * @param {() => boolean} holds
   * @param {AbortSignal} signal
   */
  async until(holds, signal) {
    while (!holds() && !signal.aborted) await once(this, "scan", { signal }).catch(() => {});
  }

  turnStale() {
    const now = new Date();
    for (const tag of this.tags.values()) {
      const { status, value } = tag;
      this.revivals.set(tag, (time) => tag.put(status, time, value));
      tag.show(statusOf("stale"), now);
    }
    this.reach(undefined);
  }
}

export class Tags {
  /** @param {import("node-opcua").INamespace} namespace */
  constructor(namespace) {
    this.namespace = namespace;
    // Else the library makes each node a property of its folder. That takes quadratic time, and a
    // tag such as Namespace would hide a property of the library's own.
    Object.assign(namespace.addressSpace, { isFrugal: true });
    /** @type {Map<string, Controller>} */
    this.controllers = new Map();
    /** @type {Map<unknown, Tag>} By CONTROLLER.TAG. */
    this.byName = new Map();
    /** @type {Map<string, Tag>} By CONTROLLER/TAG, those that were removed under subscribers. */
    this.removed = new Map();
  }

  /** @param {import("node-opcua").NodeId} nodeId */
  find(nodeId) {
    return nodeId.namespace === this.namespace.index ? this.byName.get(nodeId.value) : undefined;
  }

  /** Tags that stay keep their nodes, and so their subscribers. @param {Exposed[]} list */
  expose(list) {
    const kept = new Set(list.map((each) => `${each.controller}/${each.tag}`));
    for (const tag of this.byName.values()) {
      if (!kept.has(`${tag.controller.name}/${tag.name}`)) this.remove(tag);
    }
    for (const each of list) {
      const controller =
        this.controllers.get(each.controller) || new Controller(this.namespace, each.controller);
      this.controllers.set(each.controller, controller);
      const tag = controller.tags.get(each.tag) || this.add(controller, each.tag);
      controller.tags.set(each.tag, tag);
      this.byName.set(`${each.controller}.${each.tag}`, tag);
      tag.allow(each.writable);
      tag.stopValue = each.stop_value;
      tag.isMomentary = each.momentary === true;
      tag.isSetpoint = each.setpoint === true;
    }
  }

  /**
   * A tag that comes back, as by a rollback, keeps its subscribers.
   * @param {Controller} controller
   * @param {string} name
   */
  add(controller, name) {
    const tag = this.removed.get(`${controller.name}/${name}`);
    if (!tag) return new Tag(controller, name);
    this.removed.delete(`${controller.name}/${name}`);
    Object.assign(tag, { controller, type: "", shape: undefined });
    tag.node = tag.makeNode();
    tag.show(StatusCodes.BadWaitingForInitialData, new Date());
    return tag;
  }

  /** @param {Tag} tag */
  remove(tag) {
    const { controller } = tag;
    tag.allow(false);
    tag.show(StatusCodes.BadNodeIdUnknown, new Date());
    if (tag.hasHadItems) this.removed.set(`${controller.name}/${tag.name}`, tag);
    this.namespace.deleteNode(tag.node);
    controller.tags.delete(tag.name);
    controller.revivals.delete(tag);
    this.byName.delete(`${controller.name}.${tag.name}`);
    if (controller.tags.size > 0) return;
    controller.turnStale();
    this.namespace.deleteNode(controller.folder);
    this.controllers.delete(controller.name);
  }

  /** The controllers whose values are not stale. */
  heard() {
    return [...this.controllers.values()].filter((each) => each.scan);
  }
}
