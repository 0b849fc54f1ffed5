#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "proto/parity.pb.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::storage {

// An accumulator's groups for layout i have the ranks i and i + 1, and so lie on different disks.
inline constexpr std::uint32_t kGroupsPerLayout = 2;

// Returns the one of a member's `disk_indexes` that stores parity file `parity_index` of its group `rank`.
std::uint32_t choose_parity_disk(std::span<const std::uint32_t> disk_indexes, std::uint32_t member_index,
                                 std::uint32_t rank, std::size_t parity_index);

// What one member does as the accumulator of one parity group.
struct AccumulatorRole {
  // The member that stores the second parity file. Absent if the ring has accumulators in fewer than three domains.
  std::optional<std::uint32_t> partner_index;
  // The domain of each column: those of the ring, except for the accumulator's and the partner's. Ascending.
  std::vector<std::uint32_t> column_domain_indexes;
};

// The roles of a plan's members in the rings of one layout. A member sends its units to the accumulators of its own
// ring in rotation. The result depends only on the arguments. Thread-safe.
class ParityTopology {
 public:
  // Throws InvalidInputError unless assign_rings() has given `plan` that layout.
  ParityTopology(const pb::ParityPlan& plan, std::uint32_t layout_index);

  // Returns nothing for a member that holds no parity.
  std::optional<AccumulatorRole> get_role(std::uint32_t member_index) const;

  // Returns the accumulators that have a column for the member's domain, starting after the member. Members that
  // send at the same rate therefore send to different accumulators at all times.
  std::vector<std::uint32_t> list_accumulators(std::uint32_t member_index) const;

  // Returns how many of a member's `unit_count` units each of its accumulators should get, by the accumulator's index.
  // All members of a ring give their remainders to the same accumulators, so that few rows are incomplete.
  std::map<std::uint32_t, std::uint64_t> divide_units(std::uint32_t member_index, std::uint64_t unit_count) const;

  // Returns the parity bytes that each member stores, as accumulator and as partner, for `data_bytes` of each member.
  std::vector<double> estimate_parity_bytes(std::span<const double> data_bytes) const;

 private:
  struct Member {
    std::uint32_t domain_index = 0;
    bool is_accumulator = false;
    std::size_t ring_index = 0;
    std::optional<std::uint32_t> partner_index;
    // It and its predecessor are each other's partners.
    bool is_second_of_pair = false;
  };

  using Ring = std::vector<std::uint32_t>;

  // Changes the partners from each accumulator's successor to mutual ones, unless the ring is small or shares domains.
  void pair_accumulators(Ring ring);
  std::size_t count_accumulator_domains(const Ring& ring) const;
  // Returns the members of its ring that follow a member and are accumulators in another domain.
  std::vector<std::uint32_t> list_successors(std::uint32_t member_index) const;

  std::vector<Member> members_;
  std::map<std::size_t, Ring> rings_;
};

}  // namespace pipesort::storage
