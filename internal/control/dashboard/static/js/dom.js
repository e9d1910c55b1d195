// Builds elements. Strings always become text nodes, so users' text is never parsed as HTML.
// Elements that updateChildren manages have no listeners: they are links, or have data attributes that dashboard.js acts on.

import { compareIds, formatIds, formatTime, joinParts, localizeTimes } from "./format.js";
import { formatFragment } from "./selection.js";

const maxReferenceCount = 200;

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
 * @param {Severity} severity
 * @param {string} text
 * @param {string} [tagName]
 * @returns {HTMLElement}
 */
export function createBadge(severity, text, tagName = "span") {
  return createElement(tagName, [text], `badge ${severity}`);
}

/**
 * @param {string} text
 * @returns {HTMLElement} a line of secondary text
 */
export function createNote(text) {
  return createElement("div", [text], "note");
}

/**
 * @param {string} [time]
 * @returns {HTMLElement}
 */
export function createTime(time) {
  return createElement("span", [time ? formatTime(time) : ""], "time");
}

/**
 * @param {Condition[]} conditions
 * @returns {HTMLElement} a badge for each kind, followed by the sites and the reasons
 */
export function createConditionList(conditions) {
  const badges = [...Map.groupBy(conditions, ({ kind }) => kind).values()].map(([{ severity, kind }]) => createBadge(severity, kind));
  const notes = conditions.map(({ sites, site_count, reason, kind }) => joinParts([sites && formatIds(sites, site_count), reason ?? (sites && kind)], ": "));
  return createElement("div", [...badges, ...notes.filter(Boolean).map(localizeTimes).map(createNote)]);
}

/**
 * @param {Target["kind"]} kind
 * @param {string} id
 * @param {string} [text]
 * @param {string} [view]
 * @returns {HTMLElement} a link that selects the target
 */
export function createReference(kind, id, text = id, view = undefined) {
  return Object.assign(createElement("a", [text], "reference"), { href: formatFragment({ kind, id }, view) });
}

/**
 * @param {Target["kind"]} kind
 * @param {string[]} [ids]
 * @returns {Content[]}
 */
export function listReferences(kind, ids = []) {
  const references = ids.toSorted(compareIds).slice(0, maxReferenceCount).map((id) => createReference(kind, id));
  return ids.length > references.length ? [...references, `and ${ids.length - references.length} more`] : references;
}

/**
 * @param {string} action a key of the table in actions.js
 * @param {string} text
 * @param {string} [argument]
 * @returns {HTMLElement} a button that is hidden from viewers
 */
export function createActionButton(action, text, argument = "") {
  const button = createElement("button", [text]);
  Object.assign(button.dataset, { action, argument });
  return button;
}

/**
 * @param {Content[]} cells
 * @param {string} [key] identifies the row across updates, so that the focus moves with it
 * @returns {HTMLElement}
 */
export function createRow(cells, key = "") {
  const row = createElement("tr", cells.map((cell) => createElement("td", [cell])));
  row.dataset.key = key;
  return row;
}

/**
 * @param {string[]} headings
 * @param {HTMLElement[]} rows
 * @returns {HTMLElement} a table that is hidden if it has no rows
 */
export function createTable(headings, rows) {
  const head = createElement("tr", headings.map((heading) => createElement("th", [heading])));
  return Object.assign(createElement("table", [head, ...rows]), { hidden: rows.length === 0 });
}

/**
 * @param {Record<string, Content | Content[] | undefined>} properties
 * @returns {HTMLElement} a list of the properties that are not empty
 */
export function createPropertyList(properties) {
  return createElement("dl", Object.entries(properties).flatMap(([name, value]) => {
    const content = [value || []].flat();
    return content.length > 0 ? [createElement("dt", [name]), createElement("dd", content)] : [];
  }));
}

/**
 * Changes only what differs, which preserves the focus, the text selection and the scroll position.
 * @param {string} parentId
 * @param {Content[]} children
 */
export function updateChildren(parentId, children) {
  const [parent, focused] = [getElement(parentId), document.activeElement];
  morphdom(parent, createElement(parent.tagName, children), {
    childrenOnly: true,
    getNodeKey: (node) => (node instanceof HTMLElement && node.dataset.key) || undefined,
    onBeforeElUpdated: (current, next) => !current.isEqualNode(next),
  });
  // An element loses the focus when its row moves.
  if (focused instanceof HTMLElement && focused !== document.activeElement) {
    focused.focus({ preventScroll: true });
  }
}
