// Computes what a selected stream, risk group or what-if changes on the map.

import { getOwnValue } from "./format.js";

/**
 * @typedef {object} Overlay
 * @property {(node: NetworkNode) => Record<string, boolean>} classifyNode
 * @property {(link: Link) => Record<string, boolean>} classifyLink
 * @property {Map<string, number>} [loads] replaces the load of links, by id
 */

/** Above this number of receivers their labels would overlap, so they appear on hover only. */
const maxLabelledReceivers = 8;

/**
 * @param {Network} network
 * @param {Details | null} details
 * @returns {Overlay | null}
 */
export function buildOverlay(network, details) {
  if (details?.assessment?.stream.plan) {
    return buildStreamOverlay(network, details.assessment, details.assessment.stream.plan);
  }
  if (details?.kind === "group") {
    /** @type {(element: NetworkNode | Link) => Record<string, boolean>} */
    const classifyElement = ({ risk_groups = [] }) => ({ [risk_groups.includes(details.id) ? "selected" : "dimmed"]: true });
    return { classifyNode: classifyElement, classifyLink: classifyElement };
  }
  return details?.whatIf ? buildFailureOverlay(network, details.whatIf) : null;
}

/**
 * @param {WhatIf["arcs"][number]} arc
 * @returns {number} the fraction of the capacity that is in use under the failure
 */
export function computeFailureLoad(arc) {
  return (arc.primary_bps + arc.detour_bps) / arc.capacity_bps;
}

/**
 * @param {Network} network
 * @param {StreamAssessment} assessment
 * @param {Plan} plan
 * @returns {Overlay}
 */
function buildStreamOverlay(network, { stream, receivers }, plan) {
  const sites = new Set(stream.receivers);
  const [primaryLinks, backupLinks] = [plan.primary_links, plan.backup_links].map((links) => new Set(Object.values(links)));
  const detourLinks = findDetourLinks(network, plan);
  return {
    classifyNode: ({ id, site = id }) => {
      const isSource = [stream.source, stream.backup_source].some((source) => source === id || source === site);
      const [isOnPrimary, isOnBackup] = [Object.hasOwn(plan.primary, id), Object.hasOwn(plan.backup, id)];
      return {
        source: isSource,
        [`receiver-${getOwnValue(receivers, id)?.severity ?? "neutral"}`]: sites.has(site),
        labelled: isSource || (sites.has(site) && sites.size <= maxLabelledReceivers),
        "primary-tree": isOnPrimary,
        "backup-tree": isOnBackup,
        dimmed: !isSource && !isOnPrimary && !isOnBackup,
      };
    },
    classifyLink: ({ id, a, b }) => ({
      "primary-tree": primaryLinks.has(id),
      "backup-tree": backupLinks.has(id),
      "toward-a": plan.primary_links[a] === id,
      "toward-b": plan.primary_links[b] === id,
      detour: detourLinks.has(id),
      dimmed: !primaryLinks.has(id) && !backupLinks.has(id),
    }),
  };
}

/**
 * @param {Network} network
 * @param {Plan} plan
 * @returns {Set<string>} the links on the detour of each live node whose primary link is down or degraded
 */
function findDetourLinks(network, plan) {
  const detourLinks = new Set();
  for (const [child, linkId] of Object.entries(plan.primary_links)) {
    const link = network.linksById.get(linkId);
    if ((link?.state === "down" || link?.degrade_reason) && network.nodesById.get(child)?.state !== "down") {
      for (let node = child, hops = plan.detour_hops[child]; hops > 0; hops--, node = plan.backup[node]) {
        detourLinks.add(plan.backup_links[node]);
      }
    }
  }
  return detourLinks;
}

/**
 * @param {Network} network
 * @param {WhatIf} whatIf
 * @returns {Overlay}
 */
function buildFailureOverlay(network, whatIf) {
  const failedIds = new Set(whatIf.failure.split(",").flatMap((failure) => network.riskGroups.get(failure)?.map(({ id }) => id) ?? [failure]));
  /** @type {Map<string, number>} */
  const loads = new Map();
  for (const arc of whatIf.arcs) {
    loads.set(arc.link, Math.max(loads.get(arc.link) ?? 0, computeFailureLoad(arc)));
  }
  return {
    loads,
    classifyNode: ({ id }) => ({ simulated: failedIds.has(id) }),
    classifyLink: ({ id, a, b }) => {
      const simulated = failedIds.has(id) || failedIds.has(a) || failedIds.has(b);
      return { simulated, dimmed: !simulated && !loads.has(id) };
    },
  };
}
