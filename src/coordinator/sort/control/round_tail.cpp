#include "coordinator/sort/control/round_tail.h"

#include <algorithm>
#include <map>

namespace pipesort::coordinator {
namespace {

// A distribution is in its tail once so few members still send, or this part of them, that the uplinks are idle.
constexpr std::size_t kMinTailSenderCount = 2;
constexpr std::size_t kTailSenderDivisor = 16;
// A slice is scanned again as a whole, although the late sender may have only a part of it left.
constexpr double kRescanFactor = 2;
// The backlog lacks the chunks that a sender has begun to read, which are about this much work.
constexpr double kBufferedSeconds = 1;

RoundTail describe_distribution_tail(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                     const RoundMembers& members, double elapsed_seconds) {
  RoundTail tail;
  double finished_count = 0;
  double max_rate = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const pb::RoundProgress& progress = members.get_progress(index);
    const auto scanned_count = static_cast<double>(progress.scanned_record_count());
    max_rate = std::max(max_rate, scanned_count / elapsed_seconds);
    if (progress.is_scan_complete()) {
      tail.typical_rate += scanned_count / elapsed_seconds;
      ++finished_count;
      continue;
    }
    std::uint64_t remaining_count = progress.pending_rebuild_record_count();
    for (const pb::DiskBacklog& backlog : progress.backlogs())
      remaining_count += backlog.first_read_bytes() / shape.get_input_record_size();
    tail.members.push_back({index, scanned_count, static_cast<double>(remaining_count)});
  }
  const std::size_t max_sender_count = std::max(kMinTailSenderCount, members.get_count() / kTailSenderDivisor);
  if (tail.typical_rate == 0 || tail.members.size() > max_sender_count || 2 * finished_count <= members.get_count())
    return {};
  // The finished members' mean includes their idle time, so the planned rate counts if some member has reached it.
  const double planned_rate = static_cast<double>(shape.get_input_record_count()) / members.get_count() /
                              std::max(1.0, plan.predicted_scan_seconds());
  tail.typical_rate = std::max(tail.typical_rate / finished_count, std::min(planned_rate, max_rate));
  // All members share a rebuild, whereas a replica has one reader.
  const double time_factor =
      shape.input_column_count > 0 ? kRescanFactor * shape.input_column_count / finished_count : 1;
  for (TailMember& member : tail.members) {
    member.remaining_record_count += kBufferedSeconds * tail.typical_rate;
    member.takeover_seconds = time_factor * member.remaining_record_count / tail.typical_rate;
    member.is_takeover_shared = shape.input_column_count > 0;
  }
  return tail;
}

RoundTail describe_merge_tail(const pb::RoundPlan& plan, const RoundMembers& members, double elapsed_seconds) {
  struct GroupCounts {
    double finished = 0;
    double unfinished = 0;
  };
  const auto get_planned_count = [&](std::uint32_t index) {
    return static_cast<double>(plan.reread().ranges(static_cast<int>(index)).record_count());
  };
  const auto get_group_index = [&](std::uint32_t index) { return plan.members(static_cast<int>(index)).group_index(); };
  RoundTail tail;
  std::map<std::uint32_t, GroupCounts> groups;
  double planned_count = 0;
  double output_count = 0;
  double merging_count = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const pb::RoundProgress& progress = members.get_progress(index);
    GroupCounts& group = groups[get_group_index(index)];
    if (!members.get_result(index) && progress.phase() < pb::RoundProgress::sync) {
      ++group.unfinished;
      tail.members.push_back({index, static_cast<double>(progress.output_record_count())});
      continue;
    }
    ++group.finished;
    planned_count += get_planned_count(index);
    output_count += static_cast<double>(progress.output_record_count());
    merging_count += get_planned_count(index) > 0 ? 1 : 0;
  }
  const auto is_working = [](const auto& entry) { return entry.second.unfinished > entry.second.finished; };
  if (output_count == 0 || std::ranges::any_of(groups, is_working)) return {};
  tail.typical_rate = output_count / merging_count / elapsed_seconds;
  // No bucket is divided.
  const double bucket_seconds = plan.reread().step_fraction() * elapsed_seconds;
  for (TailMember& member : tail.members) {
    // The output lacks the records that the sort drops.
    const double expected_count = get_planned_count(member.member_index) * output_count / planned_count;
    member.remaining_record_count = std::max(0.0, expected_count - member.done_record_count);
    const GroupCounts& group = groups.at(get_group_index(member.member_index));
    const double alone_seconds = member.remaining_record_count / tail.typical_rate;
    member.takeover_seconds =
        std::max(std::min(alone_seconds, bucket_seconds), alone_seconds * group.unfinished / group.finished);
  }
  return tail;
}

}  // namespace

RoundTail describe_round_tail(const plan::SortShape& shape, const pb::RoundPlan& plan, const RoundMembers& members,
                              double elapsed_seconds) {
  if (elapsed_seconds <= 0) return {};
  return plan.kind() == pb::merge_round ? describe_merge_tail(plan, members, elapsed_seconds)
                                        : describe_distribution_tail(shape, plan, members, elapsed_seconds);
}

}  // namespace pipesort::coordinator
