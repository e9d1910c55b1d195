// Calls the manager's HTTP API with the token of this browser tab.

import { getToken } from "./token.js";

export const readTimeoutMs = 10_000;
/** It exceeds the duration of the slowest change, which is a link test. */
const changeTimeoutMs = 90_000;
/** How long a change may take to reach the leader, which rejects it afterwards. */
const attemptLifetimeMs = 5_000;

/** @typedef {Record<string, string | number | boolean | undefined>} Query Empty and undefined values are omitted. */

/** False while the managers have no quorum. The replica then answers reads from its own state. */
export let hasQuorum = true;
/** The manager's clock minus that of this machine. */
let clockOffsetMs = 0;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
 * @returns {boolean}
 */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.problem.status === status;
}

/**
 * @param {unknown} error
 * @returns {boolean} whether error shows that the request had no effect
 */
export function isRejection(error) {
  return error instanceof ApiError && !error.problem.type.endsWith(":outcome-unknown");
}

/** @returns {number} the manager's time in milliseconds since the Unix epoch */
export function getManagerTime() {
  return Date.now() + clockOffsetMs;
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export function readDocument(path, query, signal) {
  return sendRequest(path, { ...query, stale: !hasQuorum || undefined }, { signal });
}

/**
 * Reads the overview, and updates hasQuorum and the manager's time from it.
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<Overview>}
 */
export async function readOverview(query, signal) {
  /** @type {(stale: boolean) => Promise<Overview>} */
  const requestOverview = (stale) => sendRequest("/dashboard/v1/overview", { ...query, stale }, { signal });
  // A read that needs the leader waits 2 s for one, so it is not tried while the replica knows of none.
  const saved = hasQuorum ? null : await requestOverview(true);
  const current = saved?.status.leader === "" ? null : await requestOverview(false).catch((error) => ignoreStatus(error, 503));
  const overview = current ?? (await requestOverview(true));
  hasQuorum = Boolean(current);
  clockOffsetMs = Date.parse(overview.time) - Date.now();
  return overview;
}

/** @returns {Promise<unknown>} a promise that is rejected unless the replica accepts the token */
export function checkToken() {
  return sendRequest("/v1/status", { stale: true }, { signal: AbortSignal.timeout(readTimeoutMs) });
}

/**
 * Throws error again unless it is a response with the given status.
 * @param {unknown} error
 * @param {number} status
 * @returns {undefined}
 */
export function ignoreStatus(error, status) {
  if (!hasStatus(error, status)) {
    throw error;
  }
}

/**
 * @typedef {object} Change
 * @property {string} method
 * @property {string} path
 * @property {Query} [query]
 * @property {object} [body] is sent as JSON, unless it is a Blob
 * @property {string} [etag] makes the change fail if the stream has another one
 */

/**
 * @template T
 * @param {Change} change
 * @param {boolean} isDryRun
 * @returns {Promise<T>}
 */
export async function sendChange({ method, path, query = {}, body, etag }, isDryRun) {
  /** @type {Record<string, string>} */
  const headers = etag ? { "If-Match": etag } : {};
  const options = { method, body: body instanceof Blob ? body : JSON.stringify(body), headers, signal: AbortSignal.timeout(changeTimeoutMs) };
  if (method === "GET") {
    return readDocument(path, query, options.signal);
  }
  if (isDryRun) {
    return sendRequest(path, { ...query, dry_run: true }, options);
  }
  // A browser repeats a request by itself if its connection breaks.
  headers["Idempotency-Key"] = crypto.randomUUID();
  headers["Treecast-Deadline"] = await fetchDeadline(options.signal);
  const expiry = new Promise((resolve) => { setTimeout(resolve, attemptLifetimeMs); });
  try {
    return await sendRequest(path, query, options);
  } catch (error) {
    if (!isRejection(error)) {
      await expiry; // The attempt must not take effect after the operator's next change.
    }
    throw error;
  }
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<string>} a time of the leader's clock that is at most attemptLifetimeMs from now
 */
async function fetchDeadline(signal) {
  const response = await fetchResponse("/v1/events", { limit: 1 }, { signal });
  await response.arrayBuffer();
  const [clockId, elapsedMs] = (response.headers.get("Treecast-Leader-Time") ?? ":0").split(":");
  return `${clockId}:${Number(elapsedMs) + attemptLifetimeMs}`;
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @param {RequestInit} options
 * @returns {Promise<T>}
 */
async function sendRequest(path, query, options) {
  return (await fetchResponse(path, query, options)).json();
}

/**
 * @param {string} path
 * @param {Query} query
 * @param {RequestInit} options
 * @returns {Promise<Response>} a promise that is rejected with an ApiError for an error response
 */
async function fetchResponse(path, query, options) {
  const parameters = Object.entries(query).map(([name, value]) => [name, String(value ?? "")]).filter(([, value]) => value !== "");
  const headers = { ...options.headers, Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" };
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, { ...options, headers, cache: "no-store" });
  if (!response.ok) {
    throw new ApiError(await response.json());
  }
  return response;
}
