// Renders one page of the stream list. The manager searches and sorts, so the cost does not grow with the cluster.

import { createConditionList, createElement, createNote, createReference, createRow, getElement, updateChildren } from "./dom.js";
import { formatPairs, formatRate, joinParts } from "./format.js";
import { getTarget } from "./selection.js";

export const pageSize = 100;

/**
 * @param {Overview} overview
 * @param {number} offset the number of matches before the page
 */
export function renderStreams({ streams, status }, offset) {
  const target = getTarget();
  updateChildren("stream-rows", streams.rows.map((stream) => {
    const description = joinParts([`from ${stream.source}`, formatRate(stream.rate_mbps * 1e6), formatPairs(stream.labels)]);
    const name = createElement("div", [createReference("stream", stream.id), createNote(description)]);
    const row = createRow([name, formatOnAirCount(stream), createConditionList(stream.conditions)], stream.id);
    row.classList.toggle("selected", target?.kind === "stream" && target.id === stream.id);
    return row;
  }));
  const range = streams.match_count > pageSize && `showing ${offset + 1} to ${offset + streams.rows.length}, most severe first`;
  getElement("match-count").textContent = joinParts([`${streams.match_count} of ${status.stream_count} streams`, range]);
  getElement("previous-page").hidden = offset === 0;
  getElement("next-page").hidden = offset + pageSize >= streams.match_count;
}

/**
 * @param {StreamRow} stream
 * @returns {string} text in which a receiver without a measurement does not read as off air
 */
function formatOnAirCount({ on_air_count, unknown_count, receiver_count }) {
  return unknown_count === receiver_count ? "unknown" : joinParts([`${on_air_count}/${receiver_count}`, unknown_count && `${unknown_count} unknown`]);
}
