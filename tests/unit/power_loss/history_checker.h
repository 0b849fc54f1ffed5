#pragma once

#include <tuple>

#include "power_loss/durable_state.h"

namespace pipesort::power_loss {

// Checks the guarantees of each crash point on each image that a power loss can leave there.
class HistoryChecker {
 public:
  explicit HistoryChecker(History history) : history_(std::move(history)) {}

  // Describes the first violation, if the syncs of `ignored_site` had done nothing. A sync has no effect that the
  // program can observe, so its history would be the same without them.
  std::optional<std::string> find_violation(const std::optional<std::string>& ignored_site = std::nullopt);

  std::set<std::string> list_sync_sites() const;
  std::size_t count_crash_points() const;
  std::size_t count_checked_images() const { return passed_checks_.size(); }

 private:
  std::optional<std::string> check_guarantee(const Guarantee& guarantee, const DurableState& state);

  const History history_;
  // By the description and path of the guarantee.
  std::set<std::tuple<std::string, std::string, Image>> passed_checks_;
};

}  // namespace pipesort::power_loss
