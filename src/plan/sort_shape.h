#pragma once

#include <cstdint>

namespace pipesort {

// What the planner needs to know about a sort job.
struct SortShape {
  std::uint64_t record_count = 0;
  std::uint32_t record_size = 100;
  std::uint32_t input_replica_count = 1;
  std::uint32_t output_replica_count = 1;
};

}  // namespace pipesort
