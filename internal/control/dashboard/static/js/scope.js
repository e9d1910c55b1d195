// Adapts the page to a token with a scope. The managers enforce the scope; this only hides what they would refuse.

import { joinParts } from "./format.js";

/** Whether the token sees only some sites or streams. It then has no map, which needs the whole network. */
export let isSelective = false;

/**
 * @param {TokenScope | undefined} scope
 * @returns {boolean} whether isSelective has changed
 */
export function applyScope(scope) {
  const wasSelective = isSelective;
  isSelective = Boolean(scope?.sites ?? scope?.streams);
  document.body.classList.toggle("scoped", Boolean(scope));
  document.body.classList.toggle("selective", isSelective);
  return isSelective !== wasSelective;
}

/**
 * @param {TokenScope} [scope]
 * @returns {string}
 */
export function describeScope({ sites, streams, max_mbps, max_priority } = {}) {
  return joinParts([
    sites && `sites ${sites.join(" ")}`, streams && `streams ${streams.join(" ")}`,
    max_mbps && `up to ${max_mbps} Mbit/s`, max_priority !== undefined && `priority up to ${max_priority}`,
  ]);
}
