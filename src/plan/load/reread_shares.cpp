#include "plan/load/reread_shares.h"

#include <algorithm>
#include <numeric>

namespace pipesort::plan {
namespace {

// About what spilling would cost, compared with evenly divided second reads.
constexpr double kMaxTimeFactor = 1.15;
constexpr int kShareBisectionStepCount = 16;

// Sets the `bytes` that each disk of `member` can read within `seconds`, and returns their sum.
double fill_spare_time(const RereadingMember& member, double seconds, double max_fraction, std::vector<double>& bytes) {
  double rate = 0;
  double reading_rate = 0;
  for (const RereadingDisk& disk : member.disks) {
    rate += disk.bytes_per_second;
    if (disk.input_bytes > 0) reading_rate += disk.bytes_per_second;
  }
  const double read_seconds =
      reading_rate > 0 ? std::clamp((seconds * rate - member.other_bytes) / reading_rate, 0.0, seconds) : 0;
  bytes.clear();
  for (const RereadingDisk& disk : member.disks)
    bytes.push_back(std::min(read_seconds * disk.bytes_per_second, max_fraction * disk.input_bytes));
  return std::reduce(bytes.begin(), bytes.end());
}

}  // namespace

std::vector<std::vector<double>> divide_second_reads(std::span<const RereadingMember> members, double total_bytes,
                                                     double max_fraction) {
  double total_rate = 0;
  double work_bytes = total_bytes;
  for (const RereadingMember& member : members) {
    work_bytes += member.other_bytes;
    for (const RereadingDisk& disk : member.disks) total_rate += disk.bytes_per_second;
  }
  std::vector<std::vector<double>> bytes(members.size());
  double min_seconds = 0;
  double max_seconds = total_rate > 0 ? kMaxTimeFactor * work_bytes / total_rate : 0;
  for (int step = 0; step < kShareBisectionStepCount; ++step) {
    const double seconds = std::midpoint(min_seconds, max_seconds);
    double sum = 0;
    for (std::size_t index = 0; index < members.size(); ++index)
      sum += fill_spare_time(members[index], seconds, max_fraction, bytes[index]);
    (sum < total_bytes ? min_seconds : max_seconds) = seconds;
  }
  return bytes;
}

}  // namespace pipesort::plan
