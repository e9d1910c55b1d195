// Connects the documents that the page polls, the user's input and the modules that render.

import { openActionForm } from "./actions.js";
import { hasQuorum, readDocument, readOverview } from "./api.js";
import { readDetails, renderDetails } from "./details.js";
import { changeEventType } from "./dialog.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { renderAlarms, renderEvents } from "./events.js";
import { attachKeyboard } from "./keyboard.js";
import { NetworkMap } from "./map.js";
import { renderNetworkTables } from "./network-tables.js";
import { readNetwork } from "./network.js";
import { Poller } from "./poller.js";
import { readSchedule, renderSchedule } from "./schedule.js";
import { applyScope } from "./scope.js";
import { formatFragment, getTarget, getView, listAvailableViews, selectTarget, viewNames } from "./selection.js";
import { pageSize, renderStreams } from "./streams.js";
import { renderConnectionError, renderSummary } from "./summary.js";
import { readOutputs, renderOutputs } from "./takes.js";
import { readHistory, renderTimeline } from "./timeline.js";
import { openManager, signOut } from "./token.js";

const tickIntervalMs = 100;
const maxEventCount = 200;

export class Dashboard {
  #map = new NetworkMap();
  #search = getElement("search", HTMLInputElement);
  #pageOffset = 0;
  /** The Network.topologyKey from which the datalists were filled. */
  #suggestionsKey = "";
  /** The health counts in the latest overview. When they change, the network is read at once. */
  #healthKey = "";
  #hadQuorum = true;

  /** @type {Poller<Overview>} */
  #overview = new Poller({
    elementId: "application", intervalMs: 1000, renderValue: () => this.#renderOverview(),
    readValue: (signal) => readOverview({ search: this.#search.value, offset: this.#pageOffset, limit: pageSize }, signal),
  });
  /** @type {Poller<Network>} */
  #network = new Poller({ elementId: "network-views", isShared: true, intervalMs: 2000, readValue: readNetwork, renderValue: () => this.#renderNetwork() });
  /** @type {Poller<Details>} */
  #details = new Poller({ elementId: "details", intervalMs: 1000, readValue: readDetails, renderValue: () => this.#renderSelection() });
  /** @type {Poller<{events: ClusterEvent[]}>} */
  #events = new Poller({
    elementId: "event-log", intervalMs: 1000,
    readValue: (signal) => readDocument("/v1/events", { limit: maxEventCount }, signal),
    renderValue: () => renderEvents(this.#events.value?.events ?? [], this.#network.value),
  });
  /** @type {Poller<Schedule>} */
  #schedule = new Poller({
    elementId: "schedule-view", intervalMs: 5000, readValue: readSchedule,
    renderValue: () => renderSchedule(this.#schedule.value, this.#overview.value?.drains ?? [], this.#network.value),
  });
  /** @type {Poller<StreamHistory | LinkHistory>} */
  #history = new Poller({
    elementId: "timeline-view", intervalMs: 2000, readValue: readHistory, renderValue: () => renderTimeline(this.#history.value, this.#network.value),
  });
  /** @type {Poller<OutputList>} */
  #outputs = new Poller({ elementId: "outputs-view", intervalMs: 2000, readValue: readOutputs, renderValue: () => renderOutputs(this.#outputs.value) });
  #pollers = [this.#overview, this.#network, this.#details, this.#events, this.#schedule, this.#history, this.#outputs];

  constructor() {
    /** @type {[ids: string[], eventType: string, handleEvent: (value: string) => void][]} */
    const listeners = [
      [["search"], "input", () => this.#applySearch()],
      [["previous-page"], "click", () => this.#showPage(this.#pageOffset - pageSize)],
      [["next-page"], "click", () => this.#showPage(this.#pageOffset + pageSize)],
      [["load-metric", "show-access", "network-search"], "input", () => this.#renderNetwork()],
      [["what-if"], "change", (id) => selectTarget({ kind: "failure", id })],
      [["schedule-hours", "schedule-from"], "change", () => this.#schedule.resetValue()],
      [["timeline-minutes", "timeline-to"], "change", () => this.#history.resetValue()],
      [["timeline-stream"], "change", (id) => selectTarget({ kind: "stream", id })],
      [["outputs-site"], "change", () => this.#outputs.resetValue()],
      [["sign-out"], "click", () => signOut("")],
    ];
    for (const [ids, eventType, handleEvent] of listeners) {
      for (const control of ids.map((id) => /** @type {HTMLInputElement} */ (getElement(id)))) {
        control.addEventListener(eventType, () => handleEvent(control.value.trim()));
      }
    }
    document.addEventListener("click", ({ target }) => target instanceof HTMLButtonElement && this.#handleButton(target.dataset));
    window.addEventListener("hashchange", () => this.#applyFragment());
    window.addEventListener(changeEventType, () => this.#pollers.forEach((poller) => poller.refreshValue()));
    attachKeyboard();
  }

  startPolling() {
    const handleTick = () => {
      if (!document.hidden) {
        this.#pollers.forEach((poller) => poller.handleTick());
        renderConnectionError(this.#overview);
        this.#markStaleDrains();
      }
    };
    this.#applyFragment();
    handleTick();
    setInterval(handleTick, tickIntervalMs);
    document.addEventListener("visibilitychange", handleTick);
  }

  /** A drain may have ended since the manager's last answer, so its target is no longer known to be safe to power off. */
  #markStaleDrains() {
    const overview = this.#overview.value;
    if (overview && this.#overview.isStale() && overview.drains.some(({ isStale }) => !isStale)) {
      overview.drains = overview.drains.map((drain) => ({ ...drain, isStale: true }));
      this.#renderOverview();
      this.#renderNetwork();
    }
  }

  /** @param {DOMStringMap} attributes */
  #handleButton(attributes) {
    if (attributes.action) {
      openActionForm(attributes, this.#details.value, this.#network.value, this.#overview.value?.drains ?? []);
    } else if (attributes.manager) {
      openManager(attributes.manager);
    } else if (attributes.search) {
      this.#search.value = attributes.search;
      this.#applySearch();
    }
  }

  #applySearch() {
    this.#showPage(0);
    this.#schedule.refreshValue();
  }

  /** @param {number} offset */
  #showPage(offset) {
    this.#pageOffset = Math.max(0, offset);
    this.#overview.refreshValue();
  }

  #applyFragment() {
    const [target, view] = [getTarget(), getView()];
    updateChildren("views", listAvailableViews().map((name) => Object.assign(createElement("a", [name[0].toUpperCase() + name.slice(1)]), {
      href: formatFragment(target, name), title: `Key ${viewNames.indexOf(name) + 1}`, ariaCurrent: name === view ? "page" : null,
    })));
    viewNames.forEach((name) => (getElement(`${name}-view`).hidden = name !== view));
    getElement("network-views").hidden = view !== "map" && view !== "network";
    getElement("details").hidden = target === null;
    getElement("what-if", HTMLInputElement).value = target?.kind === "failure" ? target.id : "";
    getElement("timeline-stream", HTMLInputElement).value = target?.kind === "stream" ? target.id : "";
    [this.#details, this.#schedule, this.#history, this.#outputs].forEach((poller) => poller.resetValue());
    this.#renderOverview();
    this.#renderNetworkTables();
  }

  #renderOverview() {
    const overview = this.#overview.value;
    if (!overview) {
      return;
    }
    if (applyScope(overview.token.scope)) {
      this.#applyFragment();
    }
    if (this.#healthKey === "") {
      this.#renderSelection(); // The map waits for the first overview, which has the token's scope.
    }
    renderSummary(overview, this.#network.value);
    renderAlarms(overview.alarms, this.#network.value);
    renderStreams(overview, this.#pageOffset);
    if (hasQuorum !== this.#hadQuorum) {
      // The other reads may still be waiting for a leader.
      this.#hadQuorum = hasQuorum;
      [this.#network, this.#details, this.#events].forEach((poller) => poller.refreshValue());
    }
    const healthKey = JSON.stringify([overview.status.relays, overview.status.gateways, overview.status.links]);
    if (healthKey !== this.#healthKey) {
      this.#healthKey = healthKey;
      this.#network.advanceNextRead();
    }
    if (overview.streams.rows.length === 0 && this.#pageOffset > 0) {
      this.#showPage(0);
    }
    if (this.#schedule.value) {
      renderSchedule(this.#schedule.value, overview.drains, this.#network.value);
    }
  }

  #renderNetwork() {
    const network = this.#network.value;
    if (network && network.topologyKey !== this.#suggestionsKey) {
      this.#suggestionsKey = network.topologyKey;
      fillSuggestions("source-ids", network.nodes.flatMap(({ id, site }) => (site ? [site, id] : [])));
      fillSuggestions("failure-ids", [...network.riskGroups.keys(), ...network.nodesById.keys(), ...network.linksById.keys()]);
    }
    this.#renderNetworkTables();
    this.#renderSelection();
  }

  #renderNetworkTables() {
    if (getView() === "network" && this.#overview.value && this.#network.value) {
      renderNetworkTables(this.#overview.value, this.#network.value);
    }
  }

  #renderSelection() {
    const [network, details] = [this.#network.value, this.#details.value];
    renderDetails(details, network, this.#overview.value?.drains);
    getElement("details-body").classList.toggle("stale", !details?.assessment && this.#network.isStale());
    // While a new selection loads, the map keeps the previous one, which saves one redraw.
    if (network && this.#overview.value && getView() === "map" && (details || !getTarget())) {
      this.#map.renderNetwork(network, details);
    }
  }
}

/**
 * @param {string} datalistId
 * @param {string[]} ids
 */
function fillSuggestions(datalistId, ids) {
  getElement(datalistId).replaceChildren(...[...new Set(ids)].map((id) => new Option(id)));
}
