// Reads one document repeatedly, and marks the part of the page that shows it when it is out of date.

import { ApiError, hasStatus, readTimeoutMs } from "./api.js";
import { getElement } from "./dom.js";
import { formatError } from "./format.js";
import { signOut } from "./token.js";

/** A document is out of date when the time since its arrival, or since its request, exceeds the interval by this much. */
const maxArrivalDelayMs = 1500;
const maxRequestDelayMs = 4000;

/** @template T */
export class Poller {
  /** @type {T | null} */
  value = null;
  /** The manager's reason for the latest failure, if it gave one. */
  problem = "";
  #options;
  /** When the request that returned value was sent. The document is at most that old. */
  #valueRequestedAt = Date.now();
  #valueReceivedAt = Date.now();
  #nextRequestAt = 0;
  #isStale = false;
  /** @type {AbortController | null} */
  #pending = null;

  /**
   * @param {object} options
   * @param {string} options.elementId the part of the page. Nothing is read while it is hidden, unless isShared is set.
   * @param {boolean} [options.isShared] whether other parts also use the document
   * @param {number} options.intervalMs
   * @param {(signal: AbortSignal) => Promise<T | null>} options.readValue
   * @param {() => void} options.renderValue
   */
  constructor(options) {
    this.#options = options;
  }

  /** @returns {boolean} whether the document was out of date at the latest tick, so that all parts of the page agree */
  isStale() {
    return this.#isStale;
  }

  /** @returns {string} a sentence with the age of the document */
  describeAge() {
    const age = `${Math.round((Date.now() - this.#valueRequestedAt) / 1000)} s`;
    return `${this.value ? `This data is ${age} old` : `No data for ${age}`}: ${this.problem || "the manager does not answer"}.`;
  }

  /** Starts a read if one is due. The mark depends on the clock alone, so a request that never ends cannot delay it. */
  handleTick() {
    const expiresAt = Math.min(this.#valueReceivedAt + maxArrivalDelayMs, this.#valueRequestedAt + maxRequestDelayMs);
    this.#isStale = Date.now() > expiresAt + this.#options.intervalMs;
    const element = getElement(this.#options.elementId);
    if (element.classList.toggle("stale", this.#isStale || (!this.value && this.problem !== ""))) {
      element.dataset.staleness = this.describeAge();
    }
    if (!this.#pending && performance.now() >= this.#nextRequestAt) {
      this.refreshValue();
    }
  }

  /** Makes the next read start as soon as none is in progress. */
  advanceNextRead() {
    this.#nextRequestAt = 0;
  }

  /** Discards the document, because the page now needs another. */
  resetValue() {
    this.#pending?.abort();
    this.#pending = this.value = null;
    this.problem = "";
    this.#valueRequestedAt = this.#valueReceivedAt = Date.now();
    this.advanceNextRead();
    this.#options.renderValue();
    this.handleTick();
  }

  /** Reads the document now, in place of any read in progress. */
  async refreshValue() {
    if (getElement(this.#options.elementId).hidden && !this.#options.isShared) {
      return;
    }
    this.#pending?.abort();
    const controller = (this.#pending = new AbortController());
    const requestedAt = Date.now();
    this.#nextRequestAt = performance.now() + this.#options.intervalMs;
    try {
      const value = await this.#options.readValue(AbortSignal.any([controller.signal, AbortSignal.timeout(readTimeoutMs)]));
      controller.signal.throwIfAborted();
      this.value = value;
      this.#options.renderValue();
      this.#valueRequestedAt = requestedAt;
      this.#valueReceivedAt = Date.now();
      this.problem = "";
    } catch (error) {
      if (hasStatus(error, 401)) {
        signOut(`You were signed out: ${formatError(error)}.`);
      } else if (!controller.signal.aborted) {
        this.problem = error instanceof ApiError ? formatError(error) : "";
        console.warn(error);
      }
    } finally {
      if (this.#pending === controller) {
        this.#pending = null;
      }
    }
  }
}
