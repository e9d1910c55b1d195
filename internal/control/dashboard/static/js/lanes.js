// Draws periods as bars along a time axis, for the schedule and the timeline.

import { createElement } from "./dom.js";
import { formatTime, timeZone } from "./format.js";

const tickCount = 4;

/**
 * @param {Content[]} label
 * @param {HTMLElement[]} bars
 * @param {string} [className]
 * @returns {HTMLElement}
 */
export function createLane(label, bars, className = "") {
  return createElement("div", [createElement("div", label), createElement("div", bars, "track")], `lane ${className}`);
}

/**
 * @param {TimeRange} range
 * @returns {HTMLElement}
 */
export function createAxis(range) {
  const [from, to] = [Date.parse(range.from), Date.parse(range.to)];
  return createLane([createElement("span", [timeZone], "muted")], Array.from({ length: tickCount }, (_, index) => {
    const tick = createElement("span", [formatTime(from + ((to - from) * index) / tickCount)]);
    Object.assign(tick.style, { left: `${(100 * index) / tickCount}%`, width: `${100 / tickCount}%` });
    return tick;
  }), "axis");
}

/**
 * @param {TimeRange} range
 * @param {{start_at?: string, end_at?: string | number}} period an absent time stands for that end of range
 * @param {Severity | ""} severity
 * @param {string} title
 * @returns {HTMLElement}
 */
export function createBar(range, period, severity, title) {
  const [from, to] = [Date.parse(range.from), Date.parse(range.to)];
  const [left, right] = [period.start_at ?? from, period.end_at ?? to].map((time) => (
    100 * Math.min(1, Math.max(0, (new Date(time).getTime() - from) / (to - from)))));
  const bar = Object.assign(createElement("span", [], `bar ${severity}`), { title });
  Object.assign(bar.style, { left: `min(${left.toFixed(2)}%, 100% - 3px)`, width: `${(right - left).toFixed(2)}%` });
  return bar;
}
