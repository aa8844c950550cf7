// How the plant's types, values and qualities appear in OPC UA, and the way back for a write.
import { isDeepStrictEqual } from "node:util";
import { parse, stringify } from "lossless-json";
import { DataType, StatusCodes, VariantArrayType } from "node-opcua";

/**
 * One entry in a line of /v1/changes.
 * @typedef {{tag: string, value: any, type: string, elementary?: string, quality: string,
 *   latin1?: boolean}} Change
 */
/**
 * `literal` gives Structured Text, and throws RangeError for a value that has none.
 * @typedef {{dataType: DataType, read: (json: any) => unknown,
 *   literal: (value: any, isLatin1?: boolean) => string}} Kind
 */
/** @typedef {Kind & {length?: number}} Shape */

const same = (/** @type {any} */ value) => value;

/** @returns {Kind} */
const whole = (/** @type {DataType} */ dataType) => ({ dataType, read: same, literal: String });

/**
 * node-opcua keeps 64 bits as the high and the low half, both unsigned.
 * @returns {Kind}
 */
const long = (/** @type {DataType} */ dataType, prefix = "", unit = "") => ({
  dataType,
  read(json) {
    const bits = BigInt.asUintN(64, BigInt(json));
    return [Number(bits >> BigInt(32)), Number(BigInt.asUintN(32, bits))];
  },
  literal: (halves) => `${prefix}${joined(dataType, halves)}${unit}`,
});

/** @param {DataType} dataType @param {number[]} halves */
function joined(dataType, [high, low]) {
  const bits = (BigInt(high >>> 0) << BigInt(32)) | BigInt(low >>> 0);
  return dataType === DataType.Int64 ? BigInt.asIntN(64, bits) : bits;
}

/**
 * NaN unless both values are numbers.
 * @param {DataType} dataType
 * @param {any} one
 * @param {any} other
 */
export function distance(dataType, one, other) {
  if (dataType === DataType.Int64 || dataType === DataType.UInt64)
    return Math.abs(Number(joined(dataType, one) - joined(dataType, other)));
  return typeof one === "number" ? Math.abs(one - other) : NaN;
}

/** @returns {Kind} */
const real = (/** @type {DataType} */ dataType) => ({
  dataType,
  read: (json) => Number(typeof json === "string" ? json.replace("inf", "Infinity") : json),
  literal: (value) =>
    Object.is(value, -0) ? "-0.0" : value.toExponential().toLowerCase().replace("infinity", "inf"),
});

/** @param {Buffer} bytes @param {RegExp} unit The hexadecimal digits of one character. */
const escaped = (bytes, unit) =>
  bytes
    .toString("hex")
    .toUpperCase()
    .replace(unit, (digits) => {
      const character = String.fromCharCode(parseInt(digits, 16));
      return /[ -~]/.test(character) && !/["$']/.test(character) ? character : `$${digits}`;
    });

/**
 * A controller's calendar has no time zone, so its values pass for UTC.
 * @returns {Kind}
 */
const calendar = (
  /** @type {string} */ prefix,
  /** @type {number} */ stepMs,
  /** @type {number} */ characters,
) => ({
  dataType: DataType.DateTime,
  read(json) {
    const text = json.slice(json.indexOf("#") + 1);
    return new Date(`${text.slice(0, 10)}T${text.slice(11) || "00:00:00"}Z`);
  },
  literal(date) {
    if (!date || date.getTime() % stepMs !== 0)
      throw new RangeError("the type is too coarse for that time");
    return prefix + date.toISOString().slice(0, characters).replace("T", "-");
  },
});

/** @type {Map<string, Kind>} */
const KINDS = new Map(
  Object.entries({
    BOOL: {
      dataType: DataType.Boolean,
      read: same,
      literal: (/** @type {boolean} */ on) => (on ? "TRUE" : "FALSE"),
    },
    SINT: whole(DataType.SByte),
    INT: whole(DataType.Int16),
    DINT: whole(DataType.Int32),
    LINT: long(DataType.Int64),
    USINT: whole(DataType.Byte),
    UINT: whole(DataType.UInt16),
    UDINT: whole(DataType.UInt32),
    ULINT: long(DataType.UInt64),
    BYTE: whole(DataType.Byte),
    WORD: whole(DataType.UInt16),
    DWORD: whole(DataType.UInt32),
    LWORD: long(DataType.UInt64),
    REAL: real(DataType.Float),
    LREAL: real(DataType.Double),
    TIME: long(DataType.Int64, "T#", "ms"),
    LTIME: long(DataType.Int64, "LT#", "ns"),
    DATE: calendar("D#", 86400000, 10),
    DT: calendar("DT#", 1000, 19),
    STRING: {
      dataType: DataType.String,
      read: same,
      literal: (/** @type {string?} */ text, isLatin1 = false) => {
        const fits = isLatin1 && !/[\u0100-\uffff]/.test(text || "");
        const bytes = (/** @type {string} */ part) => escaped(Buffer.from(part, "latin1"), /../g);
        // An escape is a byte, but a character that stands as itself takes the program's encoding.
        return `'${(text || "").replace(fits ? /.+/gs : /[^\u0080-\uffff]+/g, bytes)}'`;
      },
    },
    WSTRING: {
      dataType: DataType.String,
      read: same,
      literal: (/** @type {string?} */ text) =>
        `"${escaped(Buffer.from(text || "", "utf16le").swap16(), /..../g)}"`,
    },
  }),
);

/**
 * For all other types, as over MQTT: read as text or JSON, and written as in Structured Text.
 * @type {Kind}
 */
const TEXT = {
  dataType: DataType.String,
  read: (json) => (typeof json === "string" ? json : stringify(json)),
  literal: (text) => text || "",
};

/** @type {Map<DataType, any>} What the library keeps arrays of numbers in. */
const ARRAYS = new Map()
  .set(DataType.SByte, Int8Array)
  .set(DataType.Int16, Int16Array)
  .set(DataType.Int32, Int32Array)
  .set(DataType.Byte, Uint8Array)
  .set(DataType.UInt16, Uint16Array)
  .set(DataType.UInt32, Uint32Array)
  .set(DataType.Float, Float32Array)
  .set(DataType.Double, Float64Array);

const STATUSES = new Map(
  Object.entries({
    good: StatusCodes.Good,
    held: StatusCodes.Good,
    forced: StatusCodes.GoodLocalOverride,
    stopped: StatusCodes.UncertainLastUsableValue,
    faulted: StatusCodes.BadDeviceFailure,
    silent_coupler: StatusCodes.BadSensorFailure,
    bad_tag: StatusCodes.BadConfigurationError,
    no_room: StatusCodes.BadResourceUnavailable,
    stale: StatusCodes.BadNoCommunication,
  }),
);

/**
 * JSON.parse would round a whole number of over 53 bits, but is many times as fast.
 * @param {string} text
 * @returns {any}
 */
export function parseExactly(text) {
  if (!/[:,[]-?\d{16,}[,\]}]/.test(text)) return JSON.parse(text);
  return parse(text, null, (number) =>
    /^-?\d{16,}$/.test(number) ? BigInt(number) : Number(number),
  );
}

/**
 * @param {string} type The standard type if there is one, and otherwise the declared one.
 * @returns {Shape}
 */
export function shapeOf(type) {
  const [, first, last, element] =
    /^ARRAY\[(-?\d+)\.\.(-?\d+)\] OF (\w+)(?:\[\d+\])?$/.exec(type) || [];
  const kind = KINDS.get(element);
  return kind ? { ...kind, length: Number(last) - Number(first) + 1 } : KINDS.get(type) || TEXT;
}

/** @param {unknown} one @param {unknown} other */
export const isSame = (one, other) =>
  typeof one === "object" ? isDeepStrictEqual(one, other) : Object.is(one, other);

/** @param {string} quality */
export const statusOf = (quality) => STATUSES.get(quality) || StatusCodes.Bad;

/**
 * What goes into a Variant.
 * @param {Shape} shape
 * @param {any} json
 * @returns {unknown}
 */
export const valueOf = ({ dataType, length, read }, json) =>
  length ? (ARRAYS.get(dataType) || Array).from(json, read) : read(json);

/**
 * The value as in Structured Text, or why it cannot be written.
 * @param {Shape} shape
 * @param {import("node-opcua").Variant} variant
 */
export function literalOf(shape, { dataType, arrayType, value }, isLatin1 = false) {
  // The standard lets a client write an array of Byte so.
  if (dataType === DataType.ByteString && arrayType === VariantArrayType.Scalar)
    [dataType, arrayType] = [DataType.Byte, VariantArrayType.Array];
  const wanted = shape.length ? VariantArrayType.Array : VariantArrayType.Scalar;
  if (dataType !== shape.dataType || arrayType !== wanted) return StatusCodes.BadTypeMismatch;
  if (shape.length && (value || []).length !== shape.length) return StatusCodes.BadOutOfRange;
  try {
    return shape.length
      ? `[${Array.from(value, (each) => shape.literal(each, isLatin1)).join(", ")}]`
      : shape.literal(value, isLatin1);
  } catch (error) {
    if (error instanceof RangeError) return StatusCodes.BadOutOfRange;
    throw error;
  }
}
