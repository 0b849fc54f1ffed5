#include "worker/round/slow_run_detector.h"

#include <numeric>
#include <utility>

#include "util/slowness.h"

namespace pipesort::worker {
namespace {

// Another round samples and scans the input, and fetches that of the slow disk, in this multiple of the reading time.
// The factors are fitted in journal/runs-on-a-slow-disk.md.
constexpr double kScanTimeFactor = 1.4;
constexpr double kMinScanSeconds = 10;
// It spills and reads the rest, and writes it with its protection, in this multiple of the writing time.
constexpr double kRestTimeFactor = 4;
// A slowdown must have lasted for this part of the scan's time. Short ones pass.
constexpr double kEvidenceFraction = 0.2;
// A disk that allows more than this pace costs little while the evidence grows, and may only seem slow because its
// worker lacks a processor. Its time counts with the square of the lost pace.
constexpr double kMaxFullEvidencePace = 0.5;

bool are_most_disks_slow(const SourcePolicy& policy, std::size_t disk_count, double peer_rate) {
  std::size_t slow_count = 0;
  for (std::size_t index = 0; index < disk_count; ++index)
    slow_count += is_slow(policy.get_disk_rate(index), peer_rate) ? 1 : 0;
  return slow_count > 1 && 2 * slow_count > disk_count;
}

}  // namespace

std::optional<std::size_t> SlowRunDetector::find_slow_disk(double seconds, const SourcePolicy& policy,
                                                           std::span<const std::uint64_t> run_bytes,
                                                           std::uint64_t remaining_output_bytes) {
  const double elapsed_seconds = seconds - std::exchange(check_seconds_, seconds);
  const double earlier_evidence_seconds = std::exchange(evidence_seconds_, 0);
  // Unlike the typical rate, this one falls if many disks are slow.
  const double peer_rate = policy.get_advice().column_bytes_per_second();
  if (peer_rate == 0) return std::nullopt;
  const double member_rate = peer_rate * static_cast<double>(run_bytes.size());
  const double scan_seconds =
      std::max(kMinScanSeconds, kScanTimeFactor * static_cast<double>(input_bytes_) / member_rate);
  const double round_seconds = scan_seconds + kRestTimeFactor * static_cast<double>(remaining_output_bytes) /
                                                  (member_rate * static_cast<double>(member_count_));
  const double merge_seconds =
      static_cast<double>(std::reduce(run_bytes.begin(), run_bytes.end(), remaining_output_bytes)) / member_rate;
  for (std::size_t index = 0; index < run_bytes.size(); ++index) {
    const double rate = policy.get_disk_rate(index);
    if (!is_slow(rate, peer_rate) || static_cast<double>(run_bytes[index]) <= rate * (merge_seconds + round_seconds))
      continue;
    const double pace = rate * merge_seconds / static_cast<double>(run_bytes[index]);
    const double weight = std::min(1.0, (1 - pace) / (1 - kMaxFullEvidencePace));
    evidence_seconds_ = earlier_evidence_seconds + weight * weight * elapsed_seconds;
    const double factor = are_most_disks_slow(policy, run_bytes.size(), peer_rate) ? common_evidence_factor_ : 1;
    const bool has_lasted = evidence_seconds_ > std::max(kRateWindowSeconds, factor * kEvidenceFraction * scan_seconds);
    return has_lasted ? std::optional(index) : std::nullopt;
  }

  return std::nullopt;
}

}  // namespace pipesort::worker
