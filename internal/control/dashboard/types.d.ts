declare const morphdom: typeof import("morphdom").default;

// The parts of the API's documents that the dashboard reads. Package api defines them.

type Health = "up" | "down" | "unknown";
type HealthCounts = Record<Health, number>;

interface ClusterStatus {
  leader: string;
  replica: string;
  epoch: number;
  topology_version: number;
  stream_count: number;
  exposed_stream_count: number;
  relays: HealthCounts;
  gateways: HealthCounts;
  links: HealthCounts;
  managers: { id: string; address: string }[];
  manager_states: { id: string; state: string }[];
  warnings?: string[];
}

interface NetworkNode {
  id: string;
  role: "relay" | "gateway";
  site?: string;
  state: Health;
  drained: boolean;
  revoked: boolean;
  unreachable?: boolean;
  latitude?: number;
  longitude?: number;
  risk_groups?: string[];
  labels?: Record<string, string>;
  version?: string;
  stream_count: number;
  shed_streams?: string[];
  reserved_bps: number;
  measured_bps: number;
  throughput_mbps?: number;
  peak_bps?: number;
  last_report_at?: string;
}

interface Arc {
  capacity_bps: number;
  usable_bps: number;
  derated_bps?: number;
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
  measured_delay_ms?: number;
  backup_only?: boolean;
  risk_groups?: string[];
  state: Health;
  down_reason?: string;
  down_detail?: string;
  degrade_reason?: string;
  warnings?: string[];
  drained: boolean;
  a_to_b: Arc;
  b_to_a: Arc;
}

interface Plan {
  primary: Record<string, string>;
  backup: Record<string, string>;
  detour_hops: Record<string, number>;
  primary_links: Record<string, string>;
  backup_links: Record<string, string>;
}

interface TransportStream {
  programmes?: { number: number; pmt_pid: number; pcr_pid?: number; pids?: number[]; rate_bps: number }[];
  pids?: { pid: number; content: string; stream_type?: number; scrambled?: boolean; rate_bps: number }[];
  omitted_count?: number;
}

interface SRTConnection {
  peer: string;
  round_trip_ms: number;
  retransmission_count: number;
  drop_count: number;
}

interface InputStatus {
  transport_stream?: TransportStream;
  srt_connection?: SRTConnection;
  skew_ms?: number;
  standby?: boolean;
  sender?: string;
  offered_bps: number;
  policer_drop_count: number;
}

interface ReceiverStatus {
  rate_bps: number;
  path: string;
  repair_count: number;
  discontinuity_count: number;
  max_gap_ms: number;
  outputs?: { url: string; standby?: boolean; taken_by?: string; drop_count: number; srt_connections?: SRTConnection[] }[];
}

interface Stream {
  id: string;
  etag: string;
  source: string;
  receivers: string[];
  suspended_receivers?: string[];
  suspended_selectors?: string[];
  taken_sites?: string[];
  gateways?: Record<string, string[]>;
  rate_mbps: number;
  mode: string;
  protection: string;
  input?: string;
  backup_source?: string;
  backup_input?: string;
  source_mode?: string;
  max_skew_ms?: number;
  outputs?: Record<string, string | string[]>;
  labels?: Record<string, string>;
  latency_ms?: number;
  max_latency_ms?: number;
  start_at?: string;
  end_at?: string;
  priority?: number;
  preemptible?: boolean;
  preempted_streams?: string[];
  taken_from?: string[];
  selection?: string;
  state: string;
  exposed_failures: string[];
  reserved_bps: number;
  plan?: Plan;
  warnings?: string[];
  input_status?: InputStatus;
  backup_input_status?: InputStatus;
  receiver_status?: Record<string, ReceiverStatus>;
}

interface StreamDeletion {
  streams: Stream[];
  selection: string;
}

interface Take {
  site: string;
  from: string;
  start_at: string;
  end_at?: string;
  start_pause_ms: number;
  return_pause_ms: number;
}

interface TakeResult {
  takes: Take[];
  skipped_sites?: string[];
}

interface Output {
  site: string;
  gateway?: string;
  url: string;
  stream: string;
  carries?: string;
  suspended?: boolean;
  next?: { at: string; stream?: string }[];
}

interface OutputList {
  outputs: Output[];
}

interface Lineup {
  streams: { id: string }[];
}

interface LineupDiff {
  changes: { id: string; action: "create" | "update" | "delete"; fields?: FieldChange[] }[];
  unchanged_count: number;
  selection: string;
}

interface FieldChange {
  name: string;
  before?: string;
  after?: string;
  added?: string[];
  removed?: string[];
}

interface Drain {
  target: string;
  drained: boolean;
  allow_exposed: boolean;
  start_at?: string;
  end_at?: string;
  safe_to_power_off: boolean;
  /** The page sets this when its copy is out of date. */
  isStale?: boolean;
  moving_streams: string[];
  exposed_streams: string[];
  blocked_streams: string[];
  warnings?: string[];
}

interface Derating {
  derated: boolean;
  fits: boolean;
  moving_streams: string[];
  moved_streams: string[];
  blocked_streams: string[];
}

interface LinkTest extends Record<"a_to_b" | "b_to_a", { from: string; to: string; capacity_bps: number; loss_percent: number; mtu: number }> {
  delay_ms: number;
  warnings: string[] | null;
}

interface WhatIf {
  failure: string;
  detoured_streams: string[];
  interrupted_streams: string[];
  restored: { stream: string; receivers: string[] }[];
  dark: { stream: string; receivers: string[] }[];
  preempted_streams: string[];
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

interface Alarm {
  kind: string;
  severity: Severity;
  stream?: string;
  target?: string;
  message: string;
  since?: string;
}

/** An incident of a stream, or an outage of a link. */
interface Incident {
  start_at: string;
  duration_ms: number;
  cause: string;
  ongoing?: boolean;
  site?: string;
  target?: string;
  lost_count?: number;
  detail?: string;
  reason?: string;
}

interface StreamHistory extends TimeRange {
  id: string;
  incidents: Incident[];
  omitted_incident_count?: number;
  receivers: Record<string, { on_air_s: number; errored_s: number; unknown_s: number; availability: number }>;
}

interface LinkHistory extends TimeRange {
  id: string;
  outages: Incident[];
  monitored_s: number;
  unknown_s: number;
  down_s: number;
  degraded_s: number;
  maintenance_s: number;
  availability: number;
}

interface Problem {
  type: string;
  status: number;
  detail: string;
  refusal?: { reason: string };
}

// The documents below /dashboard/v1/. The packages view and httpapi define them.

type Severity = "critical" | "warning" | "unknown" | "healthy" | "neutral";

interface Condition {
  kind: string;
  severity: Severity;
  reason?: string;
  sites?: string[];
  site_count?: number;
}

interface StreamRow {
  id: string;
  source: string;
  rate_mbps: number;
  labels?: Record<string, string>;
  receiver_count: number;
  on_air_count: number;
  unknown_count: number;
  conditions: Condition[];
}

interface StreamAssessment {
  stream: Stream;
  row: StreamRow;
  inputs: Condition[];
  receivers: Record<string, Condition>;
}

interface TokenScope {
  sites?: string[];
  streams?: string[];
  max_mbps?: number;
  max_priority?: number;
}

interface Overview {
  time: string;
  token: { name: string; role: string; scope?: TokenScope };
  status: ClusterStatus;
  drains: Drain[];
  alarms: { rows: Alarm[]; count: number; critical_count: number };
  streams: {
    rows: StreamRow[];
    match_count: number;
    kind_counts: Partial<Record<string, number>>;
    severity_counts: Partial<Record<Severity, number>>;
  };
}

interface Schedule extends TimeRange {
  link?: string;
  steps: { start_at: string; reserved_bps: number; reservable_bps: number; fullest_link?: string; fullest_load: number }[];
  peak_at: string;
  bookings: { id: string; state: string; rate_mbps: number; start_at?: string; end_at?: string }[];
  booking_count: number;
}

// The dashboard's own types.

type Content = Node | string;

interface TimeRange {
  from: string;
  to: string;
}

interface Network {
  nodes: NetworkNode[];
  links: Link[];
  nodesById: Map<string, NetworkNode>;
  linksById: Map<string, Link>;
  /** It changes whenever the map needs a new layout. */
  topologyKey: string;
  /** The members of each risk group. */
  riskGroups: Map<string, (NetworkNode | Link)[]>;
}

/** What the user has selected. A failure is the subject of a what-if, and a group is a risk group. */
interface Target {
  kind: "stream" | "node" | "link" | "group" | "failure";
  id: string;
}

/** A target with the document that was fetched for it. That is absent if the target does not exist. */
interface Details extends Target {
  assessment?: StreamAssessment;
  whatIf?: WhatIf;
  derating?: Derating;
}

interface Point {
  x: number;
  y: number;
}
