// Positions the nodes: relays by their coordinates or by the delays between them, and each site next to its nearest relay.

import { formatLinkEnds } from "./network.js";

/** The minimum distance between two relays. It leaves room for a ring of sites around each. */
const relaySpacing = 74;
const siteRingRadius = 29;
const sitesPerRing = 12;
const separationPassCount = 60;
/** The distance that a link keeps from the centre of another relay, if it can. */
const linkClearance = 30;
/** The difference between the bends of parallel circuits. */
const parallelBend = 26;
const candidateBends = [0, 20, -20, 40, -40, 60, -60, 90, -90, 130, -130];

/**
 * @param {import("cytoscape").Core} graph
 * @param {Network} network
 */
export function layOutNodes(graph, network) {
  const relays = network.nodes.filter((node) => node.role === "relay");
  const hasCoordinates = relays.every((relay) => relay.latitude !== undefined && relay.longitude !== undefined);
  const points = hasCoordinates ? relays.map(projectCoordinates) : estimateCoordinates(graph, relays);
  scalePoints(points, graph.width() / Math.max(graph.height(), 1));
  separatePoints(points);
  const positions = new Map(relays.map((relay, index) => [relay.id, points[index]]));
  addGatewayPositions(graph, positions, network);
  graph.nodes().positions((node) => positions.get(node.id()) ?? { x: 0, y: 0 });
  for (const circuits of Map.groupBy(network.links, formatLinkEnds).values()) {
    const first = graph.getElementById(circuits[0].id);
    const bend = first.hasClass("backbone") ? chooseBend(first.source().position(), first.target().position(), points) : 0;
    circuits.forEach((link, index) => {
      const direction = link.a === circuits[0].a ? 1 : -1;
      graph.getElementById(link.id).data("bend", direction * (bend + parallelBend * (index - (circuits.length - 1) / 2)));
    });
  }
}

/**
 * A straight link that passes under a relay appears to end there, so it is bent around.
 * @param {Point} start
 * @param {Point} end
 * @param {Point[]} relays
 * @returns {number} the distance of a quadratic curve's control point from the straight line
 */
function chooseBend(start, end, relays) {
  const [dx, dy] = [end.x - start.x, end.y - start.y];
  const length = Math.hypot(dx, dy);
  const obstacles = relays
    .map(({ x, y }) => ({
      fraction: ((x - start.x) * dx + (y - start.y) * dy) / length ** 2,
      distance: ((y - start.y) * dx - (x - start.x) * dy) / length,
    }))
    .filter(({ fraction }) => fraction > 0.01 && fraction < 0.99);
  const costs = candidateBends.map((bend) => obstacles.reduce((cost, { fraction, distance }) => {
    const clearance = Math.abs(2 * fraction * (1 - fraction) * bend - distance);
    return cost + Math.max(0, linkClearance - clearance);
  }, Math.abs(bend) / 20));
  return candidateBends[costs.indexOf(Math.min(...costs))];
}

/**
 * @param {NetworkNode} node
 * @returns {Point}
 */
function projectCoordinates(node) {
  return { x: node.longitude ?? 0, y: -(node.latitude ?? 0) };
}

/**
 * Derives coordinates from the delays to four peripheral relays, which approximates the geography.
 * @param {import("cytoscape").Core} graph
 * @param {NetworkNode[]} relays
 * @returns {Point[]}
 */
function estimateCoordinates(graph, relays) {
  const backbone = graph.elements(".relay, .backbone");
  const nodes = relays.map((relay) => graph.getElementById(relay.id));
  /** @type {(scores: number[]) => number[]} */
  const computeDelaysFromHighest = (scores) => {
    const root = nodes[scores.indexOf(Math.max(...scores))];
    const paths = backbone.dijkstra({ root, weight: (edge) => edge.data("delayMs") + 1 });
    return nodes.map((node) => paths.distanceTo(node)).map((delay) => (Number.isFinite(delay) ? delay : 0));
  };
  const left = computeDelaysFromHighest(computeDelaysFromHighest([0]));
  const right = computeDelaysFromHighest(left);
  const top = computeDelaysFromHighest(left.map((delay, index) => Math.min(delay, right[index])));
  const bottom = computeDelaysFromHighest(top.map((delay, index) => delay - Math.abs(left[index] - right[index])));
  return nodes.map((_, index) => ({ x: left[index] - right[index], y: top[index] ** 2 - bottom[index] ** 2 }));
}

/**
 * Stretches the points over a rectangle whose area is proportional to their number.
 * @param {Point[]} points
 * @param {number} aspectRatio
 */
function scalePoints(points, aspectRatio) {
  const height = 1.7 * relaySpacing * Math.sqrt(points.length / aspectRatio);
  const size = { x: height * aspectRatio, y: height };
  for (const axis of /** @type {const} */ (["x", "y"])) {
    const values = points.map((point) => point[axis]);
    const minimum = Math.min(...values);
    const extent = Math.max(...values) - minimum || 1;
    points.forEach((point) => (point[axis] = ((point[axis] - minimum) / extent) * size[axis]));
  }
}

/**
 * Moves apart the points that are closer than relaySpacing.
 * @param {Point[]} points
 */
function separatePoints(points) {
  for (let pass = 0; pass < separationPassCount; pass++) {
    points.forEach((first, index) => {
      for (const second of points.slice(index + 1)) {
        const distance = Math.hypot(second.x - first.x, second.y - first.y);
        if (distance < relaySpacing) {
          const angle = distance === 0 ? index : Math.atan2(second.y - first.y, second.x - first.x);
          const shift = (relaySpacing - distance) / 2;
          Object.assign(first, offsetPoint(first, angle, -shift));
          Object.assign(second, offsetPoint(second, angle, shift));
        }
      }
    });
  }
}

/**
 * The two gateways of a pair get adjacent positions.
 * @param {import("cytoscape").Core} graph receives each gateway's horizontal offset, which selects the side of its label
 * @param {Map<string, Point>} positions holds the relays, and receives the gateways
 * @param {Network} network
 */
function addGatewayPositions(graph, positions, network) {
  const gatewaysBySite = Map.groupBy(network.nodes, (node) => node.site);
  /** @type {Map<string, number>} */
  const gatewayCounts = new Map();
  for (const link of network.links.toSorted((first, second) => first.delay_ms - second.delay_ms)) {
    const ends = [network.nodesById.get(link.a), network.nodesById.get(link.b)];
    const [relay, gateway] = ["relay", "gateway"].map((role) => ends.find((node) => node?.role === role));
    const centre = relay && positions.get(relay.id);
    if (!centre || !gateway || positions.has(gateway.id)) {
      continue;
    }
    for (const { id } of gatewaysBySite.get(gateway.site) ?? []) {
      const index = gatewayCounts.get(relay.id) ?? 0;
      const angle = (2 * Math.PI * (index - 4)) / sitesPerRing;
      positions.set(id, offsetPoint(centre, angle, siteRingRadius * (1 + 0.45 * Math.floor(index / sitesPerRing))));
      graph.getElementById(id).data("relayOffset", siteRingRadius * Math.cos(angle));
      gatewayCounts.set(relay.id, index + 1);
    }
  }
}

/**
 * @param {Point} point
 * @param {number} angle in radians
 * @param {number} distance
 * @returns {Point}
 */
function offsetPoint(point, angle, distance) {
  return { x: point.x + distance * Math.cos(angle), y: point.y + distance * Math.sin(angle) };
}
