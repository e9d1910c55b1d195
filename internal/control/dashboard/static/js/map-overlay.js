// Computes what a selected stream or failure changes on the map.

/**
 * @typedef {object} Overlay
 * @property {(node: NetworkNode) => Record<string, boolean>} classifyNode
 * @property {(link: Link) => Record<string, boolean>} classifyLink
 * @property {Map<string, number>} [loads] replaces the load of links, by id
 */

/** Above this number of receivers their labels would overlap, so they appear on hover only. */
const maxLabelledReceivers = 8;

/**
 * @param {Cluster} cluster
 * @param {Details | null} details
 * @returns {Overlay | null}
 */
export function buildOverlay(cluster, details) {
  if (details?.stream?.plan) {
    return buildStreamOverlay(cluster, details.stream, details.stream.plan);
  }
  return details?.whatIf ? buildFailureOverlay(details.whatIf) : null;
}

/**
 * @param {WhatIf["arcs"][number]} arc
 * @returns {number} the fraction of the capacity that is in use under the failure
 */
export function computeFailureLoad(arc) {
  return (arc.primary_bps + arc.detour_bps) / arc.capacity_bps;
}

/**
 * @param {Cluster} cluster
 * @param {Stream} stream
 * @param {Plan} plan
 * @returns {Overlay}
 */
function buildStreamOverlay(cluster, stream, plan) {
  const receivers = new Set(stream.receivers);
  const detours = findActiveDetours(cluster, plan);
  return {
    classifyNode: ({ id }) => ({
      source: id === stream.source,
      receiver: receivers.has(id),
      labelled: id === stream.source || (receivers.has(id) && receivers.size <= maxLabelledReceivers),
      "primary-tree": id in plan.primary,
      "backup-tree": id in plan.backup,
      dimmed: id !== stream.source && !(id in plan.primary) && !(id in plan.backup),
    }),
    classifyLink: (link) => ({
      "primary-tree": containsLink(plan.primary, link),
      "backup-tree": containsLink(plan.backup, link),
      "toward-a": plan.primary[link.a] === link.b,
      "toward-b": plan.primary[link.b] === link.a,
      detour: containsLink(detours, link),
      dimmed: !containsLink(plan.primary, link) && !containsLink(plan.backup, link),
    }),
  };
}

/**
 * @param {Record<string, string>} parents
 * @param {Link} link
 * @returns {boolean}
 */
function containsLink(parents, link) {
  return parents[link.a] === link.b || parents[link.b] === link.a;
}

/**
 * @param {Cluster} cluster
 * @param {Plan} plan
 * @returns {Record<string, string>} the backup parents on the detour of each live node whose primary link is down
 */
function findActiveDetours(cluster, plan) {
  const downNodes = new Set(cluster.nodes.filter((node) => node.state === "down").map((node) => node.id));
  /** @type {Record<string, string>} */
  const parents = {};
  for (const link of cluster.links.filter((link) => link.state === "down" && containsLink(plan.primary, link))) {
    let node = plan.primary[link.a] === link.b ? link.a : link.b;
    for (let hops = downNodes.has(node) ? 0 : plan.detour_hops[node]; hops > 0; hops--) {
      parents[node] = plan.backup[node];
      node = plan.backup[node];
    }
  }
  return parents;
}

/**
 * @param {WhatIf} whatIf
 * @returns {Overlay}
 */
function buildFailureOverlay(whatIf) {
  /** @type {Map<string, number>} */
  const loads = new Map();
  for (const arc of whatIf.arcs) {
    loads.set(arc.link, Math.max(loads.get(arc.link) ?? 0, computeFailureLoad(arc)));
  }
  return {
    loads,
    classifyNode: (node) => ({ down: node.id === whatIf.failure }),
    classifyLink: (link) => ({ down: [link.id, link.a, link.b].includes(whatIf.failure), dimmed: !loads.has(link.id) }),
  };
}
