"""The scenario format of docs/reference/scenario-format.md: every key, its default and its bounds."""

from dataclasses import dataclass

from tests.lab.plan import schema
from tests.lab.plan.schema import flag, key, list_of, number, one_of, record, refuse, text, whole
from tests.lab.plan.topology import FALLBACK, MAIN, MAX_HOSTS_PER_RACK, Topology

PHASES = ("prepare", "handover", "postcopy", "paused", "reconcile", "finish")
MIGRATION_TARGETS = ("source", "destination", "source_rack", "migration")
CONTROLLER_TARGETS = ("leader", "all_controllers")
MODES = ("postcopy", "hybrid", "warm")  # the last is the old name of the second

FLAWS = (
    "hangs_guests",
    "kills_guests",
    "panics",
    "never_returns",
    "breaks_nic",
    "slows_nic",
    "keeps_old_level",
    "fails",
    "reboots_twice",
)

LEAST_LINUX_MIB = 192

# For each fault: the keys that it needs, and those that it may have.
FAULT_KEYS = {
    "cut": ({"for_s"}, {"one_way"}),
    "black_hole": ({"for_s", "mtu"}, {"one_way"}),
    "reset": (set(), {"for_s"}),
    "flap": ({"for_s", "down_s", "up_s"}, {"one_way"}),
    "hang": ({"for_s"}, set()),
    "switch_reboot": ({"for_s"}, set()),
    "slow": ({"for_s"}, {"mbit", "loss_percent"}),
    "corrupt": ({"for_s"}, set()),
    "pause": ({"for_s"}, set()),
    "crash": ({"for_s"}, {"disk"}),
    "kill_guest": (set(), {"for_s"}),
    "hang_guest": ({"for_s"}, set()),
    "power_off": (set(), {"for_s", "disk"}),
}
# These may also have a `network`. The rest happen to a machine, whatever it is plugged into.
NETWORK_FAULTS = ("cut", "black_hole", "reset", "flap", "hang", "switch_reboot", "slow", "corrupt")
GUEST_FAULTS = ("kill_guest", "hang_guest")
TRIGGER_KEYS = (
    {"at_s"},
    {"progress_percent"},
    {"in_flight"},
    {"mean_gap_s", "until_s"},
    {"phase"},
    {"phase", "nth"},
)

percent = number(0, 100)
duration = number(0.001)


@dataclass(frozen=True, kw_only=True)
class CrossTraffic:
    from_: str = key(text)
    to: str = key(text)
    flows: int = key(whole(1, 256), 1)
    on_s: float | None = key(duration, None)
    off_s: float | None = key(number(), None)


def _hardware(value, where):
    return {k: list_of(text)(v, f"{where}.{k}") for k, v in schema.mapping(value, where).items()}


@dataclass(frozen=True, kw_only=True)
class Fleet:
    racks: int = key(whole(1, 4000))
    hosts_per_rack: int = key(whole(1, MAX_HOSTS_PER_RACK))
    host_memory_mib: int = key(whole(1))
    overcommit: bool = key(flag, False)  # for sparse guests that are larger than the machine
    host_link_mbit: float = key(number(), 0)
    rack_uplink_mbit: float = key(number(), 0)
    queue_ms: float = key(duration, 5)
    round_trip_us: float = key(number(0, 1e6), 0)
    jitter_us: float = key(number(0, 1e6), 0)
    priorities: bool = key(flag, False)
    cross_traffic: tuple = key(list_of(record(CrossTraffic)), ())
    fallback_mbit: float = key(number(), 0)
    fallback_uplink_mbit: float = key(number(), 0)
    # It takes a guest round a cut between its two hosts. It is off so that such cuts still pause
    # moves; turn it on to test Ferry's default (journal/forwarding.md).
    forwarding: bool = key(flag, False)
    pools: bool = key(flag, False)  # each host has one, called `local`
    controllers: int = key(whole(1, 9), 1)
    racks_per_cell: int | None = key(whole(1), None)
    power_probe: bool = key(flag, True)
    hardware: dict = key(_hardware, {})

    @property
    def delays(self):
        return bool(self.round_trip_us or self.jitter_us)


@dataclass(frozen=True, kw_only=True)
class Workload:
    pattern: str = key(one_of("uniform", "zipf", "hotset", "sequential", "idle"), "zipf")
    skew: float = key(number(), 0.99)
    hot_percent: float = key(percent, 10)
    hot_access_percent: float = key(percent, 90)
    run_pages: int = key(whole(1), 1)
    shift_every_s: float = key(number(), 0)
    write_percent: float = key(percent, 30)
    accesses_per_s: float = key(number(), 2000)
    zero_percent: float = key(percent, 0)
    zeroing_percent: float = key(percent, 0)
    repeated_percent: float = key(percent, 0)
    small_write_percent: float = key(percent, 0)
    write_bytes: int = key(whole(64, 4096), 4096)
    disk_writes_per_s: float = key(number(), 100)
    disk_flush_every: int = key(whole(1), 16)
    disk_data_percent: float = key(percent, 75)
    disk_discard_percent: float = key(percent, 5)


@dataclass(frozen=True, kw_only=True)
class Group:
    count: int = key(whole(), 1)
    kind: str = key(one_of("model", "linux"), "model")
    memory_mib: int = key(whole(1), 1024)
    vcpus: int = key(whole(1), 1)
    on: tuple = key(list_of(text), ("all",))
    spread: str = key(one_of("even", "skewed"), "even")
    priority: int = key(whole(-(2**31), 2**31 - 1), 0)
    anti_affinity: str | None = key(text, None)
    huge_pages: bool = key(flag, True)
    disk_mib: int = key(whole(), 0)
    never_move: bool = key(flag, False)
    accessed_bits: str = key(one_of("page", "huge", "none"), "page")
    workload: Workload = key(record(Workload), Workload())


@dataclass(frozen=True, kw_only=True)
class Job:
    kind: str = key(one_of("evacuate", "rolling"))
    hosts: tuple = key(list_of(text))
    patch_s: float = key(number(), 5)
    max_hosts_down: int | None = key(whole(1), None)
    max_in_flight: int | None = key(whole(1), None)
    max_per_host: int | None = key(whole(1), None)
    bandwidth_mbit: int | None = key(whole(1), None)
    fill: bool = key(flag, False)
    mode: str = key(one_of(*MODES), "postcopy")
    # It spares a hybrid guest the split. It is off so that faults still catch guests split; turn it
    # on to test or measure Ferry's default (journal/whole-handover.md).
    whole_handover: bool = key(flag, False)
    warmup_s: float = key(number(), 2)
    canary_hosts: int = key(whole(0), 0)
    soak_s: int = key(whole(0), 0)


@dataclass(frozen=True, kw_only=True)
class Firmware:
    flaw: str = key(one_of(*FLAWS))
    hardware: str | None = key(text, None)
    after_s: float = key(number(), 0)


@dataclass(frozen=True, kw_only=True)
class Trigger:
    at_s: float | None = key(number(), None)
    progress_percent: float | None = key(percent, None)
    in_flight: int | None = key(whole(1), None)
    mean_gap_s: float | None = key(duration, None)
    until_s: float | None = key(duration, None)
    phase: str | None = key(one_of(*PHASES, "residue"), None)
    nth: int | None = key(whole(1), None)


@dataclass(frozen=True, kw_only=True)
class Share:
    percent_of_migrations: float = key(percent)


def _target(value, where):
    return value if isinstance(value, str) else record(Share)(value, where)


@dataclass(frozen=True, kw_only=True)
class Fault:
    do: str = key(one_of(*FAULT_KEYS))
    when: Trigger = key(record(Trigger), None)
    target: str | Share = key(_target, None)
    for_s: float | None = key(number(), None)
    network: str | None = key(one_of(MAIN, FALLBACK, "both"), None)
    one_way: str | None = key(one_of("in", "out"), None)
    down_s: float | None = key(duration, None)
    up_s: float | None = key(duration, None)
    mbit: float | None = key(number(), None)
    mtu: int | None = key(whole(68, 1499), None)
    loss_percent: float | None = key(percent, None)
    disk: str | None = key(one_of("kept", "empty", "old"), None)


def _limits(value, where):
    return {k: number()(v, f"{where}.{k}") for k, v in schema.mapping(value, where).items()}


@dataclass(frozen=True, kw_only=True)
class Expect:
    lost: str = key(one_of("none", "only_if_powered_off"), "none")
    halted: bool = key(flag, False)
    at_most: dict = key(_limits, {})
    at_least: dict = key(_limits, {})


@dataclass(frozen=True, kw_only=True)
class Scenario:
    name: str = key(text, "unnamed")
    why: str = key(text, "")
    seed: int = key(whole(), 0)
    fleet: Fleet = key(record(Fleet))
    guests: tuple = key(list_of(record(Group)))
    job: Job = key(record(Job))
    firmware: Firmware | None = key(record(Firmware), None)
    faults: tuple = key(list_of(record(Fault)), ())
    expect: Expect = key(record(Expect), Expect())
    timeout_s: float = key(duration, 300)


def parse(document):
    """The Scenario in a JSON document. Raises LabError if anything in it is wrong."""
    scenario = record(Scenario)(document, "scenario")
    topology = Topology(scenario.fleet)
    if not topology.expand(scenario.job.hosts):
        refuse("scenario.job.hosts", "is empty")
    if scenario.firmware and scenario.firmware.hardware not in (None, *scenario.fleet.hardware):
        refuse("scenario.firmware.hardware", "is not in the fleet's 'hardware'")
    for index, entry in enumerate(scenario.fleet.cross_traffic):
        where = f"scenario.fleet.cross_traffic[{index}]"
        if len({entry.from_, entry.to} & topology.hosts.keys()) != 2:
            refuse(where, "'from' and 'to' must be two hosts")
        if entry.off_s and not entry.on_s:
            refuse(where, "'off_s' needs 'on_s'")
    for index, group in enumerate(scenario.guests):
        if group.kind == "linux" and (group.memory_mib < LEAST_LINUX_MIB or group.memory_mib % 2):
            refuse(
                f"scenario.guests[{index}]", f"Linux needs an even {LEAST_LINUX_MIB} MiB or more"
            )
    for index, fault in enumerate(scenario.faults):
        where = f"scenario.faults[{index}]"
        if fault.when is None or set(schema.given(fault.when)) not in TRIGGER_KEYS:
            refuse(where, "'when' must be exactly one trigger")
        check_fault(fault, topology, where)
    return scenario


def check_fault(fault, topology, where):
    """Refuses a fault whose keys or target don't go with what it does."""
    needed, optional = FAULT_KEYS[fault.do]
    if fault.do in NETWORK_FAULTS:
        optional = optional | {"network"}
    present = set(schema.given(fault)) - {"do", "when"}
    for name in sorted((needed | {"target"}) - present):
        refuse(where, f"{fault.do} needs '{name}'")
    for name in sorted(present - needed - optional - {"target"}):
        refuse(where, f"{fault.do} takes no '{name}'")
    if fault.do == "slow" and not (fault.mbit or fault.loss_percent):
        refuse(where, "slow needs 'mbit' or 'loss_percent'")
    if fault.network == FALLBACK and FALLBACK not in topology.networks:
        refuse(where, "the fleet has no fallback network")
    target = fault.target
    on_controller = target in CONTROLLER_TARGETS or target in topology.controllers
    on_hosts = target in topology.racks or target in topology.hosts or target == "all"
    if not (on_controller or on_hosts or target in MIGRATION_TARGETS or isinstance(target, Share)):
        refuse(where, f"there is no target '{target}'")
    if on_controller and fault.do in ("hang", "corrupt", "switch_reboot", *GUEST_FAULTS):
        refuse(where, f"{fault.do} can't be done to a controller")
