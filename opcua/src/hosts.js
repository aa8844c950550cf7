// Calls of the plant's HTTP API, on hosts of which any may be dead or frozen.
import { X509Certificate, createHash } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { text } from "node:stream/consumers";
import tls from "node:tls";

/** A host that has not answered for this long is taken for frozen. */
export const SILENCE_MS = 3000;
const PROBE_AFTER_MS = 500;

/** @typedef {{name: string, port: number}} Address */
/**
 * @typedef {object} Call
 * @property {string} path
 * @property {string} token
 * @property {AbortSignal} signal
 * @property {string} [method]
 * @property {string} [body]
 * @property {Record<string, string>} [headers]
 * @property {() => boolean} [wanted] Asked at the last moment before the call is sent.
 */
/** @typedef {{status: number, body: Record<string, any>}} Answer */

/** Nothing of the call has left this machine. */
class NotSent extends Error {}

/** @param {unknown} error */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error));

/** @param {Address} address */
export const textOf = ({ name, port }) => `${name}:${port}`;

export class Hosts {
  /**
   * @param {Address[]} addresses
   * @param {Buffer} [certificate] The plant's api.crt, if it has one.
   */
  constructor(addresses, certificate) {
    this.addresses = addresses;
    this.key = certificate && new X509Certificate(certificate).publicKey;
    /** The host to try first. Numbers past the last host begin again with the first. */
    this.preferred = Math.floor(Math.random() * addresses.length);
  }

  /** @param {number} host */
  address(host) {
    return this.addresses[host % this.addresses.length];
  }

  /**
   * Gives the answer once its head has come. Each call has a connection of its own, so that one
   * which was never sent can be told from one which was not answered.
   * @param {number} host
   * @param {Call} call
   * @returns {Promise<http.IncomingMessage>}
   */
  async open(host, { path, token, signal, method, body, headers, wanted }) {
    const { name, port } = this.address(host);
    const plain = net.connect({ host: name, port, noDelay: true }).on("error", () => {});
    // After an orderly close, the kernel would go on sending a write that has been given up.
    const reset = () => (plain.connecting ? plain.destroy() : plain.resetAndDestroy());
    signal.addEventListener("abort", reset);
    plain.on("close", () => signal.removeEventListener("abort", reset));
    let socket = plain;
    try {
      await once(plain, "connect", { signal });
      if (this.key) socket = await secure(plain, this.key, signal);
      if (wanted && !wanted()) throw new Error("the call is no longer wanted");
    } catch (error) {
      plain.destroy();
      throw new NotSent(causeOf(error));
    }
    const request = http.request({
      createConnection: () => socket,
      method,
      path,
      headers: { ...headers, Host: `${name}:${port}`, Authorization: `Bearer ${token}` },
    });
    request.on("error", () => {}).end(body);
    const [response] = await once(request, "response", { signal });
    return response;
  }

  /**
   * Waits for as long as the host shows that it is alive. It never throws. As in the API, 503 means
   * that nothing was done, and 504 that something may have been.
   * @param {number} host
   * @param {Call} call
   * @returns {Promise<Answer>}
   */
  async call(host, call) {
    const attempt = new AbortController();
    const end = () => attempt.abort();
    if (call.signal.aborted) end();
    call.signal.addEventListener("abort", end);
    const probe = () =>
      this.open(host, {
        path: "/v1/token",
        token: call.token,
        signal: AbortSignal.timeout(SILENCE_MS),
      })
        .then(text)
        .then(() => timer.refresh(), end);
    /** @type {NodeJS.Timeout} */
    const timer = setTimeout(probe, PROBE_AFTER_MS);
    try {
      const response = await this.open(host, { ...call, signal: attempt.signal });
      return { status: Number(response.statusCode), body: JSON.parse(await text(response)) };
    } catch (error) {
      return { status: error instanceof NotSent ? 503 : 504, body: { message: causeOf(error) } };
    } finally {
      clearTimeout(timer);
      call.signal.removeEventListener("abort", end);
    }
  }

  /**
   * For a call that changes nothing. Asks each host once, until one knows the answer.
   * @param {Call} call
   */
  async ask(call) {
    for (let host = this.preferred, left = this.addresses.length; ; host++) {
      const answer = await this.call(host, call);
      if (answer.status < 429 || --left === 0) return { ...answer, host };
    }
  }
}

/**
 * Accepts exactly the plant's public key, and checks no name or date, as vplc's commands do.
 * @param {net.Socket} plain
 * @param {import("node:crypto").KeyObject} key
 * @param {AbortSignal} signal
 */
async function secure(plain, key, signal) {
  // A host has two keys while one is being replaced, and this name says which is wanted.
  const pin = createHash("sha256").update(key.export({ type: "spki", format: "der" }));
  const servername = `${pin.digest("base64").replace(/\W/g, "").toLowerCase()}.vplc.invalid`;
  const socket = tls.connect({ socket: plain, servername, rejectUnauthorized: false });
  socket.on("error", () => {});
  await once(socket, "secureConnect", { signal });
  const shown = socket.getPeerX509Certificate();
  if (!shown || !shown.publicKey.equals(key)) throw new Error("its certificate is not api.crt");
  return socket;
}
