#include "worker/round/bucket_disks.h"

#include <algorithm>

#include "io/io_error.h"

namespace pipesort::worker {
namespace {

// The loss of a holder costs its group about as much as this many scans of the slices that it depends on.
constexpr std::uint64_t kScansPerLostHolder = 3;

// Disks that are slow together usually lack a processor, which passes. With this factor, the slowdown must last as long
// as the replacement of the pieces takes.
constexpr double kCommonSlowdownEvidenceFactor = 5;

std::size_t count_group_members(const Round& round) {
  const std::uint32_t group_index = round.get_member(round.spec.member_index()).group_index();
  return std::ranges::count_if(round.spec.members(), [&](const pb::RoundMember& member) {
    return member.has_group_index() && member.group_index() == group_index;
  });
}

}  // namespace

std::vector<sort::SegmentRead> list_bucket_reads(const Round& round, const sort::BucketContents& contents,
                                                 const sort::KeyRangeMessages& ranges) {
  return sort::list_segment_reads(round.holder->get_store(), *round.holder->find_layout(), contents, ranges,
                                  storage::get_read_capacity(round.settings.chunk_bytes), round.settings.seek_bytes);
}

UnsentBuckets measure_held_buckets(const Round& round) {
  UnsentBuckets buckets{std::vector<std::uint64_t>(round.context.disks->get_disk_count())};
  for (const std::shared_ptr<const sort::BucketContents>& contents : round.held_contents) {
    for (const sort::SegmentRead& read : list_bucket_reads(round, *contents, round.spec.unfinished_ranges())) {
      if (!read.pages) buckets.disk_bytes[read.disk_index] += read.get_bytes();
      buckets.total_bytes += read.get_bytes();
    }
  }
  return buckets;
}

BucketDiskCheck::BucketDiskCheck(Round& round)
    : round_(round),
      detector_(
          kScansPerLostHolder * round.get_bytes_per_member() / std::max<std::size_t>(1, count_group_members(round)),
          /*member_count=*/SIZE_MAX, kCommonSlowdownEvidenceFactor) {}

// The member's merge has about as much left to write as it has left to send.
std::exception_ptr BucketDiskCheck::check_disks(const UnsentBuckets& buckets) {
  const std::optional<std::size_t> disk_index = round_.state.read([&](const RoundState& state) {
    return detector_.find_slow_disk(stopwatch_.get_seconds(), state.machine.get_sender().get_policy(),
                                    buckets.disk_bytes, buckets.total_bytes);
  });
  if (!disk_index) return nullptr;
  return std::make_exception_ptr(io::DiskFailedError(
      "disk {} would need longer for bucket_bytes={} than their distribution",
      round_.context.disks->get_disk(*disk_index).get_directory().string(), buckets.disk_bytes[*disk_index]));
}

}  // namespace pipesort::worker
