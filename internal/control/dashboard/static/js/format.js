// Formats values for display. Times are in the browser's zone.

/** Orders s2 before s10. */
export const compareIds = new Intl.Collator("en", { numeric: true }).compare;

const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
/** The Swedish locale writes dates as ISO 8601 does. */
const dateFormat = new Intl.DateTimeFormat("sv-SE");
const maxListedIdCount = 8;
/** Matches an RFC 3339 time that is a word of its own, and so no part of a URL or a label. */
const embeddedTimePattern = /(?<=^|[ (])\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)/g;

export const timeZone = timeFormat.resolvedOptions().timeZone;

/**
 * @param {number} bitsPerSecond
 * @returns {string}
 */
export function formatRate(bitsPerSecond) {
  const [divisor, unit] = bitsPerSecond >= 1e9 ? [1e9, "Gbit/s"] : [1e6, "Mbit/s"];
  return `${Number((bitsPerSecond / divisor).toPrecision(3))} ${unit}`;
}

/**
 * @param {number} fraction
 * @returns {string}
 */
export function formatPercent(fraction) {
  return `${Math.round(100 * fraction)}%`;
}

/**
 * @param {string | number} time
 * @returns {string} the time, with its date unless that is today
 */
export function formatTime(time) {
  const [date, clock] = formatLocalTime(time).split("T");
  return date === dateFormat.format() ? clock : `${date} ${clock}`;
}

/**
 * @param {string | number} time
 * @returns {string} the value of a datetime-local input
 */
export function formatLocalTime(time) {
  return `${dateFormat.format(new Date(time))}T${timeFormat.format(new Date(time))}`;
}

/**
 * @param {string} text a message of the manager
 * @returns {string} text with each of its times in the browser's zone
 */
export function localizeTimes(text) {
  return text.replace(embeddedTimePattern, (time) => (Number.isNaN(Date.parse(time)) ? time : formatTime(time)));
}

/**
 * @param {{start_at?: string, end_at?: string}} period
 * @returns {string}
 */
export function formatPeriod({ start_at, end_at }) {
  return `${start_at ? `from ${formatTime(start_at)} ` : ""}${end_at ? `until ${formatTime(end_at)}` : "without an end"}`;
}

/**
 * @param {number} milliseconds
 * @returns {string}
 */
export function formatDuration(milliseconds) {
  /** @type {[number, string][]} */
  const units = [[3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [divisor, unit] = units.find(([size]) => milliseconds >= size) ?? [1, "ms"];
  return `${Number((milliseconds / divisor).toFixed(1))} ${unit}`;
}

/**
 * @param {string[]} ids
 * @param {number} [count] the length of the whole list, if ids is only its start
 * @returns {string}
 */
export function formatIds(ids, count = ids.length) {
  const listed = ids.slice(0, maxListedIdCount);
  return listed.join(", ") + (count > listed.length ? ` and ${count - listed.length} more` : "");
}

/**
 * @param {Record<string, string | string[]>} [pairs]
 * @param {string} [separator]
 * @returns {string} one KEY=VALUE for each value
 */
export function formatPairs(pairs = {}, separator = " ") {
  return Object.entries(pairs).flatMap(([key, values]) => [values].flat().map((value) => `${key}=${value}`)).join(separator);
}

/**
 * @param {unknown[]} parts
 * @param {string} [separator]
 * @returns {string} the parts that are truthy
 */
export function joinParts(parts, separator = ", ") {
  return parts.filter(Boolean).join(separator);
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function formatError(error) {
  return localizeTimes(error instanceof Error ? error.message : String(error));
}

/**
 * Looks up a key that a user has chosen, which may be the name of an inherited property such as "constructor".
 * @template T
 * @param {Record<string, T> | undefined} record
 * @param {string} key
 * @returns {T | undefined}
 */
export function getOwnValue(record, key) {
  return record && Object.hasOwn(record, key) ? record[key] : undefined;
}
