// Describes one stream: its inputs, its receivers and their outputs.

import {
  createActionButton, createBadge, createConditionList, createElement, createNote, createPropertyList, createReference, createRow, createTable, listReferences,
} from "./dom.js";
import { compareIds, formatIds, formatPairs, formatPeriod, formatRate, getOwnValue, joinParts, localizeTimes } from "./format.js";
import { createTransportTables, formatSRTConnection } from "./transport.js";

/** Bounds the time to render. The receivers that need attention come first. */
const maxReceiverCount = 200;
/** @type {Severity[]} */
const severityOrder = ["critical", "warning", "unknown", "neutral", "healthy"];

/**
 * @param {StreamAssessment} assessment
 * @returns {HTMLElement[]}
 */
export function describeStream(assessment) {
  const { stream, row, inputs } = assessment;
  const isShared = !stream.plan; // The token's scope lacks some of its sites, so it may only edit its own.
  const otherWarnings = (stream.warnings ?? []).filter((warning) => !row.conditions.some(({ reason }) => reason === warning));
  const suspended = [...stream.suspended_selectors ?? [], ...stream.suspended_receivers ?? []];
  return [
    createElement("p", [
      createActionButton("edit-stream", "Edit"),
      createActionButton("take", "Take"),
      stream.taken_sites ? createActionButton("release", "Release") : "",
      ...(isShared ? [] : [
        stream.end_at ? createActionButton("extend-stream", "Extend") : "",
        stream.backup_source && stream.source_mode !== "merge" ? createActionButton("switch-input", "Switch input") : "",
        createActionButton("suspend", "Suspend"),
        suspended.length > 0 ? createActionButton("resume", "Resume", suspended.join(" ")) : "",
        createActionButton("delete-stream", "Delete"),
      ]),
      createReference("stream", stream.id, "Timeline", "timeline"),
    ]),
    createPropertyList({
      State: createConditionList(row.conditions),
      Warnings: otherWarnings.map((warning) => createElement("div", [localizeTimes(warning)])),
      Booked: (stream.start_at ?? stream.end_at) && formatPeriod(stream),
      Input: describeInput(stream.source, stream.input, stream.input_status, inputs[0]),
      "Backup input": stream.backup_source && describeInput(stream.backup_source, stream.backup_input, stream.backup_input_status, inputs[1]),
      Rate: `${formatRate(stream.rate_mbps * 1e6)}, ${formatRate(stream.reserved_bps)} reserved`,
      Delivery: joinParts([
        stream.mode, `${stream.protection === "none" ? "no" : stream.protection} protection`, `${Math.round(stream.latency_ms ?? 0)} ms latency`,
        stream.max_latency_ms && `at most ${stream.max_latency_ms} ms`, stream.source_mode === "merge" && `merged inputs with a skew of at most ${stream.max_skew_ms} ms`,
      ]),
      Priority: joinParts([stream.priority, stream.preemptible && "preemptible"]),
      "Takes sites": stream.taken_sites && createReference("stream", stream.id, formatIds(stream.taken_sites), "outputs"),
      "Suspended labels": stream.suspended_selectors?.join(", "),
      "Exposed to": listReferences("failure", stream.exposed_failures),
      Labels: formatPairs(stream.labels),
    }),
    createReceiverTable(assessment),
    createTransportTables("Input", stream.input_status?.transport_stream),
    createTransportTables("Backup", stream.backup_input_status?.transport_stream),
  ];
}

/**
 * @param {string} source
 * @param {string | undefined} url
 * @param {InputStatus | undefined} status
 * @param {Condition | undefined} condition
 * @returns {Content[]}
 */
function describeInput(source, url, status, condition) {
  const measurements = status ? [
    status.sender && `from ${status.sender}`, formatRate(status.offered_bps), `${status.policer_drop_count} policer drops`,
    status.skew_ms && `skew ${Math.round(status.skew_ms)} ms`,
  ] : [];
  return [
    condition ? createBadge(condition.severity, condition.kind) : "", status?.standby ? createBadge("neutral", "standby") : "",
    `${source}, ${url ?? "native protocol"}`, createNote(joinParts([condition?.reason, ...measurements])),
    status?.srt_connection ? createNote(formatSRTConnection(status.srt_connection)) : "",
  ];
}

/**
 * @param {StreamAssessment} assessment
 * @returns {HTMLElement}
 */
function createReceiverTable({ stream, row, receivers }) {
  const siteConditions = Map.groupBy(row.conditions.flatMap(({ sites = [], ...condition }) => sites.map((site) => ({ ...condition, site }))), ({ site }) => site);
  const entries = stream.receivers.map((site) => {
    const own = getOwnValue(receivers, site);
    const conditions = [...(own ? [own] : []), ...(siteConditions.get(site) ?? []).filter(({ kind }) => kind !== own?.kind)];
    return { site, conditions, rank: Math.min(severityOrder.length, ...conditions.map(({ severity }) => severityOrder.indexOf(severity))) };
  });
  entries.sort((first, second) => first.rank - second.rank || compareIds(first.site, second.site));
  const rows = entries.slice(0, maxReceiverCount).map(({ site, conditions }) => {
    const isSuspended = stream.suspended_receivers?.includes(site);
    const button = isSuspended ? createActionButton("resume", "Resume", site) : createActionButton("suspend", "Suspend", site);
    const gateways = (getOwnValue(stream.gateways, site) ?? [site]).map((gateway) => describeGateway(stream, site, gateway, getOwnValue(receivers, gateway)));
    return createRow([site, createConditionList(conditions), createElement("div", gateways), stream.plan ? button : ""], site);
  });
  return createTable([entries.length > rows.length ? `Receiver (${rows.length} of ${entries.length})` : "Receiver", "State", "Outputs", ""], rows);
}

/**
 * @param {Stream} stream
 * @param {string} site
 * @param {string} gateway
 * @param {Condition | undefined} condition
 * @returns {HTMLElement} the gateway's measured outputs, or its configured ones if it reports none
 */
function describeGateway(stream, site, gateway, condition) {
  const status = ["gateway-down", "unreachable"].includes(condition?.kind ?? "") ? undefined : getOwnValue(stream.receiver_status, gateway);
  const outputs = status?.outputs?.flatMap(({ url, standby, taken_by, drop_count, srt_connections = [] }) => [
    joinParts([url, standby && "standby", taken_by && `taken by ${taken_by}`, drop_count && `${drop_count} dropped`]),
    ...srt_connections.map(formatSRTConnection),
  ]) ?? [...new Set([site, gateway])].flatMap((key) => getOwnValue(stream.outputs, key) ?? []);
  const measurements = status && joinParts([
    formatRate(status.rate_bps), `longest gap ${Math.round(status.max_gap_ms)} ms`,
    status.repair_count && `${status.repair_count} repairs`, status.discontinuity_count && `${status.discontinuity_count} discontinuities`,
  ]);
  const heading = gateway === site ? [] : [`${gateway} `, condition ? createBadge(condition.severity, condition.kind) : ""];
  return createElement("div", [...heading, ...outputs.map(createNote), createNote(measurements ?? "")]);
}
