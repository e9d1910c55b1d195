// The view and the selection are stored in the URL's fragment, so they can be bookmarked.

import { isSelective } from "./scope.js";

/** @type {Target["kind"][]} */
const targetKinds = ["stream", "node", "link", "group", "failure"];
export const viewNames = ["map", "network", "schedule", "timeline", "outputs"];

/** @returns {Target | null} */
export function getTarget() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const kind = targetKinds.find((name) => parameters.get(name));
  return kind ? { kind, id: parameters.get(kind) ?? "" } : null;
}

/** @returns {string} one of viewNames */
export function getView() {
  const view = new URLSearchParams(location.hash.slice(1)).get("view");
  const available = listAvailableViews();
  return available.find((name) => name === view) ?? available[0];
}

/** @returns {string[]} those of viewNames that the token can read */
export function listAvailableViews() {
  return viewNames.filter((name) => name !== "map" || !isSelective);
}

/**
 * @param {Target | null} target
 * @param {string} [view]
 * @returns {string}
 */
export function formatFragment(target, view = getView()) {
  return `#${new URLSearchParams({ ...(target && { [target.kind]: target.id }), view })}`;
}

/**
 * @param {Target | null} target
 * @param {string} [view]
 */
export function selectTarget(target, view) {
  location.hash = formatFragment(target, view);
}
