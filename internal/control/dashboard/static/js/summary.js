// Renders the cluster's totals and the controls that list nodes.

import { createBadge, getElement, updateChildren } from "./dom.js";

/**
 * @param {Cluster} cluster
 * @param {Target | null} target
 */
export function renderSummary({ status, nodes, streams }, target) {
  const onAirCount = streams.filter((stream) => stream.input_status?.state === "on-air").length;
  const unreportedCount = streams.filter((stream) => !stream.input_status).length;
  updateChildren(getElement("summary"), [
    status.leader ? createBadge("up", `Leader ${status.leader}`) : createBadge("down", "No leader"),
    createHealthBadge("Relays", status.relays),
    createHealthBadge("Sites", status.gateways),
    createHealthBadge("Links", status.links),
    createBadge(onAirCount > 0 ? "on-air" : "waiting", `Streams ${onAirCount}/${status.stream_count} on air${formatUnknownCount(unreportedCount)}`),
    createBadge(status.exposed_stream_count > 0 ? "exposed" : "up", `${status.exposed_stream_count} exposed`),
  ]);

  /** @type {(role: string) => HTMLOptionElement[]} */
  const listOptions = (role) => nodes.filter((node) => node.role === role).map(({ id }) => id).sort().map((id) => new Option(id, id));
  updateChildren(getElement("site-ids"), listOptions("gateway"));
  const whatIf = getElement("what-if", HTMLSelectElement);
  updateChildren(whatIf, [new Option("a relay", ""), ...listOptions("relay")]);
  const failure = target?.kind === "failure" && nodes.some(({ id }) => id === target.id) ? target.id : "";
  if (whatIf.value !== failure) {
    whatIf.value = failure;
  }
}

/**
 * @param {string} name
 * @param {HealthCounts} counts
 * @returns {HTMLElement}
 */
function createHealthBadge(name, counts) {
  const worstState = /** @type {const} */ (["down", "unknown"]).find((state) => counts[state] > 0) ?? "up";
  return createBadge(worstState, `${name} ${counts.up}/${counts.up + counts.down + counts.unknown} up${formatUnknownCount(counts.unknown)}`);
}

/**
 * Without this suffix, a lack of reports would read as an outage.
 * @param {number} count
 * @returns {string}
 */
function formatUnknownCount(count) {
  return count > 0 ? `, ${count} unknown` : "";
}
