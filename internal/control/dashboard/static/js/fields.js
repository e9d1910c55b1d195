// Builds the fields of a form, and converts between their text and the values of the API.

import { createElement } from "./dom.js";
import { formatLocalTime, formatPairs, timeZone } from "./format.js";

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {"text" | "number" | "checkbox" | "time" | "list" | "pairs" | "document" | "file" | string[]} type An array holds the options of a choice.
 *   The value of a list is a string[], and that of pairs a Record<string, string[]>. A document keeps its indentation.
 * @property {boolean} [isRequired]
 * @property {boolean} [isWide]
 * @property {string} [placeholder]
 * @property {string} [suggestions] the id of a datalist
 * @property {string} [section] the title of the collapsible section that contains the field
 */

/** @typedef {Record<string, any>} Values The value of an empty text, number or time field is undefined. */

/**
 * @param {Field[]} fields
 * @param {Values} values
 * @returns {HTMLElement[]}
 */
export function createFields(fields, values) {
  return [...Map.groupBy(fields, ({ section }) => section)].flatMap(([section, members]) => {
    const labels = members.map((field) => {
      const control = Object.assign(createControl(field, values[field.name]), { name: field.name, required: Boolean(field.isRequired) });
      const text = field.type === "time" ? `${field.label} (${timeZone})` : field.label;
      return createElement("label", [text, control], field.isWide || control instanceof HTMLTextAreaElement ? "wide" : "");
    });
    return section ? [createElement("details", [createElement("summary", [section]), createElement("div", labels, "columns")])] : labels;
  });
}

/**
 * @param {Field} field
 * @param {any} value
 * @returns {HTMLElement}
 */
function createControl({ type, placeholder = "", suggestions }, value) {
  if (Array.isArray(type)) {
    return createElement("select", type.map((option) => new Option(option, option, option === value, option === value)));
  }
  if (type === "list" || type === "pairs") {
    return Object.assign(document.createElement("textarea"), { placeholder, value: type === "list" ? (value ?? []).join(" ") : formatPairs(value, "\n") });
  }
  if (type === "document") {
    return Object.assign(document.createElement("textarea"), { placeholder, rows: 8, spellcheck: false });
  }
  const input = Object.assign(document.createElement("input"), { placeholder, autocomplete: "off" });
  if (suggestions) {
    input.setAttribute("list", suggestions);
  }
  switch (type) {
    case "checkbox":
      return Object.assign(input, { type, checked: Boolean(value) });
    case "time":
      // With this step, the control has seconds only if its initial value has some.
      return Object.assign(input, { type: "datetime-local", step: "any", max: "9999-12-31T23:59", value: value ? formatLocalTime(value) : "" });
    default:
      return Object.assign(input, { type, step: "any", value: value ?? "" });
  }
}

/**
 * @param {HTMLFormElement} form
 * @param {Field[]} fields
 * @returns {Values} the text of each field, its file, or whether it is checked
 */
export function readTexts(form, fields) {
  return Object.fromEntries(fields.map(({ name, type }) => {
    const control = /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
    switch (type) {
      case "checkbox":
        return [name, control.checked];
      case "file":
        return [name, control.files?.[0]];
      case "document":
        return [name, control.value.trimEnd()];
      default:
        return [name, control.value.trim()];
    }
  }));
}

/**
 * @param {Field[]} fields
 * @param {Values} texts the result of readTexts
 * @returns {Values}
 * @throws {SyntaxError} if a text is not valid
 */
export function parseTexts(fields, texts) {
  return Object.fromEntries(fields.map((field) => {
    const value = parseText(field, texts[field.name]);
    // The browser's own check accepts a text of only separators.
    if (field.isRequired && (value === undefined || (Array.isArray(value) && value.length === 0))) {
      throw new SyntaxError(`${field.name} is empty, must have a value`);
    }
    return [field.name, value];
  }));
}

/**
 * @param {Field} field
 * @param {any} text
 * @returns {unknown}
 */
function parseText({ name, type }, text) {
  switch (type) {
    case "checkbox":
      return text;
    case "list":
      return text.split(/[\s,]+/).filter(Boolean);
    case "pairs":
      return parsePairs(name, text);
    case "number":
      return text ? Number(text) : undefined;
    case "time":
      return text ? parseLocalTime(name, text) : undefined;
    default:
      return text || undefined;
  }
}

/**
 * @param {string} name
 * @param {string} text one KEY=VALUE on each line
 * @returns {Record<string, string[]>}
 */
function parsePairs(name, text) {
  /** @type {Record<string, string[]>} */
  const pairs = Object.create(null);
  for (const line of text.split("\n").filter((line) => line.trim())) {
    const separator = line.indexOf("=");
    if (separator < 1) {
      throw new SyntaxError(`${name}: "${line}" must have the form NAME=VALUE`);
    }
    (pairs[line.slice(0, separator).trim()] ??= []).push(line.slice(separator + 1).trim());
  }
  return pairs;
}

/**
 * @param {string} name
 * @param {string} text the value of a datetime-local input
 * @returns {string} the time in RFC 3339 format
 */
function parseLocalTime(name, text) {
  const time = Date.parse(text);
  const matches = [-60, -30, 0, 30, 60].filter((minutes) => formatLocalTime(time + minutes * 60_000).startsWith(text));
  if (matches.join() !== "0") {
    throw new SyntaxError(`${name}: a change of the clocks in ${timeZone} skips or repeats ${text}`);
  }
  return new Date(time).toISOString();
}
