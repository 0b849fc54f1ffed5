#pragma once

#include <map>

#include "coordinator/sort/eviction.h"

namespace pipesort::coordinator {

// Remembers since when each broken link has been reported without interruption. An overloaded member answers late, so
// the reports about it come and go, whereas those of a real fault stay.
class BrokenLinkHistory {
 public:
  // Takes all links that are reported at `now_seconds`. Returns those that have been reported for at least the
  // `get_extension_seconds` of both their members.
  std::vector<BrokenLink> confirm_links(std::span<const BrokenLink> links, double now_seconds,
                                        const std::function<double(std::uint32_t)>& get_extension_seconds);

 private:
  std::map<BrokenLink, double> first_report_seconds_;
};

}  // namespace pipesort::coordinator
