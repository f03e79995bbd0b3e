// The schemas of docs/reference/openapi.yaml, as far as the dashboard reads them.

export interface Page<Item> {
  items: Item[];
  next?: string;
  unavailable_cells?: string[];
  unheard_hosts?: string[];
}

/**
 * Every page of a list. `leftOut` names the cells that did not answer for some page, and `unheard`
 * the hosts whose guests and moves are not known.
 */
export type Listing<Item> = Item[] & { leftOut: string[]; unheard?: string[] };

export interface Status {
  controller: string;
  role: "viewer" | "operator" | "admin";
  time: number;
  controllers: string[];
  hosts: Counts<HostState>;
  vms: Counts<Vm["state"]>;
  migrations: Counts<Migration["state"]>;
  /** The worst first. */
  concerns: Concern[];
  cells: { id: string; available: boolean }[];
}

type Counts<State extends string> = { total: number } & Partial<Record<State, number>>;

export interface Concern {
  detail_at?: number;
  kind: string;
  severity: "notice" | "warning" | "critical";
  title: string;
  detail?: string;
  advice: string;
  began_at: number;
  count: number;
  subjects: string[];
  subjects_are: string;
  place?: string;
}

export type HostState =
  | "in_service"
  | "cordoned"
  | "draining"
  | "safe_to_reboot"
  | "patching"
  | "unreachable"
  | "dead"
  | "quarantined";

export interface Finding {
  reason: string;
  vm?: string;
  detail: string;
  advice: string;
  blocks: boolean;
}

export interface Host {
  readiness?: { findings?: Finding[]; vms: number };
  id: string;
  rack: string;
  cell: string;
  state: HostState;
  safe_to_reboot: boolean;
  patched?: boolean;
  patch_level?: string;
  address?: string;
  fallback_address?: string;
  over_fallback?: boolean;
  memory_mib: number;
  used_mib: number;
  vms: number;
  migrations_in: number;
  migrations_out: number;
  unknown_domains?: { name: string; memory_mib: number }[];
  pools?: { name: string; free_mib: number; trouble?: string }[];
  blocker?: string;
  reason?: string;
}

export interface Vm {
  moved_by?: string[];
  /** Its name, which another guest may have too. */
  id: string;
  uid: string;
  name_conflict: boolean;
  host?: string;
  state:
    | "creating"
    | "running"
    | "migrating"
    | "unknown"
    | "stopped"
    | "shut_down"
    | "unresponsive"
    | "presumed_lost"
    | "conflict"
    | "lost"
    | "deleting"
    | "failed";
  memory_mib: number;
  vcpus: number;
  disk_mib?: number;
  pool?: string;
  enrolled?: boolean;
  migration?: string;
  reason?: string;
}

export interface Migration {
  id: string;
  copy_began_at?: number;
  waiting_s?: number;
  copying_s?: number;
  bytes_per_s?: number;
  passes?: number;
  written_bytes_per_s?: number;
  writes_slowed_s?: number;
  job?: string;
  vm_uid?: string;
  vm: string;
  memory_mib: number;
  source: string;
  source_rack: string;
  destination: string;
  destination_rack: string;
  state:
    | "queued"
    | "preparing"
    | "handover"
    | "postcopy"
    | "paused"
    | "reconciling"
    | "completed"
    | "ran_twice"
    | "aborted"
    | "lost";
  presumed_lost?: boolean;
  reason?: string;
  started_at?: number;
  ended_at?: number;
  epoch: number;
  pauses: number;
  paused_for_s: number;
  network?: "main" | "fallback";
  small_segments?: boolean;
  forwarder?: string;
  stuck_for_s?: number;
  likely_cause?: string;
  cause?: string;
  figures_age_s?: number;
  blocked_vcpus?: number;
  why_not_hybrid?: string;
  whole?: boolean;
  stall_s: number;
  stall_at_most_s?: number;
  stale_frames: number;
  bytes_total: number;
  bytes_done?: number;
  pages_missing?: number;
  page_map?: number[];
  missing_ranges?: number[];
  timeline?: FleetEvent[];
}

export interface JobRequest {
  kind: "migrate" | "evacuate" | "rolling";
  vm?: string;
  destination?: string;
  hosts?: string[];
  selector?: string;
  destination_selector?: string;
  urgent?: boolean;
  over_fallback?: boolean;
  mode?: "postcopy" | "hybrid";
  max_in_flight?: number;
  max_per_host?: number;
  max_hosts_down?: number;
  max_hosts_down_per_rack?: number;
  max_per_rack?: number;
  max_failed_hosts?: number;
  canary_hosts?: number;
  soak_s?: number;
  patch_deadline_s?: number;
  not_before?: number;
  not_after?: number;
  bandwidth_mbit?: number;
  patch_level?: string;
}

export interface JobTime {
  has_ended: boolean;
  cells_left_out?: string[];
  phases?: {
    kind: string;
    words: string;
    hosts: number;
    done: number;
    half_s?: number;
    nine_tenths_s?: number;
    last_s?: number;
  }[];
  tail_s?: number;
  tail_share?: number;
  moves?: {
    ended: number;
    aborted: number;
    for_each_guest: number;
    median_s?: number;
    slowest_s?: number;
    median_bytes_per_s?: number;
    slowest_bytes_per_s?: number;
  };
  doings?: { kind: string; words: string; seconds: number; share: number }[];
  slow_hosts?: {
    host: string;
    rack: string;
    way: "sends" | "receives";
    bytes_per_s: number;
    usual_bytes_per_s: number;
    lost_s: number;
    or_its_peer?: string;
  }[];
  last_hosts?: {
    host: string;
    began_s: number;
    empty_s?: number;
    bytes_moved: number;
    moves: number;
    aborted: number;
    bytes_per_s?: number;
    why?: string;
    why_s: number;
  }[];
  longest_moves?: {
    id: string;
    vm: string;
    source: string;
    destination: string;
    state: string;
    waiting_s: number;
    copying_s: number;
    bytes_per_s?: number;
    passes: number;
    written_bytes_per_s?: number;
    why?: string;
    why_s: number;
  }[];
}

export interface Waiting {
  host?: string;
  vm: string;
  reason: string;
  fits_nowhere?: boolean;
}

export interface Plan {
  fits: boolean;
  bytes_total: number;
  moves: { vm: string; source: string; destination: string; memory_mib: number }[];
  unplaced: Waiting[];
}

export interface Job {
  id: string;
  kind: JobRequest["kind"];
  state: "running" | "paused" | "halted" | "cancelling" | "cancelled" | "completed" | "failed";
  reason?: string;
  request: JobRequest;
  created_by?: string;
  created_at: number;
  ended_at?: number;
  vms: Record<"total" | "waiting" | "moving" | "paused" | "moved" | "lost" | "sick", number>;
  hosts: { total: number; done: number };
  bytes_total: number;
  bytes_done: number;
  bytes_lost?: number;
  bytes_per_s: number;
  time_left_s?: number;
  stall_s: number;
  stall_at_most_s?: number;
  waiting?: Waiting[];
  late: boolean;
  canary?: {
    state: "patching" | "loading" | "soaking" | "passed" | "waiting";
    hosts?: string[];
    ahead?: string[];
    soak_left_s: number;
  };
  failures?: { host: string; reason: string; skipped: boolean }[];
}

export interface Sample {
  time: number;
  bytes_done: number;
  stall_s: number;
  paused: number;
}

export interface FleetEvent {
  id: string;
  time: number;
  kind: "concern" | "leader" | "host" | "vm" | "migration" | "job" | "notice" | "audit";
  state?: string;
  message: string;
  host?: string;
  vm?: string;
  vm_uid?: string;
  job?: string;
  migration?: string;
  epoch?: number;
  stale_frames?: number;
  controller?: string;
}
