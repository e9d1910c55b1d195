// Finds whether another manager answers this browser. The page cannot read from another origin, but it can load an image there.

const probeIntervalMs = 1000;
const probeTimeoutMs = 3000;

/** @type {Map<string, {health: Health, isPending: boolean, endedAt: number}>} */
const probes = new Map();

/**
 * Starts a probe if one is due.
 * @param {string} address the host and port of a member of the cluster
 * @returns {Health} the result of the latest probe, unless that is out of date
 */
export function probeManager(address) {
  const probe = probes.get(address) ?? { health: "unknown", isPending: false, endedAt: -Infinity };
  const ageMs = performance.now() - probe.endedAt;
  if (!probe.isPending && ageMs >= probeIntervalMs) {
    probes.set(address, { ...probe, isPending: true });
    loadIcon(address).then((health) => probes.set(address, { health, isPending: false, endedAt: performance.now() }));
  }
  return ageMs < 2 * probeIntervalMs + probeTimeoutMs ? probe.health : "unknown";
}

/**
 * @param {string} address
 * @returns {Promise<Health>}
 */
function loadIcon(address) {
  return new Promise((resolve) => {
    const image = Object.assign(new Image(), { onload: () => resolve("up"), onerror: () => resolve("down"), src: `https://${address}/static/icon.svg?${Date.now()}` });
    // Removing the source cancels the request.
    setTimeout(() => {
      image.removeAttribute("src");
      resolve("down");
    }, probeTimeoutMs);
  });
}
