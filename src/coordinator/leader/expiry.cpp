#include "coordinator/leader/expiry.h"

#include <algorithm>
#include <set>
#include <vector>

#include "util/natural_order.h"

namespace pipesort::coordinator {

pb::DatasetList select_expired_datasets(const pb::DatasetList& datasets, const std::string& prefix,
                                        double max_created_unix_ms, std::uint32_t keep_count) {
  std::vector<const pb::DatasetStatus*> matches;
  std::set<std::string, NaturalLess> last_names;
  for (const pb::DatasetStatus& dataset : datasets.datasets()) {
    if (!dataset.name().starts_with(prefix)) continue;
    matches.push_back(&dataset);
    last_names.insert(dataset.name());
    if (last_names.size() > keep_count) last_names.erase(last_names.begin());
  }
  std::ranges::stable_sort(matches, std::greater(), &pb::DatasetStatus::created_unix_ms);
  pb::DatasetList expired;
  for (std::size_t index = keep_count; index < matches.size(); ++index) {
    const pb::DatasetStatus& dataset = *matches[index];
    if (last_names.contains(dataset.name()) || static_cast<double>(dataset.created_unix_ms()) > max_created_unix_ms)
      continue;
    *expired.add_datasets() = dataset;
  }
  return expired;
}

}  // namespace pipesort::coordinator
