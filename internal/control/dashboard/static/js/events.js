// Renders the active alarms and the newest events.

import { hasQuorum } from "./api.js";
import { createBadge, createElement, createReference, createRow, createTime, getElement, updateChildren } from "./dom.js";
import { joinParts, localizeTimes } from "./format.js";
import { createElementReference } from "./network-tables.js";

const criticalEventKind = /-(down|lost|over-rate|errors|preempted|expired|abandoned|overbooked)$/;
const warningEventKind = /^(failover|shedding-started)$|-(refused|degraded|replaced|expiring|mismatch|ending|raised|switched)$/;
const streamEventKind = /^(stream|input|change)-/;

/**
 * @param {Overview["alarms"]} alarms
 * @param {Network | null} network
 */
export function renderAlarms({ rows, count, critical_count }, network) {
  getElement("alarm-count").textContent = joinParts([
    hasQuorum ? `Active alarms: ${count}` : "Alarms are incomplete without a quorum",
    critical_count && `${critical_count} critical`,
    count > rows.length && `showing the first ${rows.length}`,
  ]);
  updateChildren("alarm-rows", rows.map(({ kind, severity, stream, target, message, since }) => {
    const subjects = [stream ? createReference("stream", stream) : "", " ", createElementReference(network, target ?? "")];
    const description = createElement("div", [createBadge(severity, kind), " ", ...subjects, " ", localizeTimes(message)]);
    return createRow([createTime(since), description], [kind, stream, target].join());
  }));
}

/**
 * @param {ClusterEvent[]} events oldest first
 * @param {Network | null} network
 */
export function renderEvents(events, network) {
  updateChildren("event-rows", events.toReversed().map(({ sequence, time, kind, subject = "", message, actor }) => {
    // An event is in the past, so none is green.
    const severity = warningEventKind.test(kind) ? "warning" : "neutral";
    const description = createElement("div", [
      createBadge(criticalEventKind.test(kind) ? "critical" : severity, kind),
      " ",
      streamEventKind.test(kind) ? createReference("stream", subject) : createElementReference(network, subject),
      ` ${joinParts([localizeTimes(message), actor && `(by ${actor})`], " ")}`,
    ]);
    return createRow([createTime(time), description], String(sequence));
  }));
}
