// Adds the keyboard shortcuts, and moves the focus between a list and the details.

import { getElement } from "./dom.js";
import { getTarget, selectTarget, viewNames } from "./selection.js";

/**
 * The link from which the keyboard opened the details.
 * @type {HTMLElement | null}
 */
let detailsOpener = null;

export function attachKeyboard() {
  document.addEventListener("keydown", (event) => {
    const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
    if (!hasModifier && !document.querySelector("dialog[open]") && event.target instanceof HTMLElement && handleKey(event.key, event.target)) {
      event.preventDefault();
    }
  });
  getElement("close-details").addEventListener("click", closeDetails);
}

/**
 * @param {string} key
 * @param {HTMLElement} focused
 * @returns {boolean} whether the key's default action must be prevented
 */
function handleKey(key, focused) {
  if (key === "ArrowDown" || key === "ArrowUp") {
    return moveRowFocus(focused, key === "ArrowDown" ? 1 : -1);
  }
  if (focused.matches("input, select, textarea")) {
    if (key === "Escape") {
      focused.blur();
    }
    return false;
  }
  const view = viewNames[Number(key) - 1];
  if (view) {
    selectTarget(getTarget(), view);
    /** @type {HTMLElement} */ (getElement("views").children[Number(key) - 1]).focus();
  } else if (key === "/") {
    getElement("search", HTMLInputElement).select();
    getElement("search").focus();
  } else if (key === "n") {
    /** @type {HTMLElement | null} */ (document.querySelector(".operator [data-action=create-stream]"))?.click();
  } else if (key === "Escape") {
    closeDetails();
  } else if (key === "Enter" && focused.matches(".reference")) {
    detailsOpener = getElement("details").contains(focused) ? detailsOpener : focused;
    focused.click();
    getElement("details").hidden = false;
    getElement("details").focus();
  } else {
    return false;
  }
  return true;
}

/**
 * Moves the focus to the first link of the adjacent row, or from a search field to the first row.
 * @param {HTMLElement} focused
 * @param {number} step
 * @returns {boolean} whether the focus has moved
 */
function moveRowFocus(focused, step) {
  if (!focused.matches("tr a, [type=search]")) {
    return false;
  }
  const rows = [...(focused.closest("section")?.querySelectorAll("tr:has(a)") ?? [])];
  const link = rows[rows.findIndex((row) => row.contains(focused)) + step]?.querySelector("a");
  link?.focus();
  return Boolean(link);
}

function closeDetails() {
  selectTarget(null);
  detailsOpener?.focus();
  detailsOpener = null;
}
