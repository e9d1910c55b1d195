// Formats values for display.

/** Orders s2 before s10. */
export const compareIds = new Intl.Collator("en", { numeric: true }).compare;

/**
 * @param {number} bitsPerSecond
 * @returns {string}
 */
export function formatRate(bitsPerSecond) {
  const [divisor, unit] = bitsPerSecond >= 1e9 ? [1e9, "Gbit/s"] : [1e6, "Mbit/s"];
  return `${Number((bitsPerSecond / divisor).toPrecision(3))} ${unit}`;
}

/**
 * @param {Stream} stream
 * @returns {string}
 */
export function formatLabels(stream) {
  return Object.entries(stream.labels ?? {}).map(([key, value]) => `${key}=${value}`).join(" ");
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
