#pragma once

#include "plan/sort_shape.h"

namespace pipesort::plan {

// The reads that rebuild a part of a sort's input, in multiples of the input that one node stores.
struct RebuildLoad {
  // Of the node that shares the most rings with the lost ones.
  double max_reads = 0;
  double mean_reads = 0;
  // The least part of a node's own input that is among these reads, and that its scan therefore does not read again.
  double shared_fraction = 0;
};

// `rebuilt_fraction` of the input is lost, and `node_count` nodes remain. Returns zeros for input without parity.
RebuildLoad estimate_rebuild_load(const SortShape& shape, double rebuilt_fraction, std::size_t node_count);

}  // namespace pipesort::plan
