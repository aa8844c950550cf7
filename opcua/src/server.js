// The OPC UA server: its security, and how its services reach the plant.
import { existsSync } from "node:fs";
import { isIP } from "node:net";
import {
  AccessLevelFlag,
  AttributeIds,
  DataValue,
  MessageSecurityMode,
  OPCUAServer,
  ReadRequest,
  SecurityPolicy,
  StatusCodes,
  Subscription,
  UserNameIdentityToken,
  UserTokenType,
  WriteResponse,
  resolveNodeId,
} from "node-opcua";
import { catchesUp } from "./arrears.js";
import { Deadlines } from "./deadline.js";
import { Delays } from "./delays.js";
import { Feed, PATIENCE_MS } from "./feed.js";
import { refuseMatrixRanges, translateInTurns, vetItems } from "./guards.js";
import { causeOf } from "./hosts.js";
import { Items, attachToAttribute, keepCount } from "./items.js";
import { report } from "./log.js";
import { encodeChangesOnce, queueUndated } from "./publishing.js";
import { describe, showRedundancy } from "./redundancy.js";
import { Tags } from "./tags.js";
import { Trust } from "./trust.js";
import { Users, isOpen } from "./users.js";

/** It has the index 2 in every instance. */
const NAMESPACE = "urn:vplc:tags";
const MOST_SESSIONS = 100;
const MOST_SUBSCRIPTIONS = 1000;
const MOST_NODES = 100000;
const CERTIFICATE_DAYS = 20 * 365;
const DAY_MS = 86400000;

// A client may have only one Publish request waiting, so one answer must hold an interval's changes.
Subscription.maxNotificationPerPublishHighLimit = 10000;
encodeChangesOnce();
refuseMatrixRanges();

/**
 * @typedef {object} Settings
 * @property {import("./hosts.js").Hosts} hosts
 * @property {() => string} token May read the plant.
 * @property {string} pki The folder of certificates.
 * @property {import("./hosts.js").Address} address
 * @property {import("./hosts.js").Address[]} partners
 * @property {number} intervalMs
 */
/** @typedef {import("node-opcua").ServerSecureChannelLayer} Channel */

/** @type {WeakMap<Channel, Delays>} */
const delaysOfChannels = new WeakMap();
/** @type {WeakMap<object, number>} */
const delaysOfRequests = new WeakMap();

export class Server extends OPCUAServer {
  /** @param {Settings} settings */
  constructor(settings) {
    const { name, port } = settings.address;
    const certificates = new Trust(settings.pki);
    super({
      // A machine's own name often resolves to loopback there, and to its real address elsewhere.
      host: isIP(name) || name === "localhost" ? name : undefined,
      hostname: name,
      port,
      serverInfo: { ...describe(settings.address) },
      buildInfo: {
        productName: "vplc-opcua",
        productUri: "urn:vplc:opcua",
        manufacturerName: "The vplc project",
      },
      securityModes: [MessageSecurityMode.SignAndEncrypt],
      securityPolicies: [
        SecurityPolicy.Basic256Sha256,
        SecurityPolicy.Aes128_Sha256_RsaOaep,
        SecurityPolicy.Aes256_Sha256_RsaPss,
      ],
      allowAnonymous: false,
      serverCertificateManager: certificates,
      userCertificateManager: certificates,
      maxConnectionsPerEndpoint: 2 * MOST_SESSIONS,
      serverCapabilities: {
        maxSessions: MOST_SESSIONS,
        maxSubscriptions: MOST_SUBSCRIPTIONS,
        maxSubscriptionsPerSession: MOST_SUBSCRIPTIONS,
        minSupportedSampleRate: settings.intervalMs,
        operationLimits: {
          maxNodesPerRead: MOST_NODES,
          maxNodesPerBrowse: MOST_NODES,
          maxMonitoredItemsPerCall: MOST_NODES,
          maxNodesPerWrite: 1000,
        },
      },
    });
    this.settings = settings;
    this.deadlines = new Deadlines();
  }

  /**
   * Returns once it listens.
   * @param {(error: unknown) => void} fail Ends the process, so that clients turn to the partner.
   */
  async serve(fail) {
    const { hosts, token, intervalMs, address, partners } = this.settings;
    await this.initialize();
    const addressSpace = /** @type {import("node-opcua").AddressSpace} */ (
      this.engine.addressSpace
    );
    const tags = new Tags(addressSpace.registerNamespace(NAMESPACE));
    const feed = new Feed(hosts, tags, token, intervalMs);
    const users = (this.userManager = new Users(feed));
    showRedundancy(tags, [address, ...partners]);
    this.holdBackOldReads(feed, users);
    this.showOwnAccess(tags, users);
    this.replaceAbandoned(users);
    translateInTurns(this.engine);
    this.on("create_session", (session) => {
      for (const adapt of [keepCount, queueUndated, vetItems]) session.on("new_subscription", adapt);
    });
    const items = new Items(intervalMs);
    this.options.onCreateMonitoredItem = async (subscription, item) => {
      const tag = item.node && tags.find(item.node.nodeId);
      const { pending } = users.arrearsOf(subscription.$session);
      const { itemToMonitor } = /** @type {import("node-opcua").MonitoredItem} */ (item);
      if (itemToMonitor.attributeId === AttributeIds.Value) {
        if (tag) items.attach(item, tag, pending.get(tag.controller));
      } else if (item.node && item.node.namespace === tags.namespace) {
        const request = new ReadRequest({ nodesToRead: [itemToMonitor] });
        const read = async () => {
          const session = subscription.$session;
          return session && (await this.engine.read(session.sessionContext, request))[0];
        };
        // A controller's folder changes only by going.
        attachToAttribute(item, tag || { attributeWatchers: new Set(), hasHadItems: false }, read);
      }
      return StatusCodes.Good;
    };
    for (const offer of this.endpoints.flatMap((each) => each.endpointDescriptions())) {
      offer.userIdentityTokens = (offer.userIdentityTokens || []).filter(
        (each) => each.tokenType === UserTokenType.UserName,
      );
    }
    await this.start();
    feed.run().catch(fail);
    users.watch((session) => this.end(session)).catch(fail);
  }

  /** With its subscriptions. @param {import("node-opcua").ServerSession} session */
  end(session) {
    this.engine.closeSession(session.authenticationToken, true, "Forcing");
  }

  /**
   * Else a client that keeps crashing would lock all others out until its sessions time out.
   * @param {Users} users
   */
  replaceAbandoned(users) {
    const { engine } = this;
    const unused = engine.getOldestInactiveSession.bind(engine);
    engine.getOldestInactiveSession = () => users.longestAbandoned() || unused();
    const close = engine.closeSession.bind(engine);
    engine.closeSession = (token, withSubscriptions, reason) =>
      close(token, withSubscriptions || reason === "Forcing", reason);
  }

  /** @param {import("node-opcua").Message} message @param {Channel} channel */
  _on_CreateSubscriptionRequest(message, channel) {
    const users = /** @type {Users} */ (this.userManager);
    const isUser = [...users.logins.keys()].some((each) => each === message.session);
    while (isUser && this.currentSubscriptionCount >= MOST_SUBSCRIPTIONS) {
      // Those of sessions that have timed out, the oldest first.
      const orphans = /** @type {any} */ (this.engine)._orphanPublishEngine;
      const [orphan] = orphans ? orphans.subscriptions : [];
      const abandoned = users.longestAbandoned();
      if (orphan) this.engine.deleteOrphanSubscription(orphan);
      else if (abandoned) this.end(abandoned);
      else break;
    }
    super._on_CreateSubscriptionRequest(message, channel);
  }

  /**
   * A read shows nothing older than a confirmed write, or than its session.
   * @param {Feed} feed
   * @param {Users} users
   */
  holdBackOldReads({ tags, written }, users) {
    const read = this.engine.read.bind(this.engine);
    this.engine.read = async (context, request) => {
      const arrears = [written, users.arrearsOf(context.session)];
      const controllers = (request.nodesToRead || []).map(({ nodeId, attributeId }) => {
        const tag =
          attributeId === AttributeIds.Value && nodeId && tags.find(resolveNodeId(nodeId));
        return tag && tag.controller;
      });
      const late = new Set();
      await Promise.all(
        [...new Set(controllers)].map(async (each) => {
          if (each && !(await catchesUp(each, arrears, PATIENCE_MS))) late.add(each);
        }),
      );
      return (await read(context, request)).map((value, at) =>
        late.has(controllers[at])
          ? new DataValue({ statusCode: StatusCodes.BadNoCommunication })
          : value,
      );
    };
  }

  /**
   * By UserAccessLevel, a client greys out what its token may not write.
   * @param {Tags} tags
   * @param {Users} users
   */
  showOwnAccess(tags, users) {
    const read = this.engine.read.bind(this.engine);
    this.engine.read = async (context, request) => {
      const values = await read(context, request);
      let asked;
      for (const [at, { nodeId, attributeId }] of (request.nodesToRead || []).entries()) {
        if (attributeId !== AttributeIds.UserAccessLevel || !nodeId) continue;
        const tag = tags.find(resolveNodeId(nodeId));
        if (!tag || !tag.writable || !values[at].statusCode.isGood()) continue;
        const names = await (asked = asked || users.writableBy(context.session));
        if (!names) values[at] = new DataValue({ statusCode: StatusCodes.BadNoCommunication });
        else if (!names.has(`${tag.controller.name}.${tag.name}`))
          values[at].value.value = AccessLevelFlag.CurrentRead;
      }
      return values;
    };
  }

  /**
   * A request on which the library throws would end the process, and the client's next attempt
   * would end the partner.
   * @type {OPCUAServer["_apply_on_SessionObject"]}
   */
  _apply_on_SessionObject(kind, message, channel, act) {
    /** @type {typeof act} */
    const guarded = async (session, answer, refuse) => {
      try {
        await act(session, answer, refuse);
      } catch (error) {
        report(message.request.schema.name, `it has failed: ${causeOf(error)}`);
        refuse(StatusCodes.BadInternalError);
      }
    };
    return super._apply_on_SessionObject(kind, message, channel, guarded);
  }

  /** @param {import("node-opcua").Message} message @param {Channel} channel */
  on_request(message, channel) {
    const delays = delaysOfChannels.get(channel) || new Delays();
    delaysOfChannels.set(channel, delays);
    const stamp = Number(message.request.requestHeader.timestamp);
    if (stamp > 0) delaysOfRequests.set(message, delays.note(stamp, performance.now()));
    super.on_request(message, channel);
  }

  /** @param {import("node-opcua").Message} message @param {Channel} channel */
  _on_WriteRequest(message, channel) {
    const { requestHeader, nodesToWrite } = /** @type {import("node-opcua").WriteRequest} */ (
      message.request
    );
    const delayMs = delaysOfRequests.get(message);
    this._apply_on_SessionObject(
      WriteResponse,
      message,
      channel,
      async (session, answer, refuse) => {
        const login = /** @type {Users} */ (this.userManager).logins.get(session);
        if (!login) return refuse(StatusCodes.BadUserAccessDenied);
        if (!nodesToWrite || nodesToWrite.length === 0) return refuse(StatusCodes.BadNothingToDo);
        if (nodesToWrite.length > this.engine.serverCapabilities.operationLimits.maxNodesPerWrite) {
          return refuse(StatusCodes.BadTooManyOperations);
        }
        for (const each of nodesToWrite) each.nodeId = session.resolveRegisteredNode(each.nodeId);
        const { timeoutHint } = requestHeader;
        const { signal, wanted, end } = this.deadlines.begin(timeoutHint, channel, delayMs);
        // The audit log keeps 64 bytes of this.
        const user = `opcua ${channel.remoteAddress} ${[...login.name].slice(0, 64).join("")}`;
        const terms = { token: login.token, user, signal, wanted };
        const results = await login.writer.write(nodesToWrite, terms, this.deadlines.arrival());
        end();
        if (channel.isOpened) answer(new WriteResponse({ results }));
      },
    );
  }

  /**
   * The library would also take a user's certificate, and has a channel with no security for discovery.
   * @param {Channel} channel
   * @param {import("node-opcua").ServerSession} session
   * @param {import("node-opcua-types").UserIdentityToken} identity
   * @param {(error: Error | null, authorized?: boolean) => void} callback
   */
  isUserAuthorized(channel, session, identity, callback) {
    const isSecret = channel.securityMode === MessageSecurityMode.SignAndEncrypt;
    if (!isSecret || !(identity instanceof UserNameIdentityToken)) return callback(null, false);
    // The check takes time, and the library would go on with a session that has ended meanwhile.
    super.isUserAuthorized(channel, session, identity, (error, authorized) => {
      if (!channel.isOpened) return;
      callback(isOpen(session) ? error : new Error("the session has ended"), authorized);
    });
  }

  /** By FindServers, a client learns where the partners are. */
  getServers() {
    return [this.settings.address, ...this.settings.partners].map(describe);
  }

  /** The library's own would lack the address by which clients come, and they check that. */
  async createDefaultCertificate() {
    if (existsSync(this.certificateFile)) return;
    const { name } = this.settings.address;
    await this.serverCertificateManager.createSelfSignedCertificate({
      applicationUri: String(this.serverInfo.applicationUri),
      dns: isIP(name) ? [] : [name],
      ip: isIP(name) ? [name] : [],
      subject: "/CN=vplc-opcua",
      startDate: new Date(Date.now() - DAY_MS),
      validity: CERTIFICATE_DAYS,
      outputFile: this.certificateFile,
    });
  }
}
