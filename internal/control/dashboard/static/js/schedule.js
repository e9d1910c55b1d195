// Renders the reserved capacity over time, the maintenance windows and the bookings.

import { readDocument } from "./api.js";
import { createBadge, createElement, createNote, createReference, getElement, updateChildren } from "./dom.js";
import { formatPercent, formatPeriod, formatRate, formatTime, joinParts } from "./format.js";
import { createAxis, createBar, createLane } from "./lanes.js";
import { createElementReference } from "./network-tables.js";
import { assessDrain } from "./network.js";
import { getTarget } from "./selection.js";

const nearlyFullLoad = 0.9;

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Schedule>}
 */
export function readSchedule(signal) {
  const [target, from] = [getTarget(), getElement("schedule-from", HTMLInputElement).value];
  return readDocument("/dashboard/v1/schedule", {
    from: from && new Date(from).toISOString(),
    hours: getElement("schedule-hours", HTMLSelectElement).value,
    link: target?.kind === "link" ? target.id : undefined,
    search: getElement("search", HTMLInputElement).value,
  }, signal);
}

/**
 * @param {Schedule | null} schedule
 * @param {Drain[]} drains
 * @param {Network | null} network
 */
export function renderSchedule(schedule, drains, network) {
  if (!schedule) {
    updateChildren("schedule", []);
    return;
  }
  const { bookings, booking_count } = schedule;
  const search = getElement("search", HTMLInputElement).value;
  updateChildren("schedule", [
    ...(schedule.steps.length > 0 ? [createElement("h3", ["Reserved capacity, primary and spare"]), ...createCapacityCharts(schedule)] : []),
    createAxis(schedule),
    createElement("h3", [`Drains: ${drains.length}`]),
    createElement("div", drains.map((drain) => createLane(
      [createElementReference(network, drain.target), createNote(`${assessDrain(drain).kind}, ${formatPeriod(drain)}`)],
      [createBar(schedule, drain, "warning", formatPeriod(drain))],
    ))),
    createElement("h3", [joinParts([
      `Bookings${search ? ` that match "${search}"` : ""}: ${booking_count}`, booking_count > bookings.length && `showing the first ${bookings.length}`,
    ])]),
    ...bookings.map((booking) => {
      const isPreempted = booking.state === "preempted";
      const description = `${formatRate(booking.rate_mbps * 1e6)} ${formatPeriod(booking)}`;
      const label = [createReference("stream", booking.id), createBadge(isPreempted ? "critical" : "neutral", booking.state), createNote(description)];
      const lane = createLane(label, [createBar(schedule, booking, isPreempted ? "critical" : "", description)]);
      lane.dataset.key = booking.id;
      return lane;
    }),
  ]);
}

/**
 * @param {Schedule} schedule
 * @returns {HTMLElement[]}
 */
function createCapacityCharts(schedule) {
  const { steps, link } = schedule;
  const fullest = steps.reduce((peak, step) => (step.fullest_load > peak.fullest_load ? step : peak));
  const linkChart = createChart(schedule, (step) => [step.fullest_load, step.fullest_link], [
    link ? `Link ${link}` : "Fullest link",
    createNote(`0 to 100%. Peak of ${formatPercent(fullest.fullest_load)} from ${formatTime(schedule.peak_at)}`),
    fullest.fullest_link && !link ? createReference("link", fullest.fullest_link) : "",
  ]);
  return link ? [linkChart] : [linkChart, createChart(schedule, (step) => [step.reserved_bps / step.reservable_bps, formatRate(step.reserved_bps)], [
    "All links", createNote(`0 to 100%. Peak of ${formatRate(Math.max(...steps.map((step) => step.reserved_bps)))}`),
  ])];
}

/**
 * @param {Schedule} schedule
 * @param {(step: Schedule["steps"][number]) => [load: number, description: string | undefined]} measureStep
 * @param {Content[]} label
 * @returns {HTMLElement}
 */
function createChart(schedule, measureStep, label) {
  return createLane(label, schedule.steps.map((step, index) => {
    const [load, description] = measureStep(step);
    const period = { start_at: step.start_at, end_at: schedule.steps[index + 1]?.start_at ?? schedule.to };
    const bar = createBar(schedule, period, load > nearlyFullLoad ? "warning" : "", joinParts([formatPercent(load), description, formatPeriod(period)]));
    bar.style.height = `${Math.ceil(100 * Math.min(load, 1))}%`;
    return bar;
  }), "chart");
}
