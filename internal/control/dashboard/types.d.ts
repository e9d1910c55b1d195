// The parts of the API's documents that the dashboard reads. Package api defines them.

type Health = "up" | "down" | "unknown";
type HealthCounts = Record<Health, number>;

interface ClusterStatus {
  leader: string;
  topology_version: number;
  stream_count: number;
  exposed_stream_count: number;
  relays: HealthCounts;
  gateways: HealthCounts;
  links: HealthCounts;
}

interface NetworkNode {
  id: string;
  role: "relay" | "gateway";
  state: Health;
  drained: boolean;
  revoked: boolean;
  latitude?: number;
  longitude?: number;
  stream_count: number;
  reserved_bps: number;
  measured_bps: number;
}

interface Arc {
  capacity_bps: number;
  primary_bps: number;
  spare_bps: number;
  free_bps: number;
  measured_bps: number;
}

interface Link {
  id: string;
  a: string;
  b: string;
  capacity_mbps: number;
  delay_ms: number;
  state: Health;
  down_reason?: string;
  down_detail?: string;
  drained: boolean;
  a_to_b: Arc;
  b_to_a: Arc;
}

interface Plan {
  primary: Record<string, string>;
  backup: Record<string, string>;
  detour_hops: Record<string, number>;
}

interface ReceiverStatus {
  state: string;
  rate_bps: number;
  path: string;
  repair_count: number;
  max_gap_ms: number;
}

interface Stream {
  id: string;
  source: string;
  receivers: string[];
  rate_mbps: number;
  mode: string;
  protection: string;
  input?: string;
  labels?: Record<string, string>;
  latency_ms?: number;
  state: string;
  exposed_failures: string[];
  reserved_bps: number;
  plan?: Plan;
  warnings?: string[];
  input_status?: { state: string; offered_bps: number; policer_drop_count: number };
  receiver_status?: Record<string, ReceiverStatus>;
  on_air_receiver_count: number;
}

interface WhatIf {
  failure: string;
  detoured_streams: string[];
  interrupted_streams: string[];
  arcs: { link: string; from: string; to: string; capacity_bps: number; primary_bps: number; detour_bps: number }[];
}

interface ClusterEvent {
  sequence: number;
  time: string;
  kind: string;
  actor?: string;
  subject?: string;
  message: string;
}

// The dashboard's own types.

interface Cluster {
  status: ClusterStatus;
  nodes: NetworkNode[];
  links: Link[];
  streams: Stream[];
}

/** What the user has selected. A failure is the subject of a what-if. */
interface Target {
  kind: "stream" | "node" | "link" | "failure";
  id: string;
}

/** A target with the document that was fetched for it. */
interface Details extends Target {
  stream?: Stream;
  whatIf?: WhatIf;
}

interface Point {
  x: number;
  y: number;
}
