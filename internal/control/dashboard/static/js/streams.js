// Renders the searchable stream list.

import { createBadge, createElement, createReference, createRow, getElement, updateChildren } from "./dom.js";
import { compareIds, formatLabels, formatRate } from "./format.js";

/** Bounds the time to render. The search covers every stream. */
const maxRowCount = 500;

/**
 * @param {Stream[]} streams
 * @param {Target | null} target
 */
export function renderStreams(streams, target) {
  const terms = getElement("search", HTMLInputElement).value.toLowerCase().split(/\s+/);
  const matches = streams.filter((stream) => matchesTerms(stream, terms));
  matches.sort((first, second) => compareIds(first.id, second.id));
  const rows = matches.slice(0, maxRowCount).map((stream) => {
    const row = createStreamRow(stream);
    row.classList.toggle("selected", target?.kind === "stream" && target.id === stream.id);
    return row;
  });
  getElement("match-count").textContent = `${rows.length} of ${streams.length} streams`;
  updateChildren(getElement("stream-rows"), rows);
}

/**
 * @param {Stream} stream
 * @returns {string[]} the stream's state, followed by any condition that needs an operator
 */
export function listConditions(stream) {
  return [
    stream.state === "active" ? (stream.input_status?.state ?? stream.state) : stream.state,
    ...(stream.exposed_failures.length > 0 ? ["exposed"] : []),
    ...(stream.warnings ? ["warning"] : []),
  ];
}

/**
 * @param {Stream} stream
 * @param {string[]} terms
 * @returns {boolean}
 */
function matchesTerms(stream, terms) {
  const fields = [stream.id, stream.source, ...stream.receivers, formatLabels(stream), ...listConditions(stream)];
  const text = fields.join(" ").toLowerCase();
  return terms.every((term) => text.includes(term));
}

/**
 * @param {Stream} stream
 * @returns {HTMLElement}
 */
function createStreamRow(stream) {
  return createRow([
    createElement("div", [createReference("stream", stream.id), createElement("div", [formatLabels(stream)], "labels")]),
    stream.source,
    formatRate(stream.rate_mbps * 1e6),
    `${stream.on_air_receiver_count}/${stream.receivers.length}`,
    createElement("div", listConditions(stream).map((condition) => createBadge(condition))),
  ]);
}
