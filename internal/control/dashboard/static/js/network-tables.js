// Renders the managers, drains, risk groups, nodes and links as tables. They reach by keyboard all that the map reaches by mouse.

import { createBadge, createConditionList, createElement, createReference, createRow, createTable, getElement, listReferences, updateChildren } from "./dom.js";
import { compareIds, formatIds, formatPercent, formatRate, joinParts } from "./format.js";
import { assessDrain, assessManagers, computeLinkLoad, findTargetKind, listElementConditions } from "./network.js";

/** Bounds the time to render. The search covers everything. */
const maxRowCount = 100;

/**
 * @param {Overview} overview
 * @param {Network} network
 */
export function renderNetworkTables({ status, drains }, network) {
  const terms = getElement("network-search", HTMLInputElement).value.toLowerCase().split(/\s+/);
  const managerRows = assessManagers(status).map(({ id, kind, severity }) => createRow([id, createBadge(severity, kind), id === status.leader ? "leader" : ""]));
  const drainRows = drains.map((drain) => createRow([createElementReference(network, drain.target), createConditionList([assessDrain(drain)])]));
  const groups = [...network.riskGroups].filter(([name]) => matchesTerms(name, terms));
  const groupRows = groups.slice(0, maxRowCount).map(([name, members]) => createRow([createReference("group", name), formatIds(members.map(({ id }) => id))], name));
  updateChildren("network-tables", [
    createElement("div", (status.warnings ?? []).slice(0, maxRowCount).map((warning) => createElement("p", [createBadge("warning", "warning"), warning]))),
    createTable(["Manager", "State", "Role"], managerRows),
    createTable(["Drain", "Progress"], drainRows),
    createTable([formatHeading("Risk group", groups.length), "Members"], groupRows),
    createElementTable("Node", network.nodes, drains, terms),
    createElementTable("Link", network.links, drains, terms),
  ]);
}

/**
 * @param {Network | null} network
 * @param {string} id
 * @returns {Content} a link if id names a node, a link or a risk group, and otherwise text
 */
export function createElementReference(network, id) {
  const kind = findTargetKind(network, id);
  return kind ? createReference(kind, id) : id;
}

/**
 * @param {string} heading
 * @param {(NetworkNode | Link)[]} elements
 * @param {Drain[]} drains
 * @param {string[]} [terms] the words of a search
 * @returns {HTMLElement} a table that starts with the elements that need attention
 */
export function createElementTable(heading, elements, drains, terms = []) {
  const matches = elements
    .map((element) => {
      const conditions = listElementConditions(element, drains);
      return { element, conditions, isNormal: conditions.every(({ severity }) => severity === "healthy") };
    })
    .filter(({ element, conditions }) => {
      const names = "role" in element ? [element.role, element.site] : [element.a, element.b];
      return matchesTerms([element.id, names, element.risk_groups, conditions.map(({ kind }) => kind)].join(), terms);
    })
    .sort((first, second) => Number(first.isNormal) - Number(second.isNormal) || compareIds(first.element.id, second.element.id));
  const rows = matches.slice(0, maxRowCount).map(({ element, conditions }) => createRow([
    createReference("role" in element ? "node" : "link", element.id),
    createConditionList(conditions),
    summarizeElement(element),
    createElement("div", listReferences("group", element.risk_groups)),
  ], element.id));
  return createTable([formatHeading(heading, matches.length), "State", "Use", "Risk groups"], rows);
}

/**
 * @param {NetworkNode | Link} element
 * @returns {string}
 */
function summarizeElement(element) {
  return "role" in element
    ? joinParts([element.site && element.site !== element.id ? `gateway of ${element.site}` : element.role, `streams: ${element.stream_count}`])
    : `${formatPercent(computeLinkLoad(element))} reserved, ${formatRate(element.capacity_mbps * 1e6)}, ${element.delay_ms} ms`;
}

/**
 * @param {string} heading
 * @param {number} matchCount
 * @returns {string}
 */
function formatHeading(heading, matchCount) {
  return matchCount > maxRowCount ? `${heading} (first ${maxRowCount} of ${matchCount})` : heading;
}

/**
 * @param {string} text
 * @param {string[]} terms
 * @returns {boolean}
 */
function matchesTerms(text, terms) {
  return terms.every((term) => text.toLowerCase().includes(term));
}
