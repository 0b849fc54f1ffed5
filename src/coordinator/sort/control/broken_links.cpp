#include "coordinator/sort/control/broken_links.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator {

std::vector<BrokenLink> BrokenLinkHistory::confirm_links(
    std::span<const BrokenLink> links, double now_seconds,
    const std::function<double(std::uint32_t)>& get_extension_seconds) {
  const std::map<BrokenLink, double> previous_reports = std::exchange(first_report_seconds_, {});
  std::vector<BrokenLink> confirmed_links;
  for (const BrokenLink& link : links) {
    const auto previous = previous_reports.find(link);
    const double first_seconds = previous != previous_reports.end() ? previous->second : now_seconds;
    first_report_seconds_.emplace(link, first_seconds);
    if (now_seconds - first_seconds >=
        std::max(get_extension_seconds(link.first), get_extension_seconds(link.second))) {
      confirmed_links.push_back(link);
    }
  }
  return confirmed_links;
}

}  // namespace pipesort::coordinator
