#pragma once

#include <vector>

#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// The keys of one partition of a sorted input, and the worker that stores it.
struct InputPartition {
  pb::KeyRange range;
  std::string worker;
};

// Returns the partitions of a presorted input that has most of the sort's records. Their ranges tile the key space. A
// worker that keeps its partition's range sends those records to no other. Returns nothing if there is no such input,
// if the request constrains the partitions, or if they are spread too unevenly over `receiver_count` workers.
std::vector<InputPartition> list_input_partitions(const SortParameters& parameters, std::size_t receiver_count);

}  // namespace pipesort::coordinator
