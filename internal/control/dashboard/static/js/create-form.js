// Handles the form that creates a stream.

import { callApi } from "./api.js";
import { getElement } from "./dom.js";
import { formatError, formatRate } from "./format.js";
import { selectTarget } from "./selection.js";

const dialog = getElement("create-dialog", HTMLDialogElement);
const form = getElement("create-form", HTMLFormElement);

export function attachCreateForm() {
  getElement("open-create").addEventListener("click", () => {
    showResult("", "");
    dialog.showModal();
  });
  getElement("cancel-create").addEventListener("click", () => dialog.close());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submitStream(event.submitter?.id === "check-fit").catch((error) => showResult(formatError(error), "error"));
  });
}

/** @param {boolean} dryRun */
async function submitStream(dryRun) {
  const id = readField("stream_id");
  showResult("Planning…", "muted");
  /** @type {Stream} */
  const stream = await callApi(`/v1/streams/${encodeURIComponent(id)}?dry_run=${dryRun}`, "PUT", readSpecification());
  if (dryRun) {
    showResult(`The stream fits. It would reserve ${formatRate(stream.reserved_bps)} on each link of its tree.`, "success");
    return;
  }
  form.reset();
  dialog.close();
  selectTarget({ kind: "stream", id });
}

/** @returns {object} */
function readSpecification() {
  const outputs = Map.groupBy(readPairs("outputs"), ([site]) => site);
  return {
    source: readField("source"),
    receivers: readField("receivers").split(/[\s,]+/).filter(Boolean),
    rate_mbps: Number(readField("rate_mbps")),
    mode: readField("mode"),
    protection: readField("protection"),
    latency_ms: readField("latency_ms") ? Number(readField("latency_ms")) : undefined,
    input: readField("input"),
    outputs: Object.fromEntries([...outputs].map(([site, pairs]) => [site, pairs.map(([, url]) => url)])),
    labels: Object.fromEntries(readPairs("labels")),
  };
}

/**
 * @param {string} name
 * @returns {string}
 */
function readField(name) {
  return String(new FormData(form).get(name)).trim();
}

/**
 * @param {string} name a field with one KEY=VALUE on each line
 * @returns {[string, string][]}
 */
function readPairs(name) {
  return readField(name).split("\n").filter((line) => line.trim()).map((line) => {
    const separator = line.indexOf("=");
    if (separator < 1) {
      throw new SyntaxError(`${name}: "${line}" must have the form NAME=VALUE`);
    }
    return [line.slice(0, separator).trim(), line.slice(separator + 1).trim()];
  });
}

/**
 * @param {string} textContent
 * @param {string} className
 */
function showResult(textContent, className) {
  Object.assign(getElement("create-result"), { textContent, className });
}
