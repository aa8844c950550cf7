// Keeps the tags up to date, from one stream of changes at whichever host serves it best.
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { Arrears } from "./arrears.js";
import { SILENCE_MS, causeOf, textOf } from "./hosts.js";
import { report } from "./log.js";
import { parseExactly } from "./values.js";

const LOOK_EVERY_MS = 1000;
const TURN_MS = 500;
const TURN_IS_OVER = new Error("the next survey waits");
const RETRY_MS = 100;
export const PATIENCE_MS = 10000;
const SILENT = new Error("the host is silent");
const NAME_BYTES_PER_SECOND = 500000;

/**
 * How long a host that is short of CPU takes to begin a stream. For a short list that is no time.
 * @param {unknown[]} names
 */
function msToOpen(names) {
  let bytes = 0;
  for (const name of names) bytes += String(name).length + 1;
  return 1000 * Math.floor(bytes / NAME_BYTES_PER_SECOND);
}

/** @typedef {import("./tags.js").Controller} Controller */
/** @typedef {import("./tags.js").Scan} Scan */
/** @typedef {((scan?: Scan) => void)[]} Sought Those to tell of a controller's present scan. */

export class Feed {
  /**
   * @param {import("./hosts.js").Hosts} hosts
   * @param {import("./tags.js").Tags} tags
   * @param {() => string} token
   * @param {number} intervalMs
   */
  constructor(hosts, tags, token, intervalMs) {
    this.hosts = hosts;
    this.tags = tags;
    this.token = token;
    this.intervalMs = intervalMs;
    /** That of the list of exposed tags. Empty until a host has given one. */
    this.digest = "";
    /** Ends the present stream, so that the next is opened. */
    this.stream = new AbortController();
    /** @type {WeakMap<Controller, number>} When a stream last vouched for each. */
    this.vouchedAt = new WeakMap();
    /** @type {Set<Controller>} Those that the present stream has told of. */
    this.covered = new Set();
    /**
     * @type {Set<Controller>} Those that the stream before it had told of. A new stream says
     * nothing of a slow controller until its next scan, or until it is stale.
     */
    this.inherited = new Set();
    /** When the present stream was opened, and when any last had a line. */
    this.openedAt = 0;
    this.heardAt = 0;
    /** @type {number | undefined} Since when the present stream has had stale controllers. */
    this.lackingSince = undefined;
    /** The scans that confirmed writes have entered. */
    this.written = new Arrears();
    /** @type {Promise<unknown>} The end of the last survey that was asked for. */
    this.lastSurvey = Promise.resolve();
    /** @type {Map<Controller, Sought> | undefined} That of a survey which has yet to begin. */
    this.nextSurvey = undefined;
  }

  /** Never returns. */
  run() {
    setInterval(() => this.expire(), RETRY_MS);
    return Promise.all([this.followStreams(), this.followList(), this.lookAround()]);
  }

  /** A stream that is alive says when a controller is stale. This is for when there is none. */
  expire() {
    for (const controller of [...this.inherited, ...this.covered])
      this.vouchedAt.set(controller, this.heardAt);
    for (const controller of this.tags.heard()) {
      if (performance.now() - (this.vouchedAt.get(controller) || 0) > SILENCE_MS)
        controller.turnStale();
    }
  }

  async followStreams() {
    for (; ; await sleep(RETRY_MS)) {
      if (this.tags.byName.size === 0) continue;
      const host = this.hosts.preferred;
      const subject = `host ${textOf(this.hosts.address(host))}`;
      const stream = (this.stream = new AbortController());
      this.openedAt = performance.now();
      try {
        for await (const line of this.lines(host, [...this.tags.byName.keys()], stream)) {
          if (this.covered.size === 0) report(subject, "it sends the values");
          this.take(line);
        }
      } catch (error) {
        if (!stream.signal.aborted || stream.signal.reason === SILENT) {
          report(subject, `its stream has failed: ${causeOf(stream.signal.reason || error)}`);
          this.moveTo(host + 1);
        }
      }
      this.endStream();
    }
  }

  /** Streams that keep ending too early to tell of a controller must not keep it good for ever. */
  endStream() {
    this.expire();
    if (this.heardAt >= this.openedAt) this.inherited = this.covered;
    this.covered = new Set();
    this.lackingSince = undefined;
  }

  /** @param {import("./tags.js").Line} line */
  take(line) {
    this.heardAt = performance.now();
    const controller = this.tags.controllers.get(line.controller);
    if (!controller) return;
    this.covered.add(controller);
    controller.take(line);
  }

  /** @param {number} host */
  moveTo(host) {
    this.hosts.preferred = host;
    this.stream.abort();
  }

  /**
   * Ends only by throwing.
   * @param {number} host
   * @param {unknown[]} names
   * @param {AbortController} stream
   * @returns {AsyncGenerator<import("./tags.js").Line>}
   */
  async *lines(host, names, stream) {
    const { signal } = stream;
    const path = `/v1/changes?scans=1&interval=${this.intervalMs}ms`;
    const call = { method: "POST", path, body: names.join("\n"), token: this.token(), signal };
    /** @type {NodeJS.Timeout | undefined} */
    let silence;
    /** @param {number} ms */
    const expectWithin = (ms) => {
      clearTimeout(silence);
      // If this process was busy, the host's lines are still to be read.
      const timer = setTimeout(
        () => setImmediate(() => timer === silence && stream.abort(SILENT)),
        ms,
      );
      silence = timer;
    };
    expectWithin(SILENCE_MS + msToOpen(names));
    try {
      const response = await this.hosts.open(host, call);
      if (response.statusCode !== 200) throw new Error(JSON.parse(await text(response)).message);
      let rest = "";
      for await (const piece of response.setEncoding("utf8")) {
        expectWithin(SILENCE_MS);
        const lines = piece.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop();
        for (const line of lines) {
          signal.throwIfAborted();
          yield parseExactly(line);
        }
      }
      throw new Error("the host has ended it");
    } finally {
      clearTimeout(silence);
      silence = undefined;
    }
  }

  async followList() {
    for (; ; await sleep(LOOK_EVERY_MS)) {
      try {
        await this.refreshList(AbortSignal.timeout(PATIENCE_MS));
        report("plant", `it exposes ${this.tags.byName.size} tags`);
      } catch (error) {
        report("plant", `no host gives the exposed tags: ${causeOf(error)}`);
      }
    }
  }

  /** A look takes as long as a lost controller needs to turn stale, so nothing else waits for it. */
  async lookAround() {
    for (let turn = 0; ; turn++) {
      await sleep(LOOK_EVERY_MS);
      // If that host cannot be asked, it is no better.
      await this.moveIfBetter(turn).catch(() => {});
    }
  }

  /** Throws if no host gives the list. @param {AbortSignal} signal */
  async refreshList(signal) {
    for (;;) {
      const known = this.digest;
      const { status, body, host } = await this.hosts.ask({
        path: `/v1/exposed?known=${known}`,
        token: this.token(),
        signal,
      });
      if (status !== 200) throw new Error(body.message);
      if (body.digest === this.digest) return host;
      // Another call has brought a list meanwhile, and either may be the newer.
      if (known !== this.digest) continue;
      this.tags.expose(body.tags);
      this.digest = body.digest;
      this.moveTo(host);
      return host;
    }
  }

  /** The stream's host may be cut off from controllers that another one hears. @param {number} host */
  async moveIfBetter(host) {
    const all = [...this.tags.controllers.values()];
    const isInUse = this.hosts.address(host) === this.hosts.address(this.hosts.preferred);
    const lacksAny = [...this.covered].some((each) => !each.scan);
    this.lackingSince = lacksAny ? (this.lackingSince ?? performance.now()) : undefined;
    if (isInUse || this.lackingSince === undefined) return;
    // A move costs all values for a while, and the stream may only be beginning.
    if (performance.now() - this.lackingSince < msToOpen([...this.tags.byName.keys()])) return;
    let heard = 0;
    for await (const [, scan] of this.scansAt(host, all)) heard += scan ? 1 : 0;
    if (heard > this.tags.heard().length) this.moveTo(host);
  }

  /**
   * The present scan of each controller, or none if the host does not hear it.
   * @param {number} host
   * @param {Controller[]} controllers
   * @param {AbortController} [stream]
   * @returns {AsyncGenerator<[Controller, Scan | undefined]>}
   */
  async *scansAt(host, controllers, stream = new AbortController()) {
    const left = new Map(controllers.map((each) => [each.name, each]));
    const names = controllers.map(({ name, tags }) => `${name}.${tags.keys().next().value}`);
    for await (const line of this.lines(host, names, stream)) {
      const controller = left.get(line.controller);
      if (controller) yield [controller, line.changes[0].quality === "stale" ? undefined : line];
      if (left.delete(line.controller) && left.size === 0) return;
    }
  }

  /**
   * Puts in arrears all that any client, of any server, can have seen of these controllers by now.
   * @param {Arrears} arrears
   * @param {Iterable<Controller>} controllers
   * @param {number} host The first to ask.
   */
  catchUp(arrears, controllers, host) {
    const sought = this.nextSurvey || new Map();
    // Surveys take turns and are shared, or a rush of logins would take all of the hosts' streams.
    if (!this.nextSurvey) {
      this.nextSurvey = sought;
      this.lastSurvey = this.lastSurvey.then(() => {
        this.nextSurvey = undefined;
        return this.survey(sought, host);
      });
    }
    for (const each of controllers) {
      if (!sought.has(each)) sought.set(each, []);
      arrears.add(each, new Promise((tell) => sought.get(each).push(tell)));
    }
    return this.lastSurvey;
  }

  /** @param {Map<Controller, Sought>} left */
  leaveToNext(left) {
    const next = /** @type {Map<Controller, Sought>} */ (this.nextSurvey);
    for (const [each, sought] of left) next.set(each, [...sought, ...(next.get(each) || [])]);
  }

  /** @param {Map<Controller, Sought>} left @param {number} host */
  async survey(left, host) {
    /** @param {Controller} controller @param {Scan} [scan] */
    const settle = (controller, scan) => {
      for (const tell of left.get(controller) || []) tell(scan);
      left.delete(controller);
    };
    for (let tries = this.hosts.addresses.length; left.size > 0 && tries > 0; tries--) {
      const stream = new AbortController();
      const asked = left.size;
      // A slow controller must not hold up the next survey. A host that is silent fails by itself.
      const turn = setInterval(() => {
        if (this.nextSurvey && left.size < asked) stream.abort(TURN_IS_OVER);
      }, TURN_MS);
      try {
        for await (const found of this.scansAt(host++, [...left.keys()], stream))
          settle(...found);
      } catch (error) {
        if (stream.signal.reason === TURN_IS_OVER) return this.leaveToNext(left);
        await sleep(RETRY_MS);
      } finally {
        clearInterval(turn);
      }
    }
    if (left.size === 0) return;
    // No host has room for a second stream. A new first one costs more, but is as fresh.
    this.stream.abort();
    for (const each of left.keys()) {
      if (each.scan) each.once("scan", () => settle(each));
      else settle(each);
    }
  }
}
