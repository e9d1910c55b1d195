// The forms that create, change and delete streams and bookings.

import { formatIds, formatPeriod, formatRate, getOwnValue, joinParts } from "./format.js";
import { selectTarget } from "./selection.js";

/** @typedef {import("./dialog.js").ChangeForm<Stream>} StreamForm */
/** @typedef {import("./fields.js").Field} Field */
/** @typedef {import("./fields.js").Values} Values */

/** @type {Field} */
const receiversField = { name: "receivers", label: "Receivers: sites or KEY=VALUE site labels, separated by commas or spaces", type: "list", isRequired: true };
/**
 * These are query parameters, and no part of a stream.
 * @type {Field[]}
 */
const displacementFields = [
  { name: "preempt", label: "Preempt: displace preemptible streams of lower priority", type: "checkbox", isWide: true },
  { name: "take_outputs", label: "Take outputs: take their addresses from the streams that have them", type: "checkbox", isWide: true },
];
const defaultMaxSkewMs = 150;

/** @type {Field[]} */
const streamFields = [
  { name: "stream_id", label: "Id", type: "text", isRequired: true },
  { name: "source", label: "Source site or gateway", type: "text", isRequired: true, suggestions: "source-ids" },
  { name: "rate_mbps", label: "Rate (Mbit/s)", type: "number", isRequired: true },
  receiversField,
  { name: "input", label: "Input URL", type: "text", isWide: true, placeholder: "native protocol" },
  { name: "outputs", label: "Outputs: one SITE=URL or GATEWAY=URL on each line", type: "pairs" },
  { name: "output_template", label: "Output template, with {site} and {label.KEY}", type: "text", isWide: true },
  { name: "labels", label: "Labels: one KEY=VALUE on each line", type: "pairs" },
  { name: "start_at", label: "Start, if booked", type: "time" },
  { name: "end_at", label: "End, if booked", type: "time" },
  ...assignSection("Protection and latency", [
    { name: "mode", label: "Mode", type: ["reliable", "best-effort"] },
    { name: "protection", label: "Protection", type: ["shared", "hitless", "none"] },
    { name: "burst_ms", label: "Burst (ms)", type: "number", placeholder: "default" },
    { name: "latency_ms", label: "Playout latency (ms)", type: "number", placeholder: "automatic" },
    { name: "max_latency_ms", label: "Guaranteed latency (ms)", type: "number", placeholder: "none" },
    { name: "max_delay_ms", label: "Longest path (ms)", type: "number", placeholder: "default" },
    { name: "allow_exposed", label: "Admit without full protection", type: "checkbox" },
  ]),
  ...assignSection("Backup input", [
    { name: "backup_source", label: "Backup site or gateway", type: "text", suggestions: "source-ids" },
    { name: "backup_input", label: "Backup input URL", type: "text" },
    { name: "source_mode", label: "Source mode", type: ["switch", "merge"] },
    { name: "max_skew_ms", label: "Maximum skew of a merge (ms)", type: "number", placeholder: `${defaultMaxSkewMs}` },
  ]),
  ...assignSection("Priority and displacement", [
    { name: "priority", label: "Priority", type: "number", placeholder: "0" },
    { name: "preemptible", label: "Preemptible", type: "checkbox" },
    ...displacementFields,
  ]),
];

const immutableFieldNames = ["stream_id", "source", "mode", "max_delay_ms"];

/**
 * The patch that stands for each field that the user has emptied.
 * @type {Record<string, object>}
 */
const clearingPatches = {
  input: { input: "" }, backup_source: { backup_source: "" }, backup_input: { backup_input: "" }, end_at: { open_ended: true },
  latency_ms: { automatic_latency: true }, max_latency_ms: { max_latency_ms: 0 }, priority: { priority: 0 }, max_skew_ms: { max_skew_ms: defaultMaxSkewMs },
};

/** @returns {StreamForm} */
export function buildCreateForm() {
  return {
    title: "New stream", submitLabel: "Create", fields: streamFields, describePreview: describeFit, describeResult: describeDisplacement,
    buildChange: ({ stream_id, preempt, take_outputs, labels, source_mode, ...specification }, preview) => ({
      method: "PUT", path: formatStreamPath(stream_id), query: { preempt, take_outputs, selection: preview?.selection },
      body: { ...specification, labels: selectLastValues(labels), source_mode: specification.backup_input && source_mode },
    }),
    handleSuccess: ({ id }) => selectTarget({ kind: "stream", id }),
  };
}

/**
 * @param {Stream} stream
 * @param {NetworkNode[]} nodes
 * @returns {StreamForm}
 */
export function buildEditForm(stream, nodes) {
  return {
    title: `Edit ${stream.id}`, submitLabel: "Apply", explanation: "Only what you edit is sent. A URL that you edit needs its secrets again.",
    fields: streamFields.filter(({ name }) => !immutableFieldNames.includes(name)), values: stream, omitsUnchanged: true,
    describePreview: (updated) => [describeFit(updated), ...listReplacedOutputs(stream, updated)].join("\n"), describeResult: describeDisplacement,
    buildChange: ({ preempt, take_outputs, ...edited }, preview) => ({
      ...buildUpdate(stream, buildPatch(stream, nodes, edited)), query: { preempt, take_outputs, selection: preview?.selection }, etag: stream.etag,
    }),
  };
}

/**
 * @param {Stream} stream a booking with an end
 * @returns {StreamForm}
 */
export function buildExtendForm(stream) {
  return {
    title: `Extend ${stream.id}`, submitLabel: "Extend", explanation: `It is booked ${formatPeriod(stream)}.`,
    fields: [{ name: "minutes", label: "Further minutes", type: "number", isRequired: true }, ...displacementFields], values: { minutes: 15 },
    describePreview: describeFit, describeResult: describeDisplacement,
    buildChange: ({ minutes, preempt, take_outputs }, preview) => {
      if (minutes <= 0) {
        throw new RangeError(`minutes is ${minutes}, must be positive`);
      }
      const end_at = new Date(Date.parse(stream.end_at ?? "") + minutes * 60_000);
      return { ...buildUpdate(stream, { end_at }), query: { preempt, take_outputs, selection: preview?.selection }, etag: stream.etag };
    },
  };
}

/**
 * @param {Stream} stream
 * @returns {StreamForm}
 */
export function buildSwitchForm(stream) {
  return {
    title: `Switch the input of ${stream.id}`, submitLabel: "Switch", explanation: "The stream changes to that input as soon as it has a signal.",
    fields: [{ name: "select_input", label: "Input", type: ["primary", "backup"] }], values: { select_input: stream.input_status?.standby ? "primary" : "backup" },
    buildChange: (patch) => buildUpdate(stream, patch),
  };
}

/**
 * @param {Stream} stream
 * @param {string} sites
 * @returns {StreamForm}
 */
export function buildSuspendForm(stream, sites) {
  return {
    title: `Suspend receivers of ${stream.id}`, submitLabel: "Suspend", explanation: "They go off air at once, and keep their reservations.",
    fields: [receiversField], values: { receivers: [sites] }, buildChange: ({ receivers }) => buildUpdate(stream, { suspend_receivers: receivers }),
  };
}

/**
 * @param {Stream} stream
 * @param {string} sites
 * @returns {StreamForm}
 */
export function buildResumeForm(stream, sites) {
  return {
    title: `Resume receivers of ${stream.id}`, submitLabel: "Resume",
    fields: [receiversField], values: { receivers: [sites] }, buildChange: ({ receivers }) => buildUpdate(stream, { resume_receivers: receivers }),
  };
}

/**
 * @param {Stream} stream
 * @returns {StreamForm}
 */
export function buildDeleteForm(stream) {
  return {
    title: `Delete ${stream.id}`, submitLabel: "Delete", explanation: `This ends the stream to ${formatIds(stream.receivers)}, and releases its capacity.`,
    buildChange: () => ({ method: "DELETE", path: formatStreamPath(stream.id), etag: stream.etag }),
  };
}

/** @returns {import("./dialog.js").ChangeForm<StreamDeletion>} */
export function buildDeleteByLabelForm() {
  /** @type {(streams: Stream[]) => string} */
  const formatStreams = (streams) => streams.map(({ id }) => id).join(", ") || "no stream";
  return {
    title: "Delete streams by label", submitLabel: "Delete", explanation: "Preview the list first.", requiresPreview: true,
    fields: [{ name: "label", label: "KEY or KEY=VALUE", type: "text", isRequired: true, isWide: true }],
    buildChange: ({ label }, preview) => ({ method: "DELETE", path: "/v1/streams", query: { label, selection: preview?.selection } }),
    describePreview: ({ streams }) => `This would delete ${formatStreams(streams)}.`,
    describeResult: ({ streams }) => `deleted ${formatIds(streams.map(({ id }) => id)) || "no stream"}.`,
  };
}

/**
 * @param {Stream} stream
 * @param {NetworkNode[]} nodes
 * @param {Values} edited the fields that the user has edited
 * @returns {object}
 */
function buildPatch(stream, nodes, { receivers, outputs, labels, ...scalars }) {
  const patch = {
    add_receivers: receivers && [...new Set(receivers).difference(new Set(stream.receivers))],
    remove_receivers: receivers && [...new Set(stream.receivers).difference(new Set([...receivers, ...listSelectedSites(nodes, receivers)]))],
    outputs: outputs && diffRecords(stream.outputs, outputs),
    labels: labels && diffRecords(stream.labels, restoreWhitespace(selectLastValues(labels), stream.labels)),
  };
  for (const [name, value] of Object.entries(scalars)) {
    if (value === undefined && !clearingPatches[name]) {
      throw new RangeError(`${name} is empty, must have a value`);
    }
    Object.assign(patch, value === undefined ? clearingPatches[name] : { [name]: value });
  }
  return patch;
}

/**
 * @param {NetworkNode[]} nodes
 * @param {string[]} selectors
 * @returns {string[]} the sites that have one of selectors as a KEY=VALUE label
 */
function listSelectedSites(nodes, selectors) {
  return nodes.filter(({ labels = {} }) => Object.entries(labels).some((label) => selectors.includes(label.join("=")))).map(({ id, site }) => site ?? id);
}

/**
 * @param {Record<string, string>} parsed labels from a form, which trims each key and value
 * @param {Record<string, string>} [stored]
 * @returns {Record<string, string>} parsed, with each unedited key and value as it is in stored
 */
function restoreWhitespace(parsed, stored = {}) {
  return Object.fromEntries(Object.entries(parsed).map(([key, value]) => {
    const [storedKey, storedValue] = Object.entries(stored).find(([candidate]) => candidate.trim() === key) ?? [key, value];
    return [storedKey, storedValue.trim() === value ? storedValue : value];
  }));
}

/**
 * @param {Record<string, string | string[]> | undefined} before
 * @param {Record<string, string | string[]>} after
 * @returns {object} the entries that differ, with null for a removed one. The others may hold redacted secrets, which must not be sent back.
 */
function diffRecords(before, after) {
  /** @type {(record: typeof before, key: string) => string} */
  const encodeEntry = (record, key) => JSON.stringify([getOwnValue(record, key)].flat());
  const changedKeys = Object.keys({ ...before, ...after }).filter((key) => encodeEntry(before, key) !== encodeEntry(after, key));
  return Object.fromEntries(changedKeys.map((key) => [key, getOwnValue(after, key) ?? null]));
}

/**
 * @param {Stream} stream the result of a dry run
 * @returns {string}
 */
function describeFit(stream) {
  return joinParts([
    stream.preempted_streams ? `The stream fits only by displacing ${stream.preempted_streams.join(", ")}.` : "The stream fits.",
    stream.taken_from && `It would take output addresses from ${stream.taken_from.join(", ")}.`,
    `It would reserve ${formatRate(stream.reserved_bps)} on each link of its tree, ${formatPeriod(stream)}, with a latency of ${Math.round(stream.latency_ms ?? 0)} ms.`,
    stream.exposed_failures.length > 0 && `It would be exposed to the failure of ${formatIds(stream.exposed_failures)}.`,
    stream.warnings && `Warnings: ${stream.warnings.join("; ")}.`,
  ], " ");
}

/**
 * @param {Stream} stream
 * @param {Stream} updated the result of a dry run
 * @returns {string[]} a sentence for each site or gateway that would lose one of its output URLs
 */
function listReplacedOutputs(stream, updated) {
  return Object.entries(stream.outputs ?? {}).flatMap(([key, urls]) => {
    const nextURLs = [getOwnValue(updated.outputs, key) ?? []].flat();
    const lostURLs = [urls].flat().filter((url) => !nextURLs.includes(url)).join(", ");
    const change = nextURLs.length > 0 ? `replace ${lostURLs} by ${nextURLs.join(", ")}` : `remove ${lostURLs}`;
    return lostURLs ? [`At ${key} it would ${change}.`] : [];
  });
}

/**
 * @param {Stream} stream the result of a create or an update
 * @returns {string} empty if it affects no other stream
 */
function describeDisplacement({ preempted_streams, taken_from }) {
  return joinParts([
    preempted_streams && `it displaces ${preempted_streams.join(", ")}`, taken_from && `it takes output addresses from ${taken_from.join(", ")}`,
  ], "; ");
}

/**
 * @param {Stream} stream
 * @param {object} body
 * @returns {import("./api.js").Change}
 */
function buildUpdate(stream, body) {
  return { method: "PATCH", path: formatStreamPath(stream.id), body };
}

/**
 * @param {string} id
 * @returns {string}
 */
function formatStreamPath(id) {
  return `/v1/streams/${encodeURIComponent(id)}`;
}

/**
 * @param {Record<string, string[]>} pairs
 * @returns {Record<string, string>}
 */
function selectLastValues(pairs) {
  return Object.fromEntries(Object.entries(pairs).map(([key, values]) => [key, values[values.length - 1]]));
}

/**
 * @param {string} section
 * @param {Field[]} fields
 * @returns {Field[]}
 */
function assignSection(section, fields) {
  return fields.map((field) => ({ ...field, section }));
}
