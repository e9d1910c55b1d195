// Renders the history of the selected stream or link.

import { getManagerTime, readDocument } from "./api.js";
import { createBadge, createElement, createNote, createRow, createTable, createTime, getElement, updateChildren } from "./dom.js";
import { compareIds, formatDuration, formatTime, joinParts } from "./format.js";
import { createAxis, createBar, createLane } from "./lanes.js";
import { createElementReference } from "./network-tables.js";
import { getTarget } from "./selection.js";

/** These bound the time to render. The worst receivers and the newest incidents come first. */
const maxLaneCount = 120;
const maxIncidentRowCount = 200;
const maxIncidentCount = 2000;

/**
 * @param {AbortSignal} signal
 * @returns {Promise<StreamHistory | LinkHistory | null>} null unless a stream or a link is selected
 */
export async function readHistory(signal) {
  const target = getTarget();
  if (target?.kind !== "stream" && target?.kind !== "link") {
    return null;
  }
  const to = Date.parse(getElement("timeline-to", HTMLInputElement).value);
  const minutes = Number(getElement("timeline-minutes", HTMLSelectElement).value);
  return readDocument(`/v1/${target.kind}s/${encodeURIComponent(target.id)}/history`, {
    from: minutes ? new Date((to || getManagerTime()) - 60_000 * minutes).toISOString() : undefined,
    to: to ? new Date(to).toISOString() : undefined,
    limit: target.kind === "stream" ? maxIncidentCount : undefined,
  }, signal);
}

/**
 * @param {StreamHistory | LinkHistory | null} history
 * @param {Network | null} network
 */
export function renderTimeline(history, network) {
  if (!history) {
    updateChildren("timeline", [createElement("p", ["The timeline shows the history of the selected stream or link."], "muted")]);
    return;
  }
  const isLink = "outages" in history;
  const incidents = isLink ? history.outages : history.incidents;
  const incidentCount = incidents.length + (isLink ? 0 : history.omitted_incident_count ?? 0);
  const rows = incidents.slice(-maxIncidentRowCount).reverse().map((incident) => createRow([
    createTime(incident.start_at),
    joinParts([formatDuration(incident.duration_ms), incident.ongoing && "ongoing"]),
    createBadge(getCauseSeverity(incident.cause), incident.cause),
    ...(isLink ? [] : [incident.site ?? "", createElementReference(network, incident.target ?? ""), `${incident.lost_count}`]),
    incident.detail ?? incident.reason ?? "",
  ]));
  updateChildren("timeline", [
    createElement("h3", [`Availability of ${history.id}`]),
    createAxis(history),
    createElement("div", isLink ? [createLinkLane(history)] : createReceiverLanes(history)),
    createElement("h3", [joinParts([
      `Incidents: ${incidentCount}`,
      incidentCount > rows.length && `listing the newest ${rows.length}`,
      incidentCount > incidents.length && `drawing the newest ${incidents.length}`,
    ])]),
    createTable(["Start", "Duration", "Cause", ...(isLink ? [] : ["Site", "At fault", "Lost messages"]), "Detail"], rows),
  ]);
}

/**
 * @param {StreamHistory} history
 * @returns {HTMLElement[]}
 */
function createReceiverLanes(history) {
  const incidentsBySite = Map.groupBy(history.incidents, ({ site }) => site);
  const receivers = Object.entries(history.receivers)
    .sort(([firstSite, first], [secondSite, second]) => first.availability - second.availability || compareIds(firstSite, secondSite));
  const lanes = receivers.slice(0, maxLaneCount).map(([site, totals]) => createLane(
    describeAvailability(site, totals.availability, totals.on_air_s, { errored: totals.errored_s, unknown: totals.unknown_s }),
    createIncidentBars(history, incidentsBySite.get(site) ?? []),
  ));
  return receivers.length > lanes.length ? [...lanes, createElement("p", [`${receivers.length - lanes.length} more receivers have at least this availability.`])] : lanes;
}

/**
 * @param {LinkHistory} history
 * @returns {HTMLElement}
 */
function createLinkLane(history) {
  const seconds = { down: history.down_s, degraded: history.degraded_s, maintenance: history.maintenance_s, unknown: history.unknown_s };
  return createLane(describeAvailability(history.id, history.availability, history.monitored_s, seconds), createIncidentBars(history, history.outages));
}

/**
 * @param {string} name
 * @param {number} availability
 * @param {number} recordedSeconds
 * @param {Record<string, number>} badSeconds the time that was not measured as good, by category
 * @returns {Content[]}
 */
function describeAvailability(name, availability, recordedSeconds, badSeconds) {
  const notes = Object.entries(badSeconds).filter(([, seconds]) => seconds > 0).map(([category, seconds]) => `${formatDuration(1000 * seconds)} ${category}`);
  // Rounding down keeps a short outage from reading as 100%.
  const badge = recordedSeconds > 0
    ? createBadge(notes.length > 0 ? "warning" : "healthy", `${Math.floor(availability * 1e5) / 1e3}%`)
    : createBadge("unknown", "no record");
  return [`${name} `, badge, createNote(joinParts([`${formatDuration(1000 * recordedSeconds)} recorded`, ...notes]))];
}

/**
 * @param {TimeRange} range
 * @param {Incident[]} incidents
 * @returns {HTMLElement[]}
 */
function createIncidentBars(range, incidents) {
  return incidents.map(({ start_at, duration_ms, cause }) => createBar(
    range, { start_at, end_at: Date.parse(start_at) + duration_ms }, getCauseSeverity(cause), `${cause} at ${formatTime(start_at)} for ${formatDuration(duration_ms)}`));
}

/**
 * @param {string} cause
 * @returns {Severity}
 */
function getCauseSeverity(cause) {
  if (["suspended", "maintenance"].includes(cause)) {
    return "neutral";
  }
  return ["failover", "no-output", "degraded", "node-down"].includes(cause) ? "warning" : "critical";
}
