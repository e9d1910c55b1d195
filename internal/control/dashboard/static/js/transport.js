// Describes the programmes and PIDs of an input, and SRT connections.

import { createElement, createRow, createTable } from "./dom.js";
import { formatRate, joinParts } from "./format.js";

/**
 * @param {SRTConnection} connection
 * @returns {string}
 */
export function formatSRTConnection({ peer, round_trip_ms, retransmission_count, drop_count }) {
  return `SRT peer ${peer}: round trip ${round_trip_ms.toFixed(1)} ms, ${retransmission_count} retransmissions, ${drop_count} drops`;
}

/**
 * @param {string} name the input's name
 * @param {TransportStream | undefined} transportStream
 * @returns {HTMLElement} tables that are hidden unless the input is MPEG-TS
 */
export function createTransportTables(name, { programmes = [], pids = [], omitted_count } = {}) {
  const programmeRows = programmes.map(({ number, pmt_pid, pcr_pid, pids: streamPIDs = [], rate_bps }) => createRow([
    `${number}`, joinParts([`PMT ${pmt_pid}`, pcr_pid && `PCR ${pcr_pid}`]), streamPIDs.join(", "), formatRate(rate_bps),
  ]));
  const pidRows = pids.map(({ pid, content, stream_type, scrambled, rate_bps }) => createRow([
    `${pid} (0x${pid.toString(16)})`, joinParts([content, stream_type && `type 0x${stream_type.toString(16)}`, scrambled && "scrambled"]), formatRate(rate_bps),
  ]));
  return createElement("div", [
    createTable([`${name} programme`, "Tables and clock", "PIDs", "Rate"], programmeRows),
    createTable([`${name} PID`, "Content", "Rate"], pidRows),
    omitted_count ? createElement("p", [`and ${omitted_count} more programmes and PIDs`], "muted") : "",
  ]);
}
