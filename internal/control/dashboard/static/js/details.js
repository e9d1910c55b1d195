// Renders the panel that describes the selected stream, node, link, risk group or what-if.

import { hasStatus, ignoreStatus, readDocument } from "./api.js";
import {
  createActionButton, createConditionList, createElement, createPropertyList, createReference, createRow, createTable, getElement, listReferences, updateChildren,
} from "./dom.js";
import { formatPairs, formatPercent, formatRate, formatTime, joinParts } from "./format.js";
import { computeFailureLoad } from "./map-overlay.js";
import { createElementTable } from "./network-tables.js";
import { assessDerating, assessDrain, formatLinkEnds, getDrainKey, hasRecentReport, listElementConditions } from "./network.js";
import { getTarget } from "./selection.js";
import { describeStream } from "./stream-details.js";

const listedArcCount = 8;
const listedStreamCount = 20;

/**
 * A token with a scope may not read a derating or a what-if.
 * @param {unknown} error
 * @returns {undefined}
 */
function ignoreAbsence(error) {
  ignoreStatus(error, hasStatus(error, 403) ? 403 : 404);
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Details | null>} null when nothing is selected
 */
export async function readDetails(signal) {
  const target = getTarget();
  const id = encodeURIComponent(target?.id ?? "");
  /** @type {(kind: Target["kind"], path: string) => Promise<any> | undefined} */
  const readIfSelected = (kind, path) => (target?.kind === kind ? readDocument(path, {}, signal).catch(ignoreAbsence) : undefined);
  return target && {
    ...target,
    assessment: await readIfSelected("stream", `/dashboard/v1/streams/${id}`),
    whatIf: await readIfSelected("failure", `/v1/what-if/${id}`),
    derating: await readIfSelected("link", `/v1/links/${id}/derating`),
  };
}

/**
 * @param {Details | null} details
 * @param {Network | null} network
 * @param {Drain[] | undefined} drains
 */
export function renderDetails(details, network, drains) {
  const target = getTarget();
  if (target) {
    const titles = { stream: "Stream", node: "Node", link: "Link", group: "Risk group" };
    getElement("details-title").textContent = target.kind === "failure" ? `What if ${target.id} fails?` : `${titles[target.kind]} ${target.id}`;
    updateChildren("details-body", details && network && drains ? describeTarget(details, network, drains) : [createElement("p", ["Loading…"], "muted")]);
  }
}

/**
 * @param {Details} details
 * @param {Network} network
 * @param {Drain[]} drains
 * @returns {HTMLElement[]}
 */
function describeTarget({ kind, id, assessment, whatIf, derating }, network, drains) {
  const [node, link, members] = [network.nodesById.get(id), network.linksById.get(id), network.riskGroups.get(id)];
  if (assessment) {
    return describeStream(assessment);
  }
  if (whatIf) {
    const failedMembers = new Set(whatIf.failure.split(",").flatMap((failure) => network.riskGroups.get(failure) ?? []));
    return [...describeWhatIf(whatIf), createElementTable("Would fail together", [...failedMembers], drains)];
  }
  if (kind === "node" && node) {
    return describeNode(node, network, drains);
  }
  if (kind === "link" && link) {
    return describeLink(link, derating, network, drains);
  }
  if (kind === "group" && members) {
    return [createElement("p", listElementControls(id)), createDrainTable(id, drains), createElementTable("Member", members, drains)];
  }
  return [createElement("p", [`${id} does not exist now. `, kind === "stream" ? createReference(kind, id, "Timeline", "timeline") : ""])];
}

/**
 * @param {string} id the id of a node, a link or a risk group
 * @param {boolean} [isDrainable]
 * @returns {Content[]}
 */
function listElementControls(id, isDrainable = true) {
  return [isDrainable ? createActionButton("drain", "Drain") : "", createReference("failure", id, "What if it fails?", "map")];
}

/**
 * @param {string} id the id of a node, a link or a risk group
 * @param {Drain[]} drains every drain of the cluster
 * @returns {HTMLElement} a row with controls for each drain and maintenance window of id
 */
function createDrainTable(id, drains) {
  return createTable(["Drain", ""], drains.filter(({ target }) => target === id).map((drain) => {
    const key = getDrainKey(drain);
    const buttons = [createActionButton("change-drain", "Change", key), " ", createActionButton("undrain", "Undrain", key)];
    return createRow([createConditionList([assessDrain(drain)]), createElement("div", buttons, "nowrap")], key);
  }));
}

/**
 * @param {NetworkNode | Link} element
 * @param {Drain[]} drains every drain of the cluster
 * @returns {HTMLElement} the conditions of element, without those in its table of drains
 */
function createStateList(element, drains) {
  return createConditionList(listElementConditions(element, drains.filter(({ target }) => target !== element.id)));
}

/**
 * @param {NetworkNode} node
 * @param {Network} network
 * @param {Drain[]} drains
 * @returns {HTMLElement[]}
 */
function describeNode(node, network, drains) {
  const partner = network.nodes.find(({ id, site }) => site && site === node.site && id !== node.id);
  return [
    createElement("p", listElementControls(node.id, node.role === "relay" || Boolean(partner))),
    createPropertyList({
      State: createStateList(node, drains),
      Role: node.site ? `gateway of the site ${node.site}` : node.role,
      "Paired with": partner && [createReference("node", partner.id), createConditionList(listElementConditions(partner, drains))],
      "Risk groups": listReferences("group", node.risk_groups),
      Labels: formatPairs(node.labels),
      Streams: `${node.stream_count}`,
      Outgoing: joinParts([hasRecentReport(node) && `${formatRate(node.measured_bps)} measured`, `${formatRate(node.reserved_bps)} reserved`]),
      Throughput: node.throughput_mbps ? `${formatRate(node.peak_bps ?? 0)} of ${formatRate(node.throughput_mbps * 1e6)} under the worst failure` : "",
      "Last report": joinParts([node.last_report_at ? formatTime(node.last_report_at) : "none", node.version]),
    }),
    createDrainTable(node.id, drains),
    createElementTable("Link", network.links.filter((link) => link.a === node.id || link.b === node.id), drains),
  ];
}

/**
 * @param {Link} link
 * @param {Derating | undefined} derating
 * @param {Network} network
 * @param {Drain[]} drains
 * @returns {HTMLElement[]}
 */
function describeLink(link, derating, network, drains) {
  /** @type {[string, Exclude<keyof Arc, "derated_bps">][]} */
  const fields = [["Capacity", "capacity_bps"], ["Usable", "usable_bps"], ["Primary", "primary_bps"], ["Spare", "spare_bps"], ["Free", "free_bps"]];
  /** @type {(sender: string, arc: Arc) => string} */
  const formatMeasured = (sender, arc) => (hasRecentReport(network.nodesById.get(sender)) ? formatRate(arc.measured_bps) : "unknown");
  const parallelCircuits = network.links.filter((other) => other !== link && formatLinkEnds(other) === formatLinkEnds(link));
  return [
    createElement("p", [
      createActionButton("test-link", "Test"),
      createActionButton("derate", "Derate"),
      (link.a_to_b.derated_bps ?? link.b_to_a.derated_bps) ? createActionButton("end-derating", "End derating") : "",
      ...listElementControls(link.id),
      createReference("link", link.id, "Timeline", "timeline"),
    ]),
    createPropertyList({
      State: createStateList(link, drains),
      Derating: derating?.derated ? createConditionList([assessDerating(derating)]) : "",
      Ends: listReferences("node", [link.a, link.b]),
      Use: link.backup_only ? "backup only: it carries no primary tree" : "",
      Delay: joinParts([`${link.delay_ms} ms one way`, link.measured_delay_ms && `${link.measured_delay_ms.toFixed(1)} ms measured`]),
      "Risk groups": listReferences("group", link.risk_groups),
    }),
    createDrainTable(link.id, drains),
    createTable(["", `${link.a} → ${link.b}`, `${link.b} → ${link.a}`], [
      ...fields.map(([name, field]) => createRow([name, formatRate(link.a_to_b[field]), formatRate(link.b_to_a[field])])),
      createRow(["Measured", formatMeasured(link.a, link.a_to_b), formatMeasured(link.b, link.b_to_a)]),
    ]),
    createElementTable("Parallel circuit", parallelCircuits, drains),
  ];
}

/**
 * @param {WhatIf} whatIf
 * @returns {HTMLElement[]}
 */
function describeWhatIf(whatIf) {
  const arcRows = whatIf.arcs
    .toSorted((first, second) => computeFailureLoad(second) - computeFailureLoad(first))
    .slice(0, listedArcCount)
    .map((arc) => createRow([
      createReference("link", arc.link, `${arc.link} to ${arc.to}`), formatRate(arc.primary_bps), formatRate(arc.detour_bps), formatPercent(computeFailureLoad(arc)),
    ]));
  return [
    createElement("p", ["This is a simulation. It changes nothing."], "muted"),
    createElement("h3", [`Streams that would lose a receiver: ${whatIf.interrupted_streams.length}`]),
    createElement("p", listReferences("stream", whatIf.interrupted_streams)),
    ...describeCutOffReceivers("Receivers that would stay dark", whatIf.dark),
    ...describeCutOffReceivers("Receivers that the managers would restore", whatIf.restored),
    createPropertyList({ "Displaced for those": listReferences("stream", whatIf.preempted_streams) }),
    createTable(["Fullest links with detours", "Primary", "Detours", "Load"], arcRows),
    createElement("h3", [`Streams that would switch to a reserved detour: ${whatIf.detoured_streams.length}`]),
    createElement("p", listReferences("stream", whatIf.detoured_streams)),
  ];
}

/**
 * @param {string} title
 * @param {WhatIf["dark"]} streams
 * @returns {HTMLElement[]} the number of receivers, and a table of the streams that have the most
 */
function describeCutOffReceivers(title, streams) {
  const rows = streams
    .toSorted((first, second) => second.receivers.length - first.receivers.length)
    .slice(0, listedStreamCount)
    .map(({ stream, receivers }) => createRow([createReference("stream", stream), receivers.join(", ")], stream));
  const omittedCount = streams.length - rows.length;
  return [
    createElement("h3", [`${title}: ${streams.reduce((count, { receivers }) => count + receivers.length, 0)}`]),
    createTable(["Stream", "Sites"], rows),
    ...(omittedCount > 0 ? [createElement("p", [`and ${omittedCount} more streams`], "muted")] : []),
  ];
}
