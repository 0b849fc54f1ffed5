#pragma once

#include <span>
#include <vector>

#include "proto/common.pb.h"

namespace pipesort::plan {

// The planner's only treatment of noisy rates. Everything that happens during a job reacts to progress instead.

// Returns the rate to plan with for a disk whose first reads of a round gave `live_rate`. That counts only if it is far
// below the calibration. Calibrated rates of zero are unknown.
double estimate_sustained_rate(double live_rate, const pb::DiskRates& calibration);

// Returns `nodes`, where each hard disk has the rates of the median one, if its tracks can explain the difference. The
// file system decides anew for each file on which tracks it lies.
std::vector<pb::NodeHardware> remove_zone_differences(std::span<const pb::NodeHardware> nodes);

// Returns `nodes`, where disks and links whose rates are missing or close to the median have the median's.
std::vector<pb::NodeHardware> remove_calibration_noise(std::span<const pb::NodeHardware> nodes);

// Among hundreds of nodes, a few measure their link while their machine is busy, so this part of the links is ignored.
// The slowest of the others paces the exchange.
inline constexpr double kIgnoredNodeFraction = 0.1;

// Returns the rate of the link that paces the exchange, or zero if none has been measured.
double find_limiting_link_rate(std::span<const pb::NodeHardware> nodes);

// Returns `nodes`, where no measured link is below the limiting rate.
std::vector<pb::NodeHardware> ignore_slowest_links(std::span<const pb::NodeHardware> nodes);

// Returns whether most disks of `node` were found to be duplex.
bool has_duplex_disks(const pb::NodeHardware& node);

// Multiplies the rates of all disks.
void scale_disk_rates(pb::NodeHardware& node, double factor);

}  // namespace pipesort::plan
