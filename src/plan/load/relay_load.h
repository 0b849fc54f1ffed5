#pragma once

#include <span>

#include "exchange/relay_topology.h"
#include "proto/sort_round.pb.h"

namespace pipesort::plan {

// Returns whether the sample shows a relay with so many records that restarting the round with a direct exchange would
// be faster. Ordered input causes that: each sender then has one receiver, and several such flows can share a relay.
// `exchange_seconds` is the prediction for evenly loaded relays.
// A link without a rate is unlimited. `ranges` is the result of select_ranges() for `summaries`.
bool has_overloaded_relay(const exchange::RelayTopology& topology, std::span<const pb::SampleSummary> summaries,
                          std::span<const pb::KeyRange> ranges, std::size_t record_size, double exchange_seconds);

}  // namespace pipesort::plan
