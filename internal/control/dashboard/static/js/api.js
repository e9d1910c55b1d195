// Calls the manager's HTTP API with the token of this browser tab.

const tokenKey = "treecast-token";
const requestTimeoutMs = 35_000;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {{status: number, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function removeToken() {
  sessionStorage.removeItem(tokenKey);
}

/**
 * @template T
 * @param {string} path
 * @param {string} [method]
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function callApi(path, method = "GET", body = undefined) {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const result = await response.json();
  if (!response.ok) {
    throw new ApiError(result);
  }
  return result;
}

/**
 * @param {boolean} stale whether the replica answers from its own state, without a quorum
 * @returns {Promise<Cluster>}
 */
export async function fetchCluster(stale) {
  const paths = ["status?", "nodes?", "links?", "streams?summary=true&"];
  const [status, ...lists] = await Promise.all(paths.map((path) => callApi(`/v1/${path}stale=${stale}`)));
  return Object.assign({ status }, ...lists);
}

/**
 * @param {Target} target
 * @param {boolean} stale
 * @returns {Promise<Details | null>} null when the target no longer exists
 */
export async function fetchDetails(target, stale) {
  const suffix = `${encodeURIComponent(target.id)}?stale=${stale}`;
  try {
    return {
      ...target,
      stream: target.kind === "stream" ? await callApi(`/v1/streams/${suffix}`) : undefined,
      whatIf: target.kind === "failure" ? await callApi(`/v1/what-if/${suffix}`) : undefined,
    };
  } catch (error) {
    if (hasStatus(error, 404)) {
      return null;
    }
    throw error;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
 * @returns {boolean}
 */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.status === status;
}
