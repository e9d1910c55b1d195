// Draws the network with Cytoscape.

import { getElement } from "./dom.js";
import { layOutNodes } from "./layout.js";
import { buildOverlay } from "./map-overlay.js";
import { mapStyle } from "./map-style.js";
import { selectTarget } from "./selection.js";

const mapPadding = 16;
/** An access link above this load is drawn even while access links are hidden. */
const nearlyFullLoad = 0.9;

/** @type {Record<string, (arc: Arc) => number>} */
const loadMetrics = {
  reserved: (arc) => arc.primary_bps + arc.spare_bps,
  primary: (arc) => arc.primary_bps,
  spare: (arc) => arc.spare_bps,
  measured: (arc) => arc.measured_bps,
};

export class NetworkMap {
  #graph = cytoscape({ container: getElement("map"), style: mapStyle, autounselectify: true, minZoom: 0.1, maxZoom: 2 });
  #topologyKey = "";

  constructor() {
    this.#graph.on("tap", ({ target }) => {
      selectTarget(target === this.#graph ? null : { kind: target.isNode() ? "node" : "link", id: target.id() });
    });
    this.#graph.on("mouseover mouseout", ".gateway", (event) => event.target.data("hovered", event.type === "mouseover"));
    getElement("fit-map").addEventListener("click", () => this.#graph.fit(undefined, mapPadding));
  }

  /**
   * @param {Cluster} cluster
   * @param {Details | null} details
   */
  render(cluster, details) {
    const topologyKey = [cluster.status.topology_version, ...[...cluster.nodes, ...cluster.links].map(({ id }) => id)].join();
    if (topologyKey !== this.#topologyKey) {
      this.#replaceElements(cluster);
      this.#topologyKey = topologyKey;
    }
    const overlay = buildOverlay(cluster, details);
    const selectedId = details?.kind === "stream" ? undefined : details?.id;
    getElement("legend").classList.toggle("stream", details?.kind === "stream");
    this.#graph.batch(() => {
      cluster.nodes.forEach((node) => this.#renderNode(node, overlay, selectedId));
      cluster.links.forEach((link) => this.#renderLink(link, overlay, selectedId));
    });
  }

  /** @param {Cluster} cluster */
  #replaceElements(cluster) {
    const relayIds = new Set(cluster.nodes.filter((node) => node.role === "relay").map((node) => node.id));
    const backbone = new Set(cluster.links.filter((link) => relayIds.has(link.a) && relayIds.has(link.b)));
    const maxCapacity = Math.max(...[...backbone].map((link) => link.capacity_mbps));
    this.#graph.elements().remove();
    this.#graph.add(cluster.nodes.map((node) => ({ data: { id: node.id }, classes: node.role })));
    this.#graph.add(cluster.links.map((link) => {
      const kind = backbone.has(link) ? "backbone" : "access";
      const width = backbone.has(link) ? 1.5 + 4.5 * Math.sqrt(link.capacity_mbps / maxCapacity) : 1;
      return { data: { id: link.id, source: link.a, target: link.b, delayMs: link.delay_ms, load: 0, bend: 0, kind, width }, classes: kind };
    }));
    layOutNodes(this.#graph, cluster);
    this.#graph.fit(undefined, mapPadding);
  }

  /**
   * @param {NetworkNode} node
   * @param {import("./map-overlay.js").Overlay | null} overlay
   * @param {string | undefined} selectedId
   */
  #renderNode(node, overlay, selectedId) {
    const flags = { drained: node.drained, selected: node.id === selectedId, ...overlay?.classifyNode(node) };
    this.#graph.getElementById(node.id).classes([node.role, node.state, ...listEnabledFlags(flags)]);
  }

  /**
   * @param {Link} link
   * @param {import("./map-overlay.js").Overlay | null} overlay
   * @param {string | undefined} selectedId
   */
  #renderLink(link, overlay, selectedId) {
    const edge = this.#graph.getElementById(link.id);
    const getRate = loadMetrics[getElement("load-metric", HTMLSelectElement).value];
    const load = overlay?.loads?.get(link.id) ?? Math.max(getRate(link.a_to_b), getRate(link.b_to_a)) / link.a_to_b.capacity_bps;
    const overlayFlags = overlay?.classifyLink(link);
    const isRelevant = overlayFlags
      ? !overlayFlags.dimmed
      : link.state === "down" || link.drained || load > nearlyFullLoad || [link.id, link.a, link.b].includes(selectedId ?? "");
    const hidden = edge.data("kind") === "access" && !isRelevant && !getElement("show-access", HTMLInputElement).checked;
    const flags = { hidden, drained: link.drained, selected: link.id === selectedId, ...overlayFlags };
    edge.classes([edge.data("kind"), link.state, ...listEnabledFlags(flags)]);
    if (edge.data("load") !== load) {
      edge.data("load", load);
    }
  }
}

/**
 * @param {Record<string, boolean>} flags
 * @returns {string[]}
 */
function listEnabledFlags(flags) {
  return Object.keys(flags).filter((name) => flags[name]);
}
