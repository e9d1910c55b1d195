// The forms that take and release outputs, and the view of what each output carries.

import { readDocument } from "./api.js";
import { createActionButton, createBadge, createElement, createNote, createReference, createRow, createTable, getElement, updateChildren } from "./dom.js";
import { formatIds, formatPeriod, formatTime, joinParts } from "./format.js";
import { getTarget } from "./selection.js";

/** @typedef {import("./dialog.js").ChangeForm<TakeResult>} TakeForm */

/** Bounds the time to render. */
const maxOutputCount = 500;

/**
 * @param {Stream} stream
 * @returns {TakeForm}
 */
export function buildTakeForm({ id }) {
  return {
    title: `Take outputs for ${id}`, submitLabel: "Take",
    explanation: "The outputs that another stream has at these sites carry this one, until its release or the end.",
    fields: [
      { name: "receivers", label: "Sites or KEY=VALUE", type: "list", isRequired: true, isWide: true },
      { name: "start_at", label: "Start, if not now", type: "time" },
      { name: "end_at", label: "End", type: "time" },
      { name: "from", label: "From the stream", type: "text", placeholder: "the one with outputs there" },
    ],
    buildChange: (body) => ({ method: "POST", path: `/v1/streams/${encodeURIComponent(id)}/take`, body }),
    describePreview: describeTakes, describeResult: describeTakes,
  };
}

/**
 * @param {Stream} stream
 * @param {string} site is empty for every site
 * @returns {TakeForm}
 */
export function buildReleaseForm({ id }, site) {
  /** @type {(result: TakeResult) => string} */
  const describeRelease = ({ takes }) => (takes.length > 0 ? `It ends the takes at ${formatSites(takes)}.` : "The stream has no take to release.");
  return {
    title: `Release outputs of ${id}`, submitLabel: "Release", explanation: "The outputs return to their stream, and booked takes are cancelled.",
    fields: [{ name: "receivers", label: "Sites or KEY=VALUE", type: "list", isWide: true, placeholder: "all sites" }],
    values: { receivers: site ? [site] : [] },
    buildChange: (body) => ({ method: "POST", path: `/v1/streams/${encodeURIComponent(id)}/release`, body }),
    describePreview: describeRelease, describeResult: describeRelease,
  };
}

/**
 * @param {Take[]} takes
 * @returns {string}
 */
function formatSites(takes) {
  return formatIds([...new Set(takes.map(({ site }) => site))]);
}

/**
 * @param {TakeResult} result
 * @returns {string}
 */
function describeTakes({ takes, skipped_sites }) {
  const groups = Map.groupBy(takes, (take) => `from ${take.from}, ${formatPeriod(take)}`);
  const startPauseMs = Math.max(0, ...takes.map((take) => take.start_pause_ms));
  const returnPauseMs = Math.max(0, ...takes.map((take) => take.return_pause_ms));
  return joinParts([
    ...[...groups].map(([description, members]) => `It takes ${formatSites(members)} ${description}.`),
    skipped_sites && `It skips ${formatIds(skipped_sites)}, which have no outputs.`,
    `Decoders pause for up to ${startPauseMs} ms at the take and ${returnPauseMs} ms at the return.`,
  ], " ");
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<OutputList>}
 */
export function readOutputs(signal) {
  const target = getTarget();
  const site = getElement("outputs-site", HTMLInputElement).value.trim();
  return readDocument("/v1/outputs", { site, stream: target?.kind === "stream" ? target.id : undefined }, signal);
}

/** @param {OutputList | null} list */
export function renderOutputs(list) {
  if (!list) {
    updateChildren("outputs", []);
    return;
  }
  const target = getTarget();
  const selectedId = target?.kind === "stream" ? target.id : "";
  const rows = list.outputs.slice(0, maxOutputCount).map((output) => createOutputRow(output, selectedId));
  const heading = `Outputs${selectedId && ` of ${selectedId}`}: ${list.outputs.length}`;
  updateChildren("outputs", [
    createElement("h3", [joinParts([heading, list.outputs.length > rows.length && `showing the first ${rows.length}`])]),
    createTable(["Site", "Output", "Stream", "Carries", "Next", ""], rows),
  ]);
}

/**
 * @param {Output} output
 * @param {string} selectedId the stream to which actions apply
 * @returns {HTMLElement}
 */
function createOutputRow({ site, gateway, url, stream, carries, suspended, next = [] }, selectedId) {
  const isTaker = selectedId !== stream && [carries, ...next.map((change) => change.stream)].includes(selectedId);
  return createRow([
    gateway ?? site, url, createReference("stream", stream),
    createElement("div", [carries ? createReference("stream", carries) : "nothing", suspended ? createBadge("neutral", "suspended") : ""]),
    createElement("div", next.map((change) => createNote(`${change.stream ?? "nothing"} at ${formatTime(change.at)}`))),
    isTaker ? createActionButton("release", "Release", site) : "",
  ], `${gateway ?? site} ${url}`);
}
