"""The named hardware profiles, and lower bounds that do not depend on the product's planner."""

from dataclasses import dataclass, replace

RECORD_SIZE = 100
ORDINAL_SIZE = 6
MIB = 1 << 20
SEEK_SECONDS = 0.008
# The process and the pools of the pipeline, which do not shrink with the data.
FIXED_MEMORY_BYTES = 45 * MIB


@dataclass(frozen=True)
class Profile:
    """One node. Sizes are bytes and rates are bytes per second; a rate of zero means no throttle."""

    input_bytes: float
    memory_bytes: int
    disk_rate: float
    link_rate: float
    disk_count: int = 4

    def compute_two_pass_seconds(self) -> float:
        """Returns T2, the time to read and write every byte twice."""
        return 4 * self.input_bytes / (self.disk_count * self.disk_rate)

    def compute_bound_seconds(self, record_size: int, compression_ratio: float, output_replica_count: int) -> float:
        """Returns the time without seeks, sampling or CPU, if all memory retains runs."""
        node_rate = self.disk_count * self.disk_rate
        run_bytes = self.input_bytes * (1 / compression_ratio + ORDINAL_SIZE / record_size)
        spilled_bytes = max(0.0, run_bytes - self.memory_bytes)
        link_seconds = self.input_bytes / self.link_rate
        exchange_seconds = max((self.input_bytes + spilled_bytes) / node_rate, link_seconds)
        merge_bytes = spilled_bytes + output_replica_count * self.input_bytes
        return exchange_seconds + max(merge_bytes / node_rate, (output_replica_count - 1) * link_seconds)

    def compute_uneven_bound_seconds(self, file_to_input_ratio: float) -> float:
        """Returns the time to read a file of that multiple of input_bytes, and then to merge into one output copy."""
        merge_bytes = self.input_bytes + max(0.0, self.input_bytes - self.memory_bytes)
        return (file_to_input_ratio * self.input_bytes + merge_bytes / self.disk_count) / self.disk_rate


def scale_profile(profile: Profile, input_bytes: float) -> Profile:
    """Keeps the profile's times, and its ratio of data to the memory that retains records."""
    factor = input_bytes / profile.input_bytes
    memory_bytes = FIXED_MEMORY_BYTES + int(factor * (profile.memory_bytes - FIXED_MEMORY_BYTES))
    return replace(
        profile,
        input_bytes=input_bytes,
        memory_bytes=memory_bytes,
        disk_rate=factor * profile.disk_rate,
        link_rate=factor * profile.link_rate,
    )


PROFILES = {
    "tenth": Profile(10e9, 6_400_000_000, 20e6, 125e6),
    "fortieth": Profile(2.5e9, 1_600_000_000, 5e6, 31.25e6),
    "standin": Profile(2e9, 256 * MIB, 20e6, 125e6),
    "ratio": Profile(420e6, 256 * MIB, 5e6, 31.25e6),
    "fullspeed": Profile(6.25e9, 4_000_000_000, 200e6, 1250e6),
    "thousand": Profile(2e9, 256 * MIB, 5e6, 31.25e6),
    "unthrottled": Profile(1e9, 256 * MIB, 0, 0),
}
