// Renders the header, and the banner that tells when the page cannot be trusted.

import { hasQuorum } from "./api.js";
import { createBadge, createElement, getElement, updateChildren } from "./dom.js";
import { joinParts } from "./format.js";
import { assessDrain, assessManagers, getHealthSeverity, listImpairments } from "./network.js";
import { probeManager } from "./probe.js";
import { describeScope, isSelective } from "./scope.js";
import { formatFragment, getTarget } from "./selection.js";

/**
 * @param {Overview} overview
 * @param {Network | null} network
 */
export function renderSummary({ status, streams, drains, token }, network) {
  const manager = status.managers.find(({ address }) => address === location.host);
  document.title = `Treecast on ${manager?.id ?? location.host}`;
  document.body.classList.toggle("operator", token.role !== "viewer");
  getElement("identity").textContent = joinParts([token.name, token.role === "viewer" && "read-only", describeScope(token.scope)]);

  const faultyManagers = assessManagers(status).filter(({ kind }) => kind !== "up");
  const drainConditions = [...Map.groupBy(drains.map(assessDrain), ({ kind }) => kind).values()];
  const nodesByRole = Map.groupBy(network?.nodes ?? [], ({ role }) => role);
  updateChildren("summary", [
    hasQuorum ? createNetworkBadge("healthy", `Leader ${status.leader}`) : createNetworkBadge("critical", "No leader"),
    ...faultyManagers.map(({ id, kind, severity }) => createNetworkBadge(severity, `${id} ${kind}`)),
    isSelective ? "" : createHealthBadge("Relays", status.relays, nodesByRole.get("relay")),
    createHealthBadge("Gateways", status.gateways, nodesByRole.get("gateway")),
    createHealthBadge("Links", status.links, network?.links),
    ...createStreamBadges(streams),
    ...drainConditions.map((group) => createNetworkBadge(group[0].severity, `${group.length} ${group[0].kind}`)),
    ...(status.warnings ? [createNetworkBadge("warning", `Cluster warnings: ${status.warnings.length}`)] : []),
  ]);
}

/** @param {import("./poller.js").Poller<Overview>} overview */
export function renderConnectionError(overview) {
  const message = joinParts([
    overview.isStale() && overview.describeAge(),
    !hasQuorum && "This manager reaches no quorum, so it shows its saved state and has no measurements. Admitted streams do not need the managers.",
  ], " ");
  updateChildren("connection-error", message ? [message, ...(overview.value ? listOtherManagers(overview.value.status) : [])] : []);
}

/**
 * The manager that serves the page may be the one that is cut off, so its own view of the others is no guide.
 * @param {ClusterStatus} status
 * @returns {Content[]} a button for each other manager that answers this browser, and the ids of those that do not
 */
function listOtherManagers({ managers, replica }) {
  // Without a quorum, replica serves the page, whichever name the browser has for it.
  const others = managers.filter(({ id, address }) => address !== location.host && (hasQuorum || id !== replica))
    .map((manager) => ({ ...manager, health: probeManager(manager.address) }));
  const silentIds = others.filter(({ health }) => health === "down").map(({ id }) => id);
  const buttons = others.filter(({ health }) => health === "up").flatMap(({ id, address }) => {
    const button = createElement("button", [`Open ${id}`]);
    button.dataset.manager = address;
    return [" ", button];
  });
  return [silentIds.length > 0 ? ` No answer from ${silentIds.join(", ")}.` : "", ...buttons];
}

/**
 * @param {Overview["streams"]} streams
 * @returns {HTMLElement[]} a button for each count that is not zero, which searches for those streams
 */
function createStreamBadges({ kind_counts, severity_counts }) {
  /** @type {[search: string, text: string, severity: Severity][]} */
  const categories = [
    ["on-air", "on air", "healthy"], ["critical", "critical", "critical"], ["unknown", "unknown", "unknown"], ["failover", "failed over", "warning"],
    ["backup-input", "on backup input", "warning"], ["switch-pending", "waiting to switch", "warning"],
    ["exposed", "exposed", "warning"], ["no-output", "without output", "warning"], ["not-connected", "not connected", "warning"],
    ["waiting", "waiting", "neutral"], ["scheduled", "scheduled", "neutral"],
  ];
  return categories.flatMap(([search, text, severity]) => {
    const count = search === "critical" ? severity_counts.critical : kind_counts[search];
    const badge = createBadge(severity, `${count} ${count === 1 ? "stream" : "streams"} ${text}`, "button");
    badge.dataset.search = search;
    return count ? [badge] : [];
  });
}

/**
 * @param {string} name
 * @param {HealthCounts} counts
 * @param {(NetworkNode | Link)[]} [elements]
 * @returns {HTMLElement}
 */
function createHealthBadge(name, { up, down, unknown }, elements = []) {
  const impairedCount = elements.filter((element) => listImpairments(element).length > 0).length;
  const severity = impairedCount > 0 ? "warning" : getHealthSeverity(unknown > 0 ? "unknown" : "up");
  // A fraction that includes the unknown elements would read as an outage.
  const counts = unknown > 0 ? [up && `${up} up`, down && `${down} down`, `${unknown} unknown`] : [`${up}/${up + down} up`];
  return createNetworkBadge(down > 0 ? "critical" : severity, `${name} ${joinParts([...counts, impairedCount && `${impairedCount} impaired`])}`);
}

/**
 * @param {Severity} severity
 * @param {string} text
 * @returns {HTMLElement} a link to the network view
 */
function createNetworkBadge(severity, text) {
  return Object.assign(createBadge(severity, text, "a"), { href: formatFragment(getTarget(), "network") });
}
