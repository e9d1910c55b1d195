// The selection is stored in the URL's fragment, so a view can be bookmarked.

/** @type {Target["kind"][]} */
const targetKinds = ["stream", "node", "link", "failure"];

/** @returns {Target | null} */
export function getTarget() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const kind = targetKinds.find((name) => parameters.get(name));
  return kind ? { kind, id: parameters.get(kind) ?? "" } : null;
}

/** @param {Target | null} target */
export function selectTarget(target) {
  location.hash = target ? new URLSearchParams({ [target.kind]: target.id }).toString() : "";
}
