// The forms that export and change many streams at once.

import { formatIds, joinParts } from "./format.js";

/** @typedef {import("./dialog.js").ChangeForm<LineupDiff>} LineupForm */

const maxLineupMiB = 16;
const actionSigns = { create: "+", update: "~", delete: "−" };

/** @returns {import("./dialog.js").ChangeForm<Lineup>} */
export function buildExportForm() {
  return {
    title: "Export a lineup", submitLabel: "Export", explanation: "The file has the specification of each stream, without its secrets.",
    fields: [{ name: "label", label: "KEY or KEY=VALUE", type: "text", isWide: true, placeholder: "all streams" }],
    buildChange: ({ label }) => ({ method: "GET", path: "/v1/lineup", query: { label } }),
    describeResult: ({ streams }) => `exported ${formatIds(streams.map(({ id }) => id)) || "no stream"}.`,
    handleSuccess: (lineup) => saveFile("lineup.json", `${JSON.stringify(lineup, null, 2)}\n`),
  };
}

/** @returns {LineupForm} */
export function buildApplyForm() {
  return {
    title: "Apply a lineup", submitLabel: "Apply", requiresPreview: true,
    explanation: "All of its changes take effect, or none. A URL keeps a secret that the lineup omits. Preview the differences first.",
    fields: [
      { name: "file", label: "YAML or JSON file", type: "file", isWide: true },
      { name: "text", label: "Or its text", type: "document" },
      { name: "label", label: "Delete the streams that it omits, if they have KEY or KEY=VALUE", type: "text", isWide: true, placeholder: "delete none" },
    ],
    buildChange: ({ file, text, label }, preview) => ({
      method: "POST", path: "/v1/lineup", query: { label, prune: label && true, selection: preview?.selection }, body: selectDocument(file, text),
    }),
    describePreview: describeDiff, describeResult: summarizeDiff,
  };
}

/** @returns {LineupForm} */
export function buildUpdateByLabelForm() {
  return {
    title: "Update streams by label", submitLabel: "Update", requiresPreview: true,
    explanation: "All of the streams change, or none. An empty field changes nothing. Preview the differences first.",
    fields: [
      { name: "label", label: "KEY or KEY=VALUE", type: "text", isRequired: true, isWide: true },
      { name: "minutes", label: "Extend by minutes", type: "number" },
      { name: "end_at", label: "Or end at", type: "time" },
      { name: "rate_mbps", label: "Rate (Mbit/s)", type: "number" },
      { name: "priority", label: "Priority", type: "number" },
      { name: "add_receivers", label: "Add receivers", type: "list" },
      { name: "remove_receivers", label: "Remove receivers", type: "list" },
    ],
    buildChange: ({ label, minutes, ...body }, preview) => ({
      method: "PATCH", path: "/v1/streams", query: { label, extend_s: minutes && minutes * 60, selection: preview?.selection }, body,
    }),
    describePreview: describeDiff, describeResult: summarizeDiff,
  };
}

/**
 * @param {File | undefined} file
 * @param {string | undefined} text
 * @returns {Blob}
 */
function selectDocument(file, text) {
  if (Boolean(file) === Boolean(text)) {
    throw new RangeError("choose a file or enter its text, but not both");
  }
  const blob = file ?? new Blob([text ?? ""]);
  if (blob.size > maxLineupMiB * 2 ** 20) {
    throw new RangeError(`the lineup is too large, the limit is ${maxLineupMiB} MiB`);
  }
  return blob;
}

/**
 * @param {LineupDiff} diff
 * @returns {string}
 */
function describeDiff({ changes, unchanged_count }) {
  const lines = changes.map(({ id, action, fields = [] }) => joinParts([`${actionSigns[action]} ${id}`, fields.map(describeField).join("; ")], ": "));
  return [`Changes: ${changes.length}. Unchanged streams: ${unchanged_count}.`, ...lines].join("\n");
}

/**
 * @param {FieldChange} change
 * @returns {string}
 */
function describeField({ name, before, after, added = [], removed = [] }) {
  const sites = [...added.map((id) => `+${id}`), ...removed.map((id) => `−${id}`)];
  if (sites.length > 0) {
    return `${name} ${sites.join(" ")}`;
  }
  return before && before === after ? `${name} has another secret` : `${name} ${before ?? "none"} → ${after ?? "none"}`;
}

/**
 * @param {LineupDiff} diff
 * @returns {string}
 */
function summarizeDiff({ changes }) {
  const groups = [...Map.groupBy(changes, ({ action }) => action)];
  return `${groups.map(([action, members]) => `${action}d ${formatIds(members.map(({ id }) => id))}`).join("; ") || "nothing had to change"}.`;
}

/**
 * @param {string} name
 * @param {string} text
 */
function saveFile(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
