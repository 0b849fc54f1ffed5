#include "coordinator/sort/control/read_advisor.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/load/reread_shares.h"
#include "storage/slow_disks.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// The first chunks are read before the ranges arrive, and withhold nothing.
constexpr double kMaxRereadFraction = 0.95;
// All members get a message, at most this often, when a rate or a weight has changed by this much.
constexpr double kMinAdviceIntervalSeconds = 1;
constexpr double kNotableChange = 0.1;
// For other members, the disks behind a slow link or processor count as this much slower.
constexpr double kSlowWorkerFactor = 5;
// ReadAdvice::low_bytes_per_second ignores this part of the disks, and at least the two that parity can always replace.
constexpr std::size_t kLowQuantileDivisor = 16;
constexpr std::size_t kMinLowQuantileIndex = 2;

struct MemberDisk {
  std::uint32_t member_index = 0;
  std::uint32_t disk_index = 0;
  double bytes_per_second = 0;
};

}  // namespace

std::vector<double> list_disk_rates(const RoundMembers& members, std::uint32_t member_index, const WorkerMap& workers) {
  const WorkerInfo& worker = workers.at(members.get_name(member_index));
  const auto& backlogs = members.get_progress(member_index).backlogs();
  std::vector<double> rates(worker.disks.size());
  for (int index = 0; index < std::ssize(rates); ++index) {
    if (!worker.is_disk_usable(index)) continue;
    if (index < backlogs.size()) {
      rates[index] = backlogs[index].bytes_per_second();
    } else {
      // The last requests of an earlier job may have been a burst.
      const double calibrated_rate =
          index < worker.hardware.disks_size() ? worker.hardware.disks(index).read_bytes_per_second() : 0;
      rates[index] =
          std::min(worker.disks[index].current_bytes_per_second(), calibrated_rate > 0 ? calibrated_rate : HUGE_VAL);
    }
  }
  return rates;
}

ReadAdvisor::ReadAdvisor(const SortParameters& parameters, const WorkerMap& workers, const pb::RoundPlan& plan,
                         const RoundMembers& members)
    : parameters_(parameters), workers_(workers), plan_(plan), members_(members) {
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const std::string& name = members.get_name(index);
    std::map<std::size_t, DiskInput>& disks = inputs_.emplace_back();
    for (const int file_index : members.get_file_indexes(index)) {
      const SortFile& entry = parameters.files[file_index];
      DiskInput& disk = disks[get_replica_on(*entry.file, name).disk_index()];
      const auto bytes = static_cast<double>(entry.file->record_count() * parameters.shape.get_input_record_size());
      (parameters.inputs[entry.input_index].is_presorted ? disk.presorted_bytes : disk.unsorted_bytes) += bytes;
    }
  }
}

void ReadAdvisor::update_advice() {
  compare_disks();
  // A shorter scan ends before its rates are known.
  if (plan_.reread().step_count() > 0 && members_.get_phase() < pb::RoundProgress::merge &&
      advice_.common.scan_seconds() > kRateWindowSeconds) {
    weigh_second_reads();
  }
}

void ReadAdvisor::mark_sent(double seconds) {
  sent_advice_ = advice_;
  sent_seconds_ = seconds;
}

pb::ReadAdvice ReadAdvisor::make_advice(std::uint32_t member_index) const {
  pb::ReadAdvice advice = advice_.common;
  if (advice_.reread_weights.empty()) return advice;
  for (const double weight : advice_.reread_weights[member_index]) advice.add_reread_weights(weight);
  return advice;
}

void ReadAdvisor::compare_disks() {
  std::vector<MemberDisk> disks;
  std::vector<double> rates;
  std::size_t idle_count = 0;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const std::vector<double> member_rates = list_disk_rates(members_, index, workers_);
    for (std::uint32_t disk_index = 0; disk_index < member_rates.size(); ++disk_index) {
      if (member_rates[disk_index] == 0 && !inputs_[index].contains(disk_index)) continue;
      disks.push_back({index, disk_index, rates.emplace_back(member_rates[disk_index])});
    }
    idle_count += std::ranges::count(members_.get_progress(index).backlogs(), 0U, &pb::DiskBacklog::first_read_bytes);
  }
  pb::ReadAdvice& advice = advice_.common = {};
  advice_.slow_disk_rates.clear();
  advice.set_typical_bytes_per_second(find_typical_rate(rates));
  if (advice.typical_bytes_per_second() == 0) return;

  std::ranges::sort(disks, {}, &MemberDisk::bytes_per_second);
  // Rebuilding all slower disks at most doubles the reads of the others.
  const std::size_t max_rebuilt_count = disks.size() / std::max(2U, parameters_.shape.input_column_count);
  advice.set_column_bytes_per_second(disks[max_rebuilt_count].bytes_per_second);
  const std::size_t low_index = std::max(kMinLowQuantileIndex, disks.size() / kLowQuantileDivisor);
  if (low_index < disks.size()) advice.set_low_bytes_per_second(disks[low_index].bytes_per_second);
  for (MemberDisk& disk : disks) {
    if (workers_.at(members_.get_name(disk.member_index)).slowness) disk.bytes_per_second /= kSlowWorkerFactor;
  }
  std::ranges::stable_sort(disks, {}, &MemberDisk::bytes_per_second);
  for (const MemberDisk& disk : disks) {
    if (!is_slow(disk.bytes_per_second, advice.typical_bytes_per_second()) ||
        advice.slow_disks_size() == storage::kMaxSlowDiskCount) {
      break;
    }
    pb::SlowDisk& slow_disk = *advice.add_slow_disks();
    slow_disk.set_worker(members_.get_name(disk.member_index));
    slow_disk.set_disk_index(disk.disk_index);
    advice_.slow_disk_rates[{slow_disk.worker(), disk.disk_index}] = disk.bytes_per_second;
  }
  advice.set_has_idle_disks(2 * idle_count > disks.size());
  advice.set_has_idle_columns(has_idle_columns());
  const double input_seconds = parameters_.shape.get_input_bytes() / std::reduce(rates.begin(), rates.end());
  const pb::RereadPlan& reread = plan_.reread();
  advice.set_scan_seconds(input_seconds *
                          (reread.has_presorted_input() ? 1 - parameters_.shape.presorted_fraction : 1));
  // A slow disk gets no buckets, so it can read for as long as the others read and spill.
  if (plan_.kind() == pb::distribution_round)
    advice.set_scan_seconds(plan_.scanned_fraction() * std::max(input_seconds, plan_.predicted_scan_seconds()));
  advice.set_step_seconds(input_seconds * reread.step_fraction() * (1 + reread.output_disk_factor()));
}

// The busy disks also supply columns to each other. Below this limit that costs them at most half of what they save.
bool ReadAdvisor::has_idle_columns() const {
  std::size_t disk_count = 0;
  std::size_t idle_count = 0;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const auto& backlogs = members_.get_progress(index).backlogs();
    disk_count += inputs_[index].size();
    for (int disk_index = 0; disk_index < backlogs.size(); ++disk_index) {
      if (inputs_[index].contains(disk_index) && backlogs[disk_index].first_read_bytes() == 0) ++idle_count;
    }
  }
  const std::size_t column_count = parameters_.shape.input_column_count;
  return column_count > 0 && 2 * column_count * (disk_count - idle_count) <= disk_count;
}

void ReadAdvisor::weigh_second_reads() {
  // All senders choose the same schedule.
  const pb::RoundProgress& schedule = members_.get_progress(0);
  const double reread_fraction = schedule.scheduled_reread_fraction();
  advice_.reread_weights.clear();
  if (reread_fraction == 0) return;
  const pb::RereadPlan& reread = plan_.reread();
  std::vector<plan::RereadingMember> members(members_.get_count());
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    double other_bytes = reread.output_disk_factor() * parameters_.shape.record_size *
                         static_cast<double>(reread.ranges(static_cast<int>(index)).record_count());
    for (const double rate : list_disk_rates(members_, index, workers_)) {
      const auto entry = inputs_[index].find(members[index].disks.size());
      const DiskInput input = entry != inputs_[index].end() ? entry->second : DiskInput();
      other_bytes += input.presorted_bytes;
      // A slow disk may become slower, and writes can then avoid it at no cost.
      const bool is_spared = is_slow(rate, advice_.common.typical_bytes_per_second());
      members[index].disks.push_back({rate, is_spared ? 0 : input.unsorted_bytes});
    }
    members[index].other_bytes = other_bytes * schedule.scheduled_merged_fraction();
  }
  const double total_bytes =
      reread_fraction * parameters_.shape.get_input_bytes() * (1 - parameters_.shape.presorted_fraction);
  advice_.reread_weights =
      plan::divide_second_reads(members, total_bytes, std::max(kMaxRereadFraction, reread_fraction));
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (std::size_t disk_index = 0; double& weight : advice_.reread_weights[index])
      weight /= reread_fraction * std::max(1.0, members[index].disks[disk_index++].input_bytes);
  }
}

// Members read from the replica that comes later in the list, so they would wait for a hung disk that stays behind a
// working one. Disks with similar rates swap their positions all the time, which is not worth a message.
bool ReadAdvisor::are_sent_slow_disks_outdated() const {
  double max_rate = 0;
  for (const pb::SlowDisk& disk : sent_advice_.common.slow_disks()) {
    const auto entry = advice_.slow_disk_rates.find({disk.worker(), disk.disk_index()});
    if (entry == advice_.slow_disk_rates.end() || is_slow(entry->second, max_rate)) return true;
    max_rate = std::max(max_rate, entry->second);
  }
  return advice_.slow_disk_rates.size() != sent_advice_.slow_disk_rates.size();
}

bool ReadAdvisor::is_update_due(double seconds) const {
  if (seconds < sent_seconds_ + kMinAdviceIntervalSeconds) return false;
  const pb::ReadAdvice& advice = advice_.common;
  const pb::ReadAdvice& sent = sent_advice_.common;
  const auto differ = [](double first, double second) { return std::abs(first - second) > kNotableChange * second; };
  const auto are_similar = [](const std::vector<double>& weights, const std::vector<double>& sent_weights) {
    return std::ranges::equal(weights, sent_weights,
                              [](double first, double second) { return std::abs(first - second) < kNotableChange; });
  };
  return differ(advice.typical_bytes_per_second(), sent.typical_bytes_per_second()) ||
         differ(advice.column_bytes_per_second(), sent.column_bytes_per_second()) ||
         differ(advice.low_bytes_per_second(), sent.low_bytes_per_second()) ||
         advice.has_idle_disks() != sent.has_idle_disks() || advice.has_idle_columns() != sent.has_idle_columns() ||
         are_sent_slow_disks_outdated() ||
         !std::ranges::equal(advice_.reread_weights, sent_advice_.reread_weights, are_similar);
}

}  // namespace pipesort::coordinator
