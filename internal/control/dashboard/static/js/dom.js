// Builds elements. Strings always become text nodes, so users' text is never parsed as HTML.

import { selectTarget } from "./selection.js";

/** @typedef {Node | string} Content */

const statesBySeverity = {
  healthy: ["up", "on-air", "active", "primary", "both", "node-up", "link-up", "reversion"],
  warning: ["installing", "backup", "drained", "exposed", "warning", "failover", "stream-refused"],
  failed: ["down", "lost", "failed", "none", "revoked", "node-down", "link-down", "link-degraded", "change-abandoned"],
};

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [elementClass]
 * @returns {T}
 */
export function getElement(id, elementClass) {
  const element = document.getElementById(id);
  if (!(element instanceof (elementClass ?? HTMLElement))) {
    throw new TypeError(`element #${id} is missing or has another type`);
  }
  return /** @type {T} */ (element);
}

/**
 * @param {string} tagName
 * @param {Content[]} children
 * @param {string} [className]
 * @returns {HTMLElement}
 */
export function createElement(tagName, children, className = "") {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} state selects the colour
 * @param {string} [text]
 * @returns {HTMLElement}
 */
export function createBadge(state, text = state) {
  const severity = Object.entries(statesBySeverity).find(([, states]) => states.includes(state));
  return createElement("span", [text], `badge ${severity?.[0] ?? ""}`);
}

/**
 * @param {Target["kind"]} kind
 * @param {string} id
 * @param {string} [text]
 * @returns {HTMLElement} a button that selects the target
 */
export function createReference(kind, id, text = id) {
  const button = createElement("button", [text], "reference");
  button.dataset.target = `${kind}=${id}`;
  button.addEventListener("click", () => selectTarget({ kind, id }));
  return button;
}

/**
 * @param {Content[]} cells
 * @param {string} [cellTagName]
 * @returns {HTMLElement}
 */
export function createRow(cells, cellTagName = "td") {
  return createElement("tr", cells.map((cell) => createElement(cellTagName, [cell])));
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @returns {HTMLElement}
 */
export function createTable(headings, rows) {
  return createElement("table", [createRow(headings, "th"), ...rows.map((cells) => createRow(cells))]);
}

/**
 * @param {Record<string, Content | Content[]>} properties
 * @returns {HTMLElement}
 */
export function createPropertyList(properties) {
  const entries = Object.entries(properties);
  return createElement("dl", entries.flatMap(([name, value]) => [createElement("dt", [name]), createElement("dd", [value].flat())]));
}

/**
 * Replaces only the children that differ, which preserves focus and text selection in the others.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function updateChildren(parent, children) {
  const previous = [...parent.children];
  children.forEach((child, index) => {
    if (index >= previous.length) {
      parent.append(child);
    } else if (!previous[index].isEqualNode(child)) {
      previous[index].replaceWith(child);
    }
  });
  previous.slice(children.length).forEach((child) => child.remove());
}
