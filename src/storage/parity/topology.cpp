#include "storage/parity/topology.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// An accumulator, its partner and one column.
constexpr std::size_t kMinDomainCountForPartner = 3;

}  // namespace

std::uint32_t choose_parity_disk(std::span<const std::uint32_t> disk_indexes, std::uint32_t member_index,
                                 std::uint32_t rank, std::size_t parity_index) {
  return disk_indexes[(member_index + rank + parity_index * disk_indexes.size() / 2) % disk_indexes.size()];
}

ParityTopology::ParityTopology(const pb::ParityPlan& plan, std::uint32_t layout_index) {
  for (const pb::ParityMember& member : plan.members()) {
    if (std::cmp_greater_equal(layout_index, std::min(member.ring_indexes_size(), member.ring_positions_size()))) {
      throw InvalidInputError("parity member_index={} has no ring for layout_index={}", members_.size(), layout_index);
    }
    const std::size_t ring_index = member.ring_indexes(static_cast<int>(layout_index));
    rings_[ring_index].push_back(members_.size());
    members_.push_back({.domain_index = member.domain_index(),
                        .is_accumulator = !member.disk_indexes().empty(),
                        .ring_index = ring_index});
  }
  for (auto& [ring_index, ring] : rings_) {
    std::ranges::sort(ring, {}, [&](std::uint32_t index) {
      return plan.members(static_cast<int>(index)).ring_positions(static_cast<int>(layout_index));
    });
    if (count_accumulator_domains(ring) < kMinDomainCountForPartner) continue;
    for (const std::uint32_t index : ring) members_[index].partner_index = list_successors(index).front();
    pair_accumulators(ring);
  }
}

// A member sends no data to the accumulator whose partner it is, and sends Q to its own partner. If those two are the
// same, it sends equally much to all members, and so to all racks. An odd ring ends with a cycle of three.
void ParityTopology::pair_accumulators(Ring ring) {
  std::erase_if(ring, [this](std::uint32_t index) { return !members_[index].is_accumulator; });
  if (ring.size() <= kMinRingDomainCount || count_accumulator_domains(ring) < ring.size()) return;
  for (std::size_t first = 0; first + 1 < ring.size(); first += 2) {
    const std::size_t last = first + 3 == ring.size() ? first + 2 : first + 1;
    members_[ring[last]].partner_index = ring[first];
    members_[ring[last]].is_second_of_pair = last == first + 1;
  }
}

std::size_t ParityTopology::count_accumulator_domains(const Ring& ring) const {
  std::set<std::uint32_t> domain_indexes;
  for (const std::uint32_t index : ring) {
    if (members_[index].is_accumulator) domain_indexes.insert(members_[index].domain_index);
  }
  return domain_indexes.size();
}

std::vector<std::uint32_t> ParityTopology::list_successors(std::uint32_t member_index) const {
  const Member& member = members_.at(member_index);
  Ring ring = rings_.at(member.ring_index);
  std::rotate(ring.begin(), std::ranges::find(ring, member_index), ring.end());
  std::erase_if(ring, [&](std::uint32_t index) {
    return !members_[index].is_accumulator || members_[index].domain_index == member.domain_index;
  });
  return ring;
}

std::optional<AccumulatorRole> ParityTopology::get_role(std::uint32_t member_index) const {
  const Member& accumulator = members_.at(member_index);
  std::set<std::uint32_t> domain_indexes;
  for (const std::uint32_t index : rings_.at(accumulator.ring_index))
    domain_indexes.insert(members_[index].domain_index);
  domain_indexes.erase(accumulator.domain_index);
  if (accumulator.partner_index) domain_indexes.erase(members_[*accumulator.partner_index].domain_index);
  if (!accumulator.is_accumulator || domain_indexes.empty()) return std::nullopt;
  return AccumulatorRole{accumulator.partner_index, {domain_indexes.begin(), domain_indexes.end()}};
}

std::vector<std::uint32_t> ParityTopology::list_accumulators(std::uint32_t member_index) const {
  std::vector<std::uint32_t> accumulator_indexes = list_successors(member_index);
  std::erase_if(accumulator_indexes, [&](std::uint32_t index) {
    const std::optional<std::uint32_t>& partner_index = members_[index].partner_index;
    return partner_index && members_[*partner_index].domain_index == members_[member_index].domain_index;
  });
  // Both members of a pair have the same list, so the second one visits each other pair in reverse.
  for (std::size_t position = 1; members_[member_index].is_second_of_pair && position < accumulator_indexes.size();
       ++position) {
    if (members_[accumulator_indexes[position]].is_second_of_pair)
      std::swap(accumulator_indexes[position - 1], accumulator_indexes[position]);
  }
  return accumulator_indexes;
}

std::map<std::uint32_t, std::uint64_t> ParityTopology::divide_units(std::uint32_t member_index,
                                                                    std::uint64_t unit_count) const {
  const std::vector<std::uint32_t> accumulator_indexes = list_accumulators(member_index);
  std::map<std::uint32_t, std::uint64_t> counts;
  for (const std::uint32_t index : rings_.at(members_[member_index].ring_index)) {
    if (std::ranges::count(accumulator_indexes, index) == 0) continue;
    const std::uint64_t count = divide_rounding_up(unit_count, accumulator_indexes.size() - counts.size());
    counts[index] = count;
    unit_count -= count;
  }
  return counts;
}

// A parity file is as long as the longest column of its group.
std::vector<double> ParityTopology::estimate_parity_bytes(std::span<const double> data_bytes) const {
  std::vector<std::map<std::uint32_t, double>> column_bytes(members_.size());
  for (std::uint32_t index = 0; index < members_.size(); ++index) {
    const std::vector<std::uint32_t> accumulator_indexes = list_accumulators(index);
    for (const std::uint32_t accumulator_index : accumulator_indexes) {
      column_bytes[accumulator_index][members_[index].domain_index] +=
          data_bytes[index] / static_cast<double>(accumulator_indexes.size());
    }
  }
  std::vector<double> parity_bytes(members_.size());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    double file_bytes = 0;
    for (const auto& [domain_index, bytes] : column_bytes[index]) file_bytes = std::max(file_bytes, bytes);
    parity_bytes[index] += file_bytes;
    if (const std::optional<std::uint32_t>& partner_index = members_[index].partner_index) {
      parity_bytes[*partner_index] += file_bytes;
    }
  }
  return parity_bytes;
}

}  // namespace pipesort::storage
