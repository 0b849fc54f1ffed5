#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <optional>
#include <string>

#include "catalog/database_size.h"
#include "proto/api.pb.h"

namespace pipesort::coordinator {

// What the leader knows at the time of a scrape.
struct ClusterSnapshot {
  pb::JobList jobs;
  pb::NodeList nodes;
  pb::DatasetList datasets;
};

// The Prometheus metrics of a coordinator process, which docs/monitoring.md lists. Thread-safe.
class Metrics {
 public:
  Metrics();

  void count_event(const std::string& kind) { events_.Add({{"kind", kind}}).Increment(); }
  void count_worker_message() { worker_messages_.Increment(); }
  void set_catalog_size(catalog::DatabaseSize size) {
    // Comparisons with NaN are false, so an unknown quota fires no alert.
    catalog_quota_.Set(size.quota_bytes ? static_cast<double>(*size.quota_bytes)
                                        : std::numeric_limits<double>::quiet_NaN());
    catalog_size_.Set(static_cast<double>(size.used_bytes));
  }
  void observe_commit(double seconds) { commit_seconds_.Observe(seconds); }

  // Returns the counter of the requests to one route, which lives as long as this object.
  prometheus::Counter& add_request_counter(const std::string& method, const std::string& path);

  // Returns the text exposition format. `cluster` is absent on a standby.
  std::string format(const std::optional<ClusterSnapshot>& cluster) const;

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& events_;
  prometheus::Family<prometheus::Counter>& requests_;
  prometheus::Counter& worker_messages_;
  prometheus::Gauge& catalog_size_;
  prometheus::Gauge& catalog_quota_;
  prometheus::Histogram& commit_seconds_;
};

}  // namespace pipesort::coordinator
