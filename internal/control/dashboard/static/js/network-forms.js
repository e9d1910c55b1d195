// The forms that drain nodes, links and risk groups, and that test and derate links.

import { formatRate, joinParts } from "./format.js";
import { describeDrainProgress } from "./network.js";

/**
 * @param {Target} target
 * @param {Drain | undefined} existing
 * @returns {import("./dialog.js").ChangeForm<Drain>}
 */
export function buildDrainForm(target, existing) {
  return {
    title: `Drain ${target.id}`, submitLabel: "Drain", explanation: "Streams move off it without loss. With times, this books a maintenance window.",
    fields: [
      { name: "start_at", label: "Start", type: "time" },
      { name: "end_at", label: "End", type: "time" },
      { name: "allow_exposed", label: "Also move streams that lose protection", type: "checkbox" },
    ],
    values: existing,
    buildChange: (query) => ({ method: "PUT", path: formatPath(target, "drain"), query }),
    describePreview: (drain) => joinParts([`It would ${drain.safe_to_power_off ? "" : "not "}become safe to power off`, describeDrainProgress(drain)], "; "),
  };
}

/**
 * @param {Target} target
 * @returns {import("./dialog.js").ChangeForm<Drain>}
 */
export function buildUndrainForm(target) {
  return {
    title: `Undrain ${target.id}`, submitLabel: "Undrain", explanation: "This returns it to service, or cancels its maintenance window.",
    buildChange: () => ({ method: "DELETE", path: formatPath(target, "drain") }),
  };
}

/**
 * @param {Link} link
 * @returns {import("./dialog.js").ChangeForm<Derating>}
 */
export function buildDerateForm({ id, a, b }) {
  return {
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
