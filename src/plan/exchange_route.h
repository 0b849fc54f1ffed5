#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/common.pb.h"

namespace pipesort::plan {

// Returns whether the connections and batches of a direct exchange would take a large part of some node's memory.
// journal/two-hop-exchange.md has the measurements.
bool lacks_batch_memory(std::span<const pb::NodeHardware> nodes, std::size_t batch_bytes);

// Returns the group index of each member of a two-hop exchange, given the host of its address. The members of one host
// form a group, so that the second hop stays inside it. The members of hosts with fewer than three are pooled. A host
// or pool is divided evenly into groups of at most the square root of the member count, rounded up. Groups keep the
// members' order, so that the senders of one group's keys use different relays if the input is in that order too.
std::vector<std::uint32_t> assign_relay_groups(std::span<const std::string> hosts);

}  // namespace pipesort::plan
