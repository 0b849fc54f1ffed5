"""The hardware and records of a chaos run. Each profile reaches code that the others do not."""

from dataclasses import dataclass, field

from chaos.history import HANG_TIMEOUT_SECONDS

KEYS = (("0:10",), ("0:10:desc",), ("0:1",), ("5:5", "50:1:desc"))


@dataclass(frozen=True)
class MergeSettings:
    initial_record_count: int = 500
    feed_record_count: int = 500
    # The commands that load a feed, with their protection.
    load_methods: tuple = ("put",)
    # The value of --unique.
    unique: str | None = None
    # Whether the merges have --group-prefix, and --partition-like.
    has_groups: bool = False
    has_reference: bool = False


@dataclass(frozen=True)
class Profile:
    name: str
    # One value for each worker.
    memory_mebibytes: tuple
    disk_bandwidth: str
    # Further options of `cluster start`.
    options: dict = field(default_factory=dict)
    # Whether connections pass a Network. Its one process cannot carry those of many workers.
    has_proxies: bool = True
    # A client that runs for longer is killed. Only time in the queue may exceed HANG_TIMEOUT_SECONDS.
    client_timeout_seconds: float = HANG_TIMEOUT_SECONDS
    io_timeout: str = "3s"
    record_size: int = 100
    keys: tuple = KEYS
    exchange_routes: tuple = ("deferred", "direct", "two-hop")
    # What some sort of every run must do.
    must_spill: bool = False
    must_reread: bool = False
    # Sorts get priorities and deadlines. Some must be preempted, and some must run in the memory reserve.
    # There is no directed fault, since a small sort may leave the faulty worker out.
    is_shared: bool = False
    # Clients also merge feeds into one dataset.
    merges: MergeSettings | None = None
    # Keys of DIRECTED_FAULTS.
    directed_faults: tuple = ()
    # The free space of each worker before each fault, as a multiple of what a merge reserves there.
    free_space_factor: float | None = None


SMALL_WORKERS = Profile(
    "small_workers", (48,) * 5, "40MB/s", {"threads": 2}, must_spill=True, directed_faults=("full_receiver",)
)

SLOW_NETWORK = Profile(
    "slow_network",
    (96, 80, 128, 96, 112),
    "40MB/s",
    {"threads": 2, "link_bandwidth": "12MB/s"},
    record_size=77,
    keys=(("0:10",), ("0:1",), ("5:5", "50:1:desc"), ("70:7:desc", "0:30")),
    exchange_routes=("deferred", "deferred", "deferred", "auto", "two-hop"),
    must_reread=True,
    directed_faults=("early_lost_input",),
)

# Every sort rereads, on disks so slow that many faults fall between its first and second reads.
REREADING = Profile(
    "rereading",
    (48, 64, 48, 56, 64),
    "20MB/s",
    {"threads": 2},
    exchange_routes=("deferred",),
    must_reread=True,
    directed_faults=("late_lost_sender", "late_lost_input", "late_lost_parity"),
)

# Two racks form two groups, whose buckets exceed the memory.
MERGE_GROUPS = Profile(
    "merge_groups",
    (64, 72, 64, 72, 80, 64),
    "20MB/s",
    {"threads": 2, "racks": 2},
    exchange_routes=("grouped",),
    must_spill=True,
    directed_faults=("lost_holder",),
)

# Each stage has several threads, on all workers but one.
FAST_WORKERS = Profile(
    "fast_workers",
    (512, 512, 64, 320, 512),
    "1GB/s",
    {"threads": 6, "tls": True},
    record_size=37,
    keys=(("0:10",), ("0:1:desc",), ("5:5", "36:1:desc"), ("0:3", "9:20:desc")),
    directed_faults=("lost_sampler",),
)

# Small sorts and repair run in the memory reserve, beside the large sorts.
SHARED_WORKERS = Profile(
    "shared_workers", (3072,) * 5, "20MB/s", {"threads": 2}, is_shared=True, merges=MergeSettings()
)

PROFILES = (SHARED_WORKERS, SMALL_WORKERS, SLOW_NETWORK, REREADING, MERGE_GROUPS, FAST_WORKERS)
