#pragma once

#include <cstdint>
#include <optional>

namespace pipesort::coordinator {

// The second replicas of all puts with parity. Times are on the job clock.
struct SecondReplicaUsage {
  // Less than the default retry_timeout of the client of a put.
  static constexpr double kMaxWaitSeconds = 30;
  // Until a heartbeat has shown the space of a deleted file.
  static constexpr double kReportDelaySeconds = 3;

  // Makes all puts give up their second replicas.
  void request_release(double seconds) {
    if (byte_count == 0) return;
    ++request_count;
    deletion_seconds = seconds;
  }

  // A written file counts twice until its put ends the reservation: on the disk, and in the reservation.
  std::uint64_t get_max_released_bytes() const { return byte_count + reserved_byte_count; }

  bool is_release_pending(double seconds) const {
    return deletion_seconds && seconds < *deletion_seconds + kReportDelaySeconds;
  }

  // Returns whether a job that has lacked space since `shortage_seconds` should still wait for a release.
  bool should_wait_for_release(double shortage_seconds, double seconds) const {
    return is_release_pending(seconds) && seconds < shortage_seconds + kMaxWaitSeconds;
  }

  // Of the puts that have not begun to delete theirs.
  std::uint64_t byte_count = 0;
  // The part of `byte_count` whose puts have reserved the space of both replicas. Streams reserve none.
  std::uint64_t reserved_byte_count = 0;
  std::uint64_t request_count = 0;
  // When a deletion was last requested or under way.
  std::optional<double> deletion_seconds;
};

}  // namespace pipesort::coordinator
