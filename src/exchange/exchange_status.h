#pragma once

#include <vector>

#include "exchange/marker.h"

namespace pipesort::exchange {

struct ExchangeStatus {
  // Every page of these steps is among the first `completed_page_count` that the member receives. Neither decreases.
  std::uint32_t completed_step_count = 0;
  std::uint64_t completed_page_count = 0;
  // This member's latest marker that every member has acknowledged.
  Marker delivered_marker = 0;
  // Ascending. The members with which pages were lost or corrupted, or that have been silent for the failure
  // timeout while an answer was due. Back-pressure is not silence. A silent member that answers again leaves the list.
  std::vector<std::uint32_t> unreachable_member_indexes;
  // Those of them whose pages were lost or corrupted. Waiting cannot complete another step.
  std::vector<std::uint32_t> page_loss_member_indexes;
  // The members whose open connection has been silent for the failure timeout, even if they answer on new ones.
  std::vector<std::uint32_t> stalled_member_indexes;
  // The lowest value that a member has passed to Exchange::announce_capacity(), or zero if none has.
  double min_capacity_factor = 0;

  bool operator==(const ExchangeStatus&) const = default;

  bool is_sealed() const { return completed_step_count == kAllSteps; }
  bool is_delivered() const { return delivered_marker == kAllSteps; }
};

}  // namespace pipesort::exchange
