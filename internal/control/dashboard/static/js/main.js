// Signs the user in, polls the API and renders the page.

import { callApi, fetchCluster, fetchDetails, hasStatus, hasToken, removeToken, saveToken } from "./api.js";
import { attachCreateForm } from "./create-form.js";
import { renderDetails } from "./details.js";
import { getElement } from "./dom.js";
import { refreshEvents } from "./events.js";
import { formatError } from "./format.js";
import { NetworkMap } from "./map.js";
import { getTarget, selectTarget } from "./selection.js";
import { renderStreams } from "./streams.js";
import { renderSummary } from "./summary.js";

const pollIntervalMs = 1000;

class Dashboard {
  #map = new NetworkMap();
  /** @type {Cluster | null} */
  #cluster = null;
  /** @type {Details | null} */
  #details = null;
  /** True while the managers have no quorum, so that the page shows one replica's state. */
  #stale = false;

  constructor() {
    for (const id of ["search", "load-metric", "show-access"]) {
      getElement(id).addEventListener("input", () => this.#render());
    }
    const whatIf = getElement("what-if", HTMLSelectElement);
    whatIf.addEventListener("change", () => selectTarget({ kind: "failure", id: whatIf.value }));
    getElement("close-details").addEventListener("click", () => selectTarget(null));
    getElement("sign-out").addEventListener("click", signOut);
    window.addEventListener("hashchange", () => this.#refreshDetails().catch(showConnectionError));
    attachCreateForm();
  }

  async poll() {
    if (!document.hidden) {
      await this.#refreshCluster().catch(showConnectionError);
    }
    setTimeout(() => this.poll(), pollIntervalMs);
  }

  async #refreshCluster() {
    let warning = "";
    this.#cluster = await fetchCluster(false).catch((error) => {
      if (!hasStatus(error, 503)) {
        throw error;
      }
      warning = `Showing this replica's saved state: ${formatError(error)}. Admitted streams do not need the managers.`;
      return fetchCluster(true);
    });
    this.#stale = warning !== "";
    getElement("connection-error").textContent = warning;
    await Promise.all([this.#refreshDetails(), refreshEvents(this.#stale)]);
  }

  async #refreshDetails() {
    const fragment = location.hash;
    const target = getTarget();
    const details = target && (await fetchDetails(target, this.#stale));
    if (fragment === location.hash) {
      this.#details = details;
      this.#render();
    }
  }

  #render() {
    if (this.#cluster) {
      renderSummary(this.#cluster, this.#details);
      renderStreams(this.#cluster.streams, this.#details);
      renderDetails(this.#cluster, this.#details);
      this.#map.render(this.#cluster, this.#details);
    }
  }
}

/** @param {unknown} error */
function showConnectionError(error) {
  if (hasStatus(error, 401)) {
    signOut();
  }
  getElement("connection-error").textContent = `This page is out of date: ${formatError(error)}`;
}

function signOut() {
  removeToken();
  location.reload();
}

function openDashboard() {
  getElement("sign-in").hidden = true;
  getElement("application").hidden = false;
  new Dashboard().poll();
}

function showSignInForm() {
  const form = getElement("sign-in", HTMLFormElement);
  form.hidden = false;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    form.inert = true;
    saveToken(String(new FormData(form).get("token")).trim());
    callApi("/v1/status?stale=true").then(openDashboard, (error) => {
      removeToken();
      form.inert = false;
      getElement("sign-in-error").textContent = formatError(error);
    });
  });
}

if (hasToken()) {
  openDashboard();
} else {
  showSignInForm();
}
