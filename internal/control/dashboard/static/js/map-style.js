// The appearance of the map's nodes and links. Later rules override earlier ones.

const pageStyle = getComputedStyle(document.documentElement);
const [background, panel, text, muted, accent, backup, healthy, warning, failed, simulated] = [
  "background", "panel", "text", "muted", "accent", "backup", "healthy", "warning", "failed", "simulated",
].map((name) => pageStyle.getPropertyValue(`--${name}`));

/** @type {import("cytoscape").StylesheetJson} */
export const mapStyle = [
  { selector: "node", style: { color: text, "font-size": 15, "font-family": "system-ui, sans-serif" } },
  {
    selector: ".relay",
    style: {
      label: "data(id)", width: 38, height: 38, "text-valign": "center", "background-color": panel,
      "border-width": 2, "border-color": muted, "text-outline-color": panel, "text-outline-width": 2,
    },
  },
  { selector: ".gateway", style: { shape: "round-rectangle", width: 10, height: 10, "background-color": muted } },
  { selector: "edge", style: { width: "data(width)", "curve-style": "straight" } },
  { selector: "edge[bend != 0]", style: { "curve-style": "unbundled-bezier", "control-point-distances": "data(bend)" } },
  { selector: "edge[load <= 0.85]", style: { "line-color": "mapData(load, 0, 0.85, #2a3d55, #4a8fd6)" } },
  { selector: "edge[load > 0.85]", style: { "line-color": "mapData(load, 0.85, 1, #e6d75a, #ff8a2b)" } },
  { selector: ".hidden", style: { display: "none" } },
  { selector: "node.dimmed", style: { opacity: 0.35 } },
  { selector: "edge.dimmed", style: { "line-color": muted, opacity: 0.13, width: 1.5 } },
  { selector: "node.unknown", style: { "border-style": "dashed", "background-opacity": 0.4 } },
  { selector: "edge.unknown", style: { "line-color": muted, "line-style": "dashed", opacity: 0.5 } },
  { selector: "edge.pair", style: { width: 5 } },
  { selector: "node.backup-tree", style: { "border-color": backup } },
  { selector: "node.primary-tree", style: { "border-color": accent } },
  { selector: "edge.backup-tree", style: { "line-color": backup, "line-style": "dashed", width: 2 } },
  { selector: "edge.backup-tree.access", style: { width: 1, opacity: 0.55 } },
  { selector: "edge.primary-tree", style: { "line-color": accent, "line-style": "solid", width: 4, opacity: 1 } },
  { selector: "edge.primary-tree.access", style: { width: 1.5 } },
  { selector: "edge.backbone.toward-b", style: { "target-arrow-shape": "triangle", "target-arrow-color": accent } },
  { selector: "edge.backbone.toward-a", style: { "source-arrow-shape": "triangle", "source-arrow-color": accent } },
  { selector: "edge.detour", style: { "line-color": warning, "line-style": "solid", width: 4, opacity: 1 } },
  { selector: ".receiver-neutral, .receiver-unknown", style: { "background-color": text } },
  { selector: ".receiver-healthy", style: { "background-color": healthy } },
  { selector: ".receiver-warning", style: { "background-color": warning } },
  { selector: ".receiver-critical", style: { "background-color": failed } },
  { selector: ".source", style: { shape: "diamond", width: 24, height: 24, "background-color": accent } },
  {
    selector: ".gateway.labelled, .gateway.selected, .gateway[?hovered]",
    style: { label: "data(id)", "font-size": 13, "text-outline-color": background, "text-outline-width": 3, "z-index": 2 },
  },
  { selector: ".gateway[relayOffset < -1]", style: { "text-halign": "left", "text-valign": "center" } },
  { selector: ".gateway[relayOffset > 1]", style: { "text-halign": "right", "text-valign": "center" } },
  { selector: "node.drained", style: { "border-width": 3, "border-style": "dotted", "border-color": warning } },
  { selector: "edge.drained", style: { "line-style": "dotted" } },
  { selector: "node.impaired", style: { "border-width": 3, "border-color": warning } },
  { selector: "edge.impaired", style: { "line-color": warning, "line-style": "dashed", opacity: 1 } },
  { selector: "node.simulated", style: { "border-width": 5, "border-style": "double", "border-color": simulated, opacity: 1 } },
  { selector: "edge.simulated", style: { "line-color": simulated, "line-style": "dotted", width: 3, opacity: 1 } },
  { selector: "node.down", style: { "background-color": failed, "border-color": failed, opacity: 1 } },
  { selector: "edge.down", style: { "line-color": failed, "line-style": "dashed", "target-arrow-color": failed, "source-arrow-color": failed, opacity: 0.85 } },
  { selector: ".selected", style: { "underlay-color": text, "underlay-opacity": 0.2, "underlay-padding": 7, "underlay-shape": "ellipse" } },
];
