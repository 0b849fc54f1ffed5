#include "storage/parity/ring_assignment.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>
#include <span>
#include <vector>

#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// Member indexes.
using Ring = std::vector<std::uint32_t>;
using Pools = std::map<std::uint32_t, std::vector<std::uint32_t>>;

// At most an eighth of a rack's units then pass its uplink.
constexpr std::size_t kMinRackSizePerMixedMember = 8;

// The cost of putting a pair in one more ring, by the number of rings that it shares already. It triples, because the
// pair with the most rings sets the duration of a rebuild.
constexpr auto kPairCosts = [] {
  std::array<std::int64_t, kMaxLayoutCount> costs{};
  for (std::size_t count = 1; count < costs.size(); ++count) costs[count] = 3 * costs[count - 1] + 1;
  return costs;
}();

const pb::ParityMember& get_member(const pb::ParityPlan& plan, std::uint32_t member_index) {
  return plan.members(static_cast<int>(member_index));
}

// Keeps the members of a domain adjacent. Each layout has another order, so that an accumulator has different partners.
void shuffle_domains(const pb::ParityPlan& plan, std::uint32_t layout_seed, std::span<std::uint32_t> member_indexes) {
  const std::uint64_t seed = mix_bits(layout_seed + 1);
  std::ranges::sort(member_indexes, {}, [&](std::uint32_t index) {
    return std::pair(mix_bits(seed + get_member(plan, index).domain_index()), mix_bits(seed + index));
  });
}

bool is_accumulator(const pb::ParityMember& member) { return !member.disk_indexes().empty(); }

std::size_t count_domains(const pb::ParityPlan& plan, std::span<const std::uint32_t> member_indexes,
                          bool only_accumulators) {
  std::set<std::uint32_t> domain_indexes;
  for (const std::uint32_t index : member_indexes) {
    const pb::ParityMember& member = get_member(plan, index);
    if (is_accumulator(member) || !only_accumulators) domain_indexes.insert(member.domain_index());
  }
  return domain_indexes.size();
}

// Two members of one domain in a ring share a column, which doubles the ring's parity.
std::size_t choose_ring_count(const pb::ParityPlan& plan, std::span<const std::uint32_t> member_indexes) {
  std::map<std::uint32_t, std::size_t> domain_sizes;
  std::size_t max_size = 0;
  for (const std::uint32_t index : member_indexes) {
    max_size = std::max(max_size, ++domain_sizes[get_member(plan, index).domain_index()]);
  }
  return std::clamp(max_size, count_rings(member_indexes.size(), domain_sizes.size()),
                    count_affordable_rings(member_indexes.size(), domain_sizes.size()));
}

// Where one domain has most of the members, fewer and larger rings give each ring enough domains.
std::vector<Ring> divide_pool(const pb::ParityPlan& plan, std::span<const std::uint32_t> member_indexes) {
  const std::size_t min_domain_count =
      std::min<std::size_t>(kMinRingDomainCount, count_domains(plan, member_indexes, /*only_accumulators=*/true));
  const auto is_too_wide = [&](const Ring& ring) { return count_domains(plan, ring, false) > kMaxRingDomainCount; };
  const auto is_too_narrow = [&](const Ring& ring) { return count_domains(plan, ring, true) < min_domain_count; };
  std::vector<Ring> rings;
  for (std::size_t count = choose_ring_count(plan, member_indexes); count > 0; --count) {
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

// Returns the members that form rings with other racks: those of racks that are too small for a ring, and the few that
// a large rack has beyond its full rings. Without the latter, a rack of 50 would have four narrow rings.
std::set<std::uint32_t> choose_mixed_members(const pb::ParityPlan& plan, const Pools& racks) {
  std::set<std::uint32_t> mixed;
  std::vector<std::uint32_t> remainders;
  for (const auto& [rack_index, members] : racks) {
    const std::size_t count = members.size() % kMaxRingDomainCount;
    if (count_domains(plan, members, /*only_accumulators=*/true) < kMinRingDomainCount) {
      mixed.insert(members.begin(), members.end());
    } else if (count * kMinRackSizePerMixedMember <= count_domains(plan, members, /*only_accumulators=*/true)) {
      std::ranges::copy(std::span(members).last(count), std::back_inserter(remainders));
    }
  }
  const std::size_t count = mixed.size() + remainders.size();
  if (count >= kMinWideRingSize * count_rings(count, count)) mixed.insert(remainders.begin(), remainders.end());
  return mixed;
}

// Divides `member_indexes` into the sets that form rings among themselves, and keeps their order.
Pools form_pools(const pb::ParityPlan& plan, std::span<const std::uint32_t> member_indexes) {
  Pools racks;
  for (const std::uint32_t index : member_indexes) racks[get_member(plan, index).rack_index()].push_back(index);
  if (racks.size() == 1) return racks;
  const std::set<std::uint32_t> mixed = choose_mixed_members(plan, racks);
  std::uint32_t mixed_pool_index = UINT32_MAX;
  const auto unmixed =
      std::ranges::find_if(member_indexes, [&](std::uint32_t index) { return !mixed.contains(index); });
  if (unmixed != member_indexes.end() &&
      count_domains(plan, Ring(mixed.begin(), mixed.end()), /*only_accumulators=*/true) < kMinRingDomainCount) {
    mixed_pool_index = get_member(plan, *unmixed).rack_index();
  }
  Pools pools;
  for (const std::uint32_t index : member_indexes) {
    pools[mixed.contains(index) ? mixed_pool_index : get_member(plan, index).rack_index()].push_back(index);
  }
  return pools;
}

std::vector<Ring> divide_members(const pb::ParityPlan& plan, std::uint32_t layout_seed) {
  // The members of a domain are adjacent, so that they go to different rings.
  std::vector<std::uint32_t> member_indexes(plan.members_size());
  std::iota(member_indexes.begin(), member_indexes.end(), 0);
  shuffle_domains(plan, layout_seed, member_indexes);
  std::vector<Ring> rings;
  for (const auto& [pool_index, pool] : form_pools(plan, member_indexes)) {
    std::ranges::move(divide_pool(plan, pool), std::back_inserter(rings));
  }
  return rings;
}

// The number of rings that each two members share in the layouts so far.
class PairCounts {
 public:
  explicit PairCounts(std::size_t member_count) : member_count_(member_count), counts_(member_count * member_count) {}

  void add_ring(const Ring& ring) {
    for (const std::uint32_t first : ring) {
      for (const std::uint32_t second : ring) counts_[first * member_count_ + second] += first != second ? 1 : 0;
    }
  }

  std::int64_t get_cost(std::size_t first, std::size_t second) const {
    return kPairCosts[counts_[first * member_count_ + second]];
  }

 private:
  std::size_t member_count_;
  std::vector<std::uint8_t> counts_;
};

// Swaps members between the rings of one layout until no swap lowers the total cost of their pairs. A swap changes
// neither the size of a ring nor its numbers of domains and accumulators.
class RingOptimizer {
 public:
  RingOptimizer(const pb::ParityPlan& plan, const PairCounts& pairs, std::vector<Ring>& rings)
      : plan_(plan),
        pairs_(pairs),
        rings_(rings),
        ring_indexes_(plan.members_size()),
        ring_costs_(rings.size(), std::vector<std::int64_t>(plan.members_size())) {
    for (std::size_t ring_index = 0; ring_index < rings.size(); ++ring_index) {
      for (const std::uint32_t index : rings[ring_index]) {
        ring_indexes_[index] = ring_index;
        add_costs(index, +1);
      }
    }
  }

  void optimize_rings() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (std::uint32_t index = 0; index < ring_indexes_.size(); ++index) {
        const std::uint32_t other_index = find_best_swap(index);
        if (other_index == index) continue;
        swap_members(index, other_index);
        has_changed = true;
      }
    }
  }

 private:
  void add_costs(std::uint32_t member_index, std::int64_t sign) {
    std::vector<std::int64_t>& costs = ring_costs_[ring_indexes_[member_index]];
    for (std::size_t index = 0; index < costs.size(); ++index)
      costs[index] += sign * pairs_.get_cost(member_index, index);
  }

  std::ptrdiff_t count_domain_members(std::size_t ring_index, std::uint32_t domain_index) const {
    return std::ranges::count(rings_[ring_index], domain_index,
                              [&](std::uint32_t index) { return get_member(plan_, index).domain_index(); });
  }

  bool can_swap(std::uint32_t first_index, std::uint32_t second_index) const {
    const pb::ParityMember& first = get_member(plan_, first_index);
    const pb::ParityMember& second = get_member(plan_, second_index);
    if (first.rack_index() != second.rack_index()) return false;
    // Each member counts itself.
    const auto is_alone_in_both_rings = [&](const pb::ParityMember& member) {
      return count_domain_members(ring_indexes_[first_index], member.domain_index()) +
                 count_domain_members(ring_indexes_[second_index], member.domain_index()) ==
             1;
    };
    return is_accumulator(first) == is_accumulator(second) &&
           (first.domain_index() == second.domain_index() ||
            (is_alone_in_both_rings(first) && is_alone_in_both_rings(second)));
  }

  // Returns `index` if no swap of that member lowers the cost.
  std::uint32_t find_best_swap(std::uint32_t index) const {
    const std::vector<std::int64_t>& own_costs = ring_costs_[ring_indexes_[index]];
    std::uint32_t best_index = index;
    std::int64_t best_gain = 0;
    if (own_costs[index] == 0) return index;
    for (std::uint32_t other = 0; other < ring_indexes_.size(); ++other) {
      if (ring_indexes_[other] == ring_indexes_[index]) continue;
      const std::vector<std::int64_t>& other_costs = ring_costs_[ring_indexes_[other]];
      const std::int64_t gain = own_costs[index] - other_costs[index] + other_costs[other] - own_costs[other] +
                                2 * pairs_.get_cost(index, other);
      if (gain <= best_gain || !can_swap(index, other)) continue;
      best_gain = gain;
      best_index = other;
    }
    return best_index;
  }

  void swap_members(std::uint32_t first, std::uint32_t second) {
    for (const std::uint32_t index : {first, second}) add_costs(index, -1);
    std::iter_swap(std::ranges::find(rings_[ring_indexes_[first]], first),
                   std::ranges::find(rings_[ring_indexes_[second]], second));
    std::swap(ring_indexes_[first], ring_indexes_[second]);
    for (const std::uint32_t index : {first, second}) add_costs(index, +1);
  }

  const pb::ParityPlan& plan_;
  const PairCounts& pairs_;
  std::vector<Ring>& rings_;
  // By member index.
  std::vector<std::size_t> ring_indexes_;
  // By ring index and member index: the cost of the member's pairs with all members of the ring.
  std::vector<std::vector<std::int64_t>> ring_costs_;
};

}  // namespace

std::size_t count_rings(std::size_t member_count, std::size_t domain_count) {
  return divide_rounding_up(member_count, std::clamp<std::size_t>(domain_count, 1, kMaxRingDomainCount));
}

std::size_t count_affordable_rings(std::size_t member_count, std::size_t domain_count) {
  return std::max(count_rings(member_count, domain_count), member_count / kMinWideRingSize);
}

void assign_rings(std::uint32_t layout_count, pb::ParityPlan& plan, std::uint32_t seed) {
  plan.set_layout_count(layout_count);
  for (pb::ParityMember& member : *plan.mutable_members()) {
    member.clear_ring_indexes();
    member.clear_ring_positions();
  }
  PairCounts pairs(plan.members_size());
  for (std::uint32_t layout_index = 0; layout_index < layout_count; ++layout_index) {
    const std::uint32_t layout_seed = seed * kMaxLayoutCount + layout_index;
    std::vector<Ring> rings = divide_members(plan, layout_seed);
    if (layout_index > 0) RingOptimizer(plan, pairs, rings).optimize_rings();
    for (std::uint32_t ring_index = 0; ring_index < rings.size(); ++ring_index) {
      pairs.add_ring(rings[ring_index]);
      shuffle_domains(plan, layout_seed, rings[ring_index]);
      for (std::uint32_t position = 0; const std::uint32_t index : rings[ring_index]) {
        pb::ParityMember& member = *plan.mutable_members(static_cast<int>(index));
        member.add_ring_indexes(ring_index);
        member.add_ring_positions(position++);
      }
    }
  }
}

}  // namespace pipesort::storage
