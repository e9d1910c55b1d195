// Reads the nodes and links, and derives their conditions.

import { getManagerTime, hasQuorum, readDocument } from "./api.js";
import { formatIds, formatPeriod, joinParts } from "./format.js";

/** The managers' report timeout of 3 s, plus the age that the page's copy may have. */
const maxReportAgeMs = 6500;

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Network>}
 */
export async function readNetwork(signal) {
  const [{ nodes }, { links }] = /** @type {[{nodes: NetworkNode[]}, {links: Link[]}]} */ (
    await Promise.all([readDocument("/v1/nodes", {}, signal), readDocument("/v1/links", {}, signal)]));
  /** @type {Network["riskGroups"]} */
  const riskGroups = new Map();
  for (const element of [...nodes, ...links]) {
    new Set(element.risk_groups).forEach((name) => riskGroups.set(name, [...(riskGroups.get(name) ?? []), element]));
  }
  return {
    nodes, links, riskGroups, nodesById: new Map(nodes.map((node) => [node.id, node])), linksById: new Map(links.map((link) => [link.id, link])),
    topologyKey: [nodes.map((node) => [node.id, node.site, node.latitude, node.longitude]), links.map((link) => [link.id, link.a, link.b, link.capacity_mbps])].join(),
  };
}

/**
 * @param {Network | null} network
 * @param {string} id
 * @returns {Target["kind"] | undefined}
 */
export function findTargetKind(network, id) {
  if (network?.nodesById.has(id)) {
    return "node";
  }
  if (network?.linksById.has(id)) {
    return "link";
  }
  return network?.riskGroups.has(id) ? "group" : undefined;
}

/**
 * @param {Link} link
 * @returns {string} a key that parallel circuits share
 */
export function formatLinkEnds(link) {
  return [link.a, link.b].sort().join(" ");
}

/**
 * @param {Link} link
 * @param {(arc: Arc) => number} [getRate]
 * @returns {number} the fraction of the usable capacity in the fuller direction
 */
export function computeLinkLoad(link, getRate = (arc) => arc.primary_bps + arc.spare_bps) {
  return Math.max(...[link.a_to_b, link.b_to_a].map((arc) => getRate(arc) / Math.max(arc.usable_bps, 1)));
}

/**
 * @param {Health} health
 * @returns {Severity}
 */
export function getHealthSeverity(health) {
  return /** @type {const} */ ({ up: "healthy", down: "critical", unknown: "unknown" })[health];
}

/**
 * @param {NetworkNode | Link} element
 * @returns {Condition[]} the faults other than being down
 */
export function listImpairments(element) {
  /** @type {[kind: string, reason: string | false | undefined][]} */
  const candidates = "role" in element ? [
    ["revoked", element.revoked && "its certificate is rejected"],
    ["shedding", element.shed_streams && `no CPU time for ${formatIds(element.shed_streams)}`],
    ["no-report", element.state === "up" && !hasRecentReport(element) && "only its neighbours report it"],
  ] : [
    ["degraded", element.degrade_reason],
    ["derated", Boolean(element.a_to_b.derated_bps ?? element.b_to_a.derated_bps) && "its capacity is lowered"],
    ["warning", element.warnings?.join("; ")],
  ];
  return candidates.flatMap(([kind, reason]) => (reason ? [{ kind, reason, severity: "warning" }] : []));
}

/**
 * @param {NetworkNode | undefined} node
 * @returns {boolean}
 */
export function hasRecentReport(node) {
  return getManagerTime() - Date.parse(node?.last_report_at ?? "") < maxReportAgeMs;
}

/**
 * @param {NetworkNode | Link} element
 * @param {Drain[]} drains every drain of the cluster
 * @returns {Condition[]}
 */
export function listElementConditions(element, drains) {
  const impairments = listImpairments(element);
  const severity = element.state === "up" && impairments.length > 0 ? "neutral" : getHealthSeverity(element.state);
  const reason = "role" in element ? "" : joinParts([element.down_reason, element.down_detail], ": ");
  /** @type {Condition} */
  const health = "role" in element && element.unreachable
    ? { kind: "unreachable", severity, reason: "it runs, but all its links are down" }
    : { kind: element.state, severity, reason };
  const ownDrains = drains.filter(({ target }) => target === element.id || element.risk_groups?.includes(target));
  return [health, ...impairments, ...ownDrains.map(assessDrain)];
}

/**
 * @param {Drain} drain
 * @returns {Condition}
 */
export function assessDrain(drain) {
  const reason = joinParts([(drain.start_at ?? drain.end_at) && formatPeriod(drain), describeDrainProgress(drain)], "; ");
  if (!drain.drained) {
    return { kind: "drain booked", severity: drain.blocked_streams.length > 0 ? "warning" : "neutral", reason };
  }
  if (!hasQuorum || drain.isStale) {
    return { kind: "draining, progress unknown", severity: "unknown" };
  }
  return drain.safe_to_power_off
    ? { kind: "drained, safe to power off", severity: "neutral", reason }
    : { kind: "draining, do not power off", severity: "warning", reason };
}

/**
 * @param {Drain} drain
 * @returns {string} the start_at that selects drain among those of its target
 */
export function getDrainKey(drain) {
  return drain.start_at ?? "0001-01-01T00:00:00Z";
}

/**
 * @param {Derating} derating
 * @returns {Condition}
 */
export function assessDerating(derating) {
  const moved = derating.moved_streams.length > 0 ? `moved: ${formatIds(derating.moved_streams)}` : "no stream has moved";
  const reason = joinParts([moved, describeDrainProgress(derating)], "; ");
  return derating.fits ? { kind: "the reservations fit", severity: "neutral", reason } : { kind: "the reservations do not fit", severity: "warning", reason };
}

/**
 * @param {Drain | Derating} progress
 * @returns {string} the streams that keep it from completing, by name
 */
export function describeDrainProgress(progress) {
  const exposed = "exposed_streams" in progress ? progress.exposed_streams : [];
  const lists = { moving: progress.moving_streams, "exposed without it": exposed, "cannot move": progress.blocked_streams };
  const warnings = "exposed_streams" in progress ? (progress.warnings ?? []) : [];
  return joinParts([...Object.entries(lists).map(([name, ids]) => ids.length > 0 && `${name}: ${formatIds(ids)}`), ...warnings], "; ");
}

/**
 * @param {ClusterStatus} status
 * @returns {(Condition & {id: string})[]}
 */
export function assessManagers(status) {
  return status.manager_states.map(({ id, state }) => {
    const isImpaired = state === "behind" || (state === "up" && !hasQuorum);
    return { id, kind: state, severity: isImpaired ? "warning" : getHealthSeverity(state === "up" ? "up" : "down") };
  });
}
