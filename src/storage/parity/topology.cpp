#include "storage/parity/topology.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// A holder, its partner and one column.
constexpr std::size_t kMinDomainCountForPartner = 3;

}  // namespace

std::size_t count_rings(std::size_t member_count, std::size_t domain_count) {
  return divide_rounding_up(member_count, std::clamp<std::size_t>(domain_count, 1, kMaxRingDomainCount));
}

std::uint32_t choose_parity_disk(std::span<const std::uint32_t> disk_indexes, std::uint32_t member_index,
                                 std::uint32_t rank, std::size_t parity_index) {
  return disk_indexes[(member_index + rank + parity_index * disk_indexes.size() / 2) % disk_indexes.size()];
}

ParityTopology::ParityTopology(const pb::ParityPlan& plan, std::uint32_t layout_index) {
  for (const pb::ParityMember& member : plan.members()) {
    members_.push_back({.domain_index = member.domain_index(), .is_holder = !member.disk_indexes().empty()});
  }
  // The members of a domain are adjacent, so that they go to different rings. Each layout has another order.
  std::vector<std::uint32_t> member_indexes(members_.size());
  std::iota(member_indexes.begin(), member_indexes.end(), 0);
  const std::uint64_t seed = mix_bits(layout_index + 1);
  std::ranges::sort(member_indexes, {}, [&](std::uint32_t index) {
    return std::pair(mix_bits(seed + members_[index].domain_index), mix_bits(seed + index));
  });
  rings_ = divide_members(member_indexes);
  for (std::size_t ring_index = 0; ring_index < rings_.size(); ++ring_index) {
    const Ring& ring = rings_[ring_index];
    for (const std::uint32_t index : ring) members_[index].ring_index = ring_index;
    if (count_domains(ring, /*only_holders=*/true) < kMinDomainCountForPartner) continue;
    for (const std::uint32_t index : ring) members_[index].partner_index = list_successors(index).front();
  }
}

// Where one domain has most of the members, fewer and larger rings give each ring enough domains.
std::vector<ParityTopology::Ring> ParityTopology::divide_members(
    const std::vector<std::uint32_t>& member_indexes) const {
  const std::size_t min_domain_count =
      std::min<std::size_t>(kMinRingDomainCount, count_domains(member_indexes, /*only_holders=*/true));
  const auto is_too_wide = [&](const Ring& ring) { return count_domains(ring, false) > kMaxRingDomainCount; };
  const auto is_too_narrow = [&](const Ring& ring) { return count_domains(ring, true) < min_domain_count; };
  std::vector<Ring> rings;
  for (std::size_t count = count_rings(member_indexes.size(), count_domains(member_indexes, false)); count > 0;
       --count) {
    std::vector<Ring> candidates(count);
    for (std::size_t rank = 0; rank < member_indexes.size(); ++rank) {
      candidates[rank % count].push_back(member_indexes[rank]);
    }
    if (std::ranges::any_of(candidates, is_too_wide)) break;
    rings = std::move(candidates);
    if (std::ranges::none_of(rings, is_too_narrow)) break;
  }
  return rings;
}

std::size_t ParityTopology::count_domains(std::span<const std::uint32_t> member_indexes, bool only_holders) const {
  std::set<std::uint32_t> domain_indexes;
  for (const std::uint32_t index : member_indexes) {
    if (members_[index].is_holder || !only_holders) domain_indexes.insert(members_[index].domain_index);
  }
  return domain_indexes.size();
}

std::vector<std::uint32_t> ParityTopology::list_successors(std::uint32_t member_index) const {
  const Member& member = members_.at(member_index);
  Ring ring = rings_[member.ring_index];
  std::rotate(ring.begin(), std::ranges::find(ring, member_index), ring.end());
  std::erase_if(ring, [&](std::uint32_t index) {
    return !members_[index].is_holder || members_[index].domain_index == member.domain_index;
  });
  return ring;
}

std::optional<HolderRole> ParityTopology::get_role(std::uint32_t member_index) const {
  const Member& holder = members_.at(member_index);
  std::set<std::uint32_t> domain_indexes;
  for (const std::uint32_t index : rings_[holder.ring_index]) domain_indexes.insert(members_[index].domain_index);
  domain_indexes.erase(holder.domain_index);
  if (holder.partner_index) domain_indexes.erase(members_[*holder.partner_index].domain_index);
  if (!holder.is_holder || domain_indexes.empty()) return std::nullopt;
  return HolderRole{holder.partner_index, {domain_indexes.begin(), domain_indexes.end()}};
}

std::vector<std::uint32_t> ParityTopology::list_holders(std::uint32_t member_index) const {
  std::vector<std::uint32_t> holder_indexes = list_successors(member_index);
  std::erase_if(holder_indexes, [&](std::uint32_t index) {
    const std::optional<std::uint32_t>& partner_index = members_[index].partner_index;
    return partner_index && members_[*partner_index].domain_index == members_[member_index].domain_index;
  });
  return holder_indexes;
}

// A parity file is as long as the longest column of its group.
std::vector<double> ParityTopology::estimate_parity_bytes(std::span<const double> data_bytes) const {
  std::vector<std::map<std::uint32_t, double>> column_bytes(members_.size());
  for (std::uint32_t index = 0; index < members_.size(); ++index) {
    const std::vector<std::uint32_t> holder_indexes = list_holders(index);
    for (const std::uint32_t holder_index : holder_indexes) {
      column_bytes[holder_index][members_[index].domain_index] +=
          data_bytes[index] / static_cast<double>(holder_indexes.size());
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
