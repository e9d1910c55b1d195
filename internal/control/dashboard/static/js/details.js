// Renders the panel that describes the selected stream, node, link or failure.

import { createBadge, createElement, createPropertyList, createReference, createTable, getElement, updateChildren } from "./dom.js";
import { compareIds, formatLabels, formatRate } from "./format.js";
import { computeFailureLoad } from "./map-overlay.js";
import { listConditions } from "./streams.js";

const listedArcCount = 8;

/**
 * @param {Cluster} cluster
 * @param {Details | null} details
 */
export function renderDetails(cluster, details) {
  const content = details ? describeTarget(cluster, details) : null;
  getElement("details").hidden = content === null;
  getElement("details-title").textContent = content?.title ?? "";
  updateChildren(getElement("details-body"), content?.body ?? []);
}

/**
 * @param {Cluster} cluster
 * @param {Details} details
 * @returns {{title: string, body: HTMLElement[]} | null}
 */
function describeTarget(cluster, { id, stream, whatIf }) {
  if (stream) {
    return { title: `Stream ${id}`, body: describeStream(stream) };
  }
  if (whatIf) {
    return { title: `What if ${id} fails?`, body: describeWhatIf(whatIf) };
  }
  const node = cluster.nodes.find((node) => node.id === id);
  if (node) {
    return { title: `${node.role === "relay" ? "Relay" : "Site"} ${id}`, body: describeNode(node, cluster.links) };
  }
  const link = cluster.links.find((link) => link.id === id);
  return link ? { title: `Link ${id}`, body: describeLink(link) } : null;
}

/**
 * @param {Stream} stream
 * @returns {HTMLElement[]}
 */
function describeStream(stream) {
  const input = stream.input_status;
  const receiverRows = stream.receivers.map((site) => {
    const status = stream.receiver_status?.[site];
    return status
      ? [site, createBadge(status.state), createBadge(status.path), formatRate(status.rate_bps), `${status.repair_count}`, `${Math.round(status.max_gap_ms)} ms`]
      : [site, createBadge("no report"), "", "", "", ""];
  });
  return [
    ...(stream.warnings ?? []).map((warning) => createElement("p", [warning], "error")),
    createPropertyList({
      State: listConditions(stream).map((condition) => createBadge(condition)),
      Source: `${stream.source} ${stream.input ?? ""}`,
      Rate: `${formatRate(stream.rate_mbps * 1e6)}, ${formatRate(stream.reserved_bps)} reserved`,
      Input: input ? `${formatRate(input.offered_bps)}, ${input.policer_drop_count} policer drops` : "no report",
      Delivery: `${stream.mode}, ${stream.protection} protection, ${Math.round(stream.latency_ms ?? 0)} ms latency`,
      "Exposed to": listReferences("failure", stream.exposed_failures),
      Labels: formatLabels(stream) || "none",
    }),
    createTable(["Receiver", "State", "Path", "Rate", "Repairs", "Max gap"], receiverRows),
  ];
}

/**
 * @param {NetworkNode} node
 * @param {Link[]} links
 * @returns {HTMLElement[]}
 */
function describeNode(node, links) {
  const linkRows = links
    .filter((link) => link.a === node.id || link.b === node.id)
    .map((link) => [createReference("link", link.id), createBadge(link.state), formatRate(link.capacity_mbps * 1e6), `${link.delay_ms} ms`]);
  return [
    createPropertyList({
      State: [createBadge(node.revoked ? "revoked" : node.state), node.drained ? createBadge("drained") : ""],
      Streams: `${node.stream_count}`,
      Outgoing: `${formatRate(node.measured_bps)} measured, ${formatRate(node.reserved_bps)} reserved`,
    }),
    createElement("p", node.role === "relay" ? [createReference("failure", node.id, "What if this relay fails?")] : []),
    createTable(["Link", "State", "Capacity", "Delay"], linkRows),
  ];
}

/**
 * @param {Link} link
 * @returns {HTMLElement[]}
 */
function describeLink(link) {
  /** @type {[string, keyof Arc][]} */
  const fields = [["Primary", "primary_bps"], ["Spare", "spare_bps"], ["Free", "free_bps"], ["Measured", "measured_bps"]];
  return [
    createPropertyList({
      State: [createBadge(link.state), link.drained ? createBadge("drained") : "", link.down_reason ?? ""],
      Capacity: `${formatRate(link.capacity_mbps * 1e6)} in each direction`,
      Delay: `${link.delay_ms} ms one way`,
    }),
    createElement("p", [createReference("failure", link.id, "What if this link fails?")]),
    createTable(
      ["", `${link.a} → ${link.b}`, `${link.b} → ${link.a}`],
      fields.map(([name, field]) => [name, formatRate(link.a_to_b[field]), formatRate(link.b_to_a[field])]),
    ),
  ];
}

/**
 * @param {WhatIf} whatIf
 * @returns {HTMLElement[]}
 */
function describeWhatIf(whatIf) {
  const interruptedCount = whatIf.interrupted_streams.length;
  const arcRows = whatIf.arcs
    .toSorted((first, second) => computeFailureLoad(second) - computeFailureLoad(first))
    .slice(0, listedArcCount)
    .map((arc) => [
      createReference("link", arc.link, `${arc.from} → ${arc.to}`),
      formatRate(arc.primary_bps),
      formatRate(arc.detour_bps),
      `${Math.round(100 * computeFailureLoad(arc))}%`,
    ]);
  return [
    createElement("h3", [`Streams that would lose a receiver: ${interruptedCount}`], interruptedCount > 0 ? "error" : "success"),
    createElement("p", whatIf.interrupted_streams.map((id) => createReference("stream", id))),
    createTable(["Fullest links with detours", "Primary", "Detours", "Load"], arcRows),
    createElement("h3", [`Streams that would switch to a reserved detour: ${whatIf.detoured_streams.length}`]),
    createElement("p", listReferences("stream", whatIf.detoured_streams)),
  ];
}

/**
 * @param {Target["kind"]} kind
 * @param {string[]} ids
 * @returns {import("./dom.js").Content[]}
 */
function listReferences(kind, ids) {
  return ids.length > 0 ? ids.toSorted(compareIds).map((id) => createReference(kind, id)) : ["none"];
}
