// Draws the network with Cytoscape.

import { getElement } from "./dom.js";
import { layOutNodes } from "./layout.js";
import { buildOverlay } from "./map-overlay.js";
import { mapStyle } from "./map-style.js";
import { computeLinkLoad, listImpairments } from "./network.js";
import { selectTarget } from "./selection.js";

const mapPadding = 32;
/** An access link above this load is drawn even while access links are hidden. */
const nearlyFullLoad = 0.9;
/** Loads are rounded to this many steps, so that small changes of a measurement cause no redraw. */
const loadStepCount = 50;

/** @type {Record<string, (arc: Arc) => number>} */
const loadMetrics = {
  reserved: (arc) => arc.primary_bps + arc.spare_bps,
  primary: (arc) => arc.primary_bps,
  spare: (arc) => arc.spare_bps,
  measured: (arc) => arc.measured_bps,
};

export class NetworkMap {
  #graph = cytoscape({ container: getElement("map"), style: mapStyle, autounselectify: true, textureOnViewport: true, minZoom: 0.1, maxZoom: 2 });
  #topologyKey = "";
  /** False after the user has panned or zoomed. */
  #isFitted = true;

  constructor() {
    this.#graph.on("tap", ({ target }) => {
      selectTarget(target === this.#graph ? null : { kind: target.isNode() ? "node" : "link", id: target.id() });
    });
    this.#graph.on("mouseover mouseout", ".gateway", (event) => event.target.data("hovered", event.type === "mouseover"));
    this.#graph.on("dragpan scrollzoom pinchzoom", () => (this.#isFitted = false));
    this.#graph.on("resize", () => this.#isFitted && this.#fitViewport());
    getElement("fit-map").addEventListener("click", () => this.#fitViewport());
  }

  #fitViewport() {
    this.#isFitted = true;
    this.#graph.fit(this.#graph.nodes(), mapPadding);
  }

  /**
   * @param {Network} network
   * @param {Details | null} details
   */
  renderNetwork(network, details) {
    if (network.topologyKey !== this.#topologyKey) {
      this.#replaceElements(network);
      this.#topologyKey = network.topologyKey;
    }
    const overlay = buildOverlay(network, details);
    const selectedId = details?.kind === "node" || details?.kind === "link" ? details.id : "";
    getElement("legend").classList.toggle("stream", Boolean(details?.assessment));
    getElement("simulation-banner").textContent = details?.whatIf ? `Simulation: the load if ${details.id} failed. Violet marks what is assumed to fail.` : "";
    this.#graph.batch(() => {
      for (const node of network.nodes) {
        this.#updateElement(node, { selected: node.id === selectedId, ...overlay?.classifyNode(node) });
      }
      this.#renderLinks(network.links, overlay, selectedId);
    });
  }

  /** @param {Network} network */
  #replaceElements(network) {
    /** @type {(link: Link) => string} */
    const getLinkKind = ({ a, b }) => ["pair", "access", "backbone"][[a, b].filter((id) => network.nodesById.get(id)?.role === "relay").length];
    const maxCapacity = Math.max(...network.links.filter((link) => getLinkKind(link) === "backbone").map((link) => link.capacity_mbps));
    this.#graph.resize();
    this.#graph.batch(() => {
      this.#graph.elements().remove();
      this.#graph.add(network.nodes.map(({ id, role }) => ({ data: { id, kind: role }, classes: role })));
      this.#graph.add(network.links.map((link) => {
        const kind = getLinkKind(link);
        const width = kind === "backbone" ? 1.5 + 4.5 * Math.sqrt(link.capacity_mbps / maxCapacity) : 1;
        return { data: { id: link.id, source: link.a, target: link.b, delayMs: link.delay_ms, load: 0, bend: 0, kind, width }, classes: kind };
      }));
      layOutNodes(this.#graph, network);
    });
    this.#fitViewport();
  }

  /**
   * @param {Link[]} links
   * @param {import("./map-overlay.js").Overlay | null} overlay
   * @param {string} selectedId
   */
  #renderLinks(links, overlay, selectedId) {
    const getRate = loadMetrics[getElement("load-metric", HTMLSelectElement).value];
    const showsAccess = getElement("show-access", HTMLInputElement).checked;
    for (const link of links) {
      const edge = this.#graph.getElementById(link.id);
      const load = Math.round(loadStepCount * (overlay?.loads?.get(link.id) ?? computeLinkLoad(link, getRate))) / loadStepCount;
      const overlayFlags = overlay?.classifyLink(link);
      const needsAttention = link.state === "down" || link.drained || load > nearlyFullLoad || listImpairments(link).length > 0;
      const isRelevant = overlayFlags ? !overlayFlags.dimmed : needsAttention || [link.id, link.a, link.b].includes(selectedId);
      const hidden = edge.data("kind") === "access" && !isRelevant && !showsAccess;
      this.#updateElement(link, hidden ? { hidden } : { selected: link.id === selectedId, ...overlayFlags });
      if (!hidden && edge.data("load") !== load) {
        edge.data("load", load);
      }
    }
  }

  /**
   * Sets the classes only if they differ, because Cytoscape then computes the element's style again.
   * @param {NetworkNode | Link} element
   * @param {Record<string, boolean>} flags
   */
  #updateElement(element, flags) {
    const drawn = this.#graph.getElementById(element.id);
    const allFlags = Object.entries({ drained: element.drained, impaired: listImpairments(element).length > 0, ...flags });
    const classes = [drawn.data("kind"), element.state, ...allFlags.filter(([, isSet]) => isSet).map(([name]) => name)].join(" ");
    if (drawn.scratch("classes") !== classes) {
      drawn.classes(classes);
      drawn.scratch("classes", classes);
    }
  }
}
