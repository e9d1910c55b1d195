// The forms that drain nodes, links and risk groups, and that test and derate links.

import { formatPeriod, formatRate, joinParts } from "./format.js";
import { describeDrainProgress, getDrainKey } from "./network.js";

/** @type {import("./fields.js").Field} */
const endField = { name: "end_at", label: "End", type: "time" };
/** @type {import("./fields.js").Field} */
const allowExposedField = { name: "allow_exposed", label: "Also move streams that lose protection", type: "checkbox" };

/**
 * @param {Target} target
 * @returns {import("./dialog.js").ChangeForm<Drain>}
 */
export function buildDrainForm(target) {
  return {
    title: `Drain ${target.id}`, submitLabel: "Drain",
    explanation: "Streams move off it without loss. With times, this books a maintenance window. Drains with another start remain.",
    fields: [{ name: "start_at", label: "Start", type: "time" }, endField, allowExposedField],
    buildChange: (query) => ({ method: "PUT", path: formatPath(target, "drain"), query }),
    describePreview: (drain) => joinParts([`It would ${drain.safe_to_power_off ? "" : "not "}become safe to power off`, describeDrainProgress(drain)], "; "),
  };
}

/**
 * The start identifies a drain, so this form cannot change it.
 * @param {Target} target
 * @param {Drain} drain
 * @returns {import("./dialog.js").ChangeForm<Drain>}
 */
export function buildChangeDrainForm(target, drain) {
  return {
    ...buildDrainForm(target), title: `Change the drain of ${target.id}`, submitLabel: "Apply", explanation: `It lasts ${formatPeriod(drain)}.`,
    fields: (drain.start_at ?? drain.end_at) ? [endField, allowExposedField] : [allowExposedField], values: drain,
    buildChange: (values) => ({ method: "PUT", path: formatPath(target, "drain"), query: { ...values, start_at: drain.start_at, if_exists: true } }),
  };
}

/**
 * @param {Target} target
 * @param {Drain} drain
 * @returns {import("./dialog.js").ChangeForm<Drain>}
 */
export function buildUndrainForm(target, drain) {
  return {
    title: `Undrain ${target.id}`, submitLabel: "Undrain",
    explanation: `This ${drain.drained ? "ends the drain" : "cancels the maintenance window"} ${formatPeriod(drain)}. Any other drain of ${target.id} remains.`,
    buildChange: () => ({ method: "DELETE", path: formatPath(target, "drain"), query: { start_at: getDrainKey(drain) } }),
  };
}

/**
 * @param {Link} link
 * @returns {import("./dialog.js").ChangeForm<Derating>}
 */
export function buildDerateForm({ id, a, b, a_to_b, b_to_a }) {
  const [capacity_mbps, reverse_capacity_mbps] = [a_to_b, b_to_a].map((arc) => (arc.derated_bps ?? arc.capacity_bps) / 1e6);
  return {
    values: (a_to_b.derated_bps ?? b_to_a.derated_bps) ? { capacity_mbps, reverse_capacity_mbps } : {},
    title: `Derate ${id}`, submitLabel: "Derate", explanation: "Streams move off the link until the others fit this capacity.",
    fields: [
      { name: "capacity_mbps", label: `${a} → ${b} (Mbit/s)`, type: "number", isRequired: true },
      { name: "reverse_capacity_mbps", label: `${b} → ${a} (Mbit/s)`, type: "number", placeholder: "the same" },
    ],
    buildChange: (body) => ({ method: "PUT", path: formatPath({ kind: "link", id }, "derating"), body }),
    describePreview: (derating) => joinParts([`The reservations would ${derating.fits ? "" : "not "}fit`, describeDrainProgress(derating)], "; "),
  };
}

/**
 * @param {Target} link
 * @returns {import("./dialog.js").ChangeForm<Derating>}
 */
export function buildEndDeratingForm(link) {
  return {
    title: `End the derating of ${link.id}`, submitLabel: "End derating", explanation: "The link gets the capacity in the topology again.",
    buildChange: () => ({ method: "DELETE", path: formatPath(link, "derating") }),
  };
}

/**
 * @param {Target} link
 * @returns {import("./dialog.js").ChangeForm<LinkTest>}
 */
export function buildLinkTestForm(link) {
  return {
    title: `Test ${link.id}`, submitLabel: "Test", explanation: "This measures the capacity, the loss, the delay and the MTU, in up to a minute.",
    buildChange: () => ({ method: "POST", path: formatPath(link, "test") }),
    describeResult: (test) => [
      ...[test.a_to_b, test.b_to_a].map((arc) => `${arc.from} → ${arc.to} ${formatRate(arc.capacity_bps)}, ${arc.loss_percent.toFixed(2)}% loss, MTU ${arc.mtu}`),
      `delay ${test.delay_ms.toFixed(1)} ms`,
      ...(test.warnings ?? []),
    ].join("; "),
  };
}

/**
 * @param {Target} target
 * @param {string} resource
 * @returns {string}
 */
function formatPath({ kind, id }, resource) {
  return `/v1/${kind === "link" ? "links" : "nodes"}/${encodeURIComponent(id)}/${resource}`;
}
