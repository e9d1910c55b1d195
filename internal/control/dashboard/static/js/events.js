// Renders the newest events.

import { callApi } from "./api.js";
import { createBadge, createRow, getElement } from "./dom.js";

const maxRowCount = 200;

/**
 * Fetches the newest events and adds those that are not shown yet, newest first.
 * @param {boolean} stale
 */
export async function refreshEvents(stale) {
  /** @type {{events: ClusterEvent[]}} */
  const { events } = await callApi(`/v1/events?limit=${maxRowCount}&stale=${stale}`);
  const rows = getElement("event-rows");
  for (const event of events.filter(({ sequence }) => sequence > Number(rows.dataset.sequence ?? 0))) {
    const time = new Date(event.time).toLocaleTimeString([], { hour12: false });
    const message = event.actor ? `${event.message} (by ${event.actor})` : event.message;
    rows.prepend(createRow([time, createBadge(event.kind), event.subject ?? "", message]));
    rows.dataset.sequence = String(event.sequence);
  }
  [...rows.children].slice(maxRowCount).forEach((row) => row.remove());
}
