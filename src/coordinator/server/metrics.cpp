#include "coordinator/server/metrics.h"

#include <prometheus/text_serializer.h>

#include <map>

namespace pipesort::coordinator {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// One metric whose values are read from a snapshot. Unlike a registry's, its series vanish with their job or worker.
class SnapshotMetric {
 public:
  // A name that ends with _total makes it a counter.
  SnapshotMetric(std::vector<prometheus::MetricFamily>& families, const std::string& name, const std::string& help)
      : families_(families), index_(families.size()) {
    const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    families.push_back({.name = "pipesort_" + name, .help = help, .type = type});
  }

  void add(Labels labels, double value) const {
    families_[index_].metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
  }

  // Adds one series for each value of an enum, with the number of `items` for which `get_value` returns it.
  template <typename Items, typename GetValue>
  void add_counts(const std::string& label, const google::protobuf::EnumDescriptor* type, const Items& items,
                  GetValue get_value) const {
    for (int index = 0; index < type->value_count(); ++index) {
      add({{label, type->value(index)->name()}}, std::ranges::count(items, type->value(index)->number(), get_value));
    }
  }

 private:
  std::vector<prometheus::MetricFamily>& families_;
  const std::size_t index_;
};

void add_job_metrics(const pb::JobList& jobs, std::vector<prometheus::MetricFamily>& families) {
  SnapshotMetric(families, "jobs", "Jobs in the queue and the history.")
      .add_counts("state", pb::JobStatus::State_descriptor(), jobs.jobs(), &pb::JobStatus::state);
  const SnapshotMetric progress(families, "job_progress_ratio", "Progress of an unfinished job.");
  const SnapshotMetric elapsed(families, "job_elapsed_seconds", "Time since the submission of an unfinished job.");
  const SnapshotMetric remaining(families, "job_remaining_seconds", "Estimated time left for an unfinished job.");
  const SnapshotMetric lower_bound(families, "job_remaining_is_lower_bound",
                                   "1 if the estimate lacks an unknown wait.");
  const SnapshotMetric at_risk(families, "job_deadline_at_risk", "1 if an unfinished job will miss its deadline.");
  const SnapshotMetric stragglers(families, "job_stragglers", "Slow parts that the status of an unfinished job names.");
  // The end and the lateness of the latest job, by kind and state.
  std::map<std::pair<std::string, std::string>, std::pair<double, double>> latest_jobs;
  std::map<std::string, double> late_finish_times_by_kind;
  for (const pb::JobStatus& job : jobs.jobs()) {
    if (job.state() != pb::JobStatus::queued && job.state() != pb::JobStatus::running) {
      const double finish_time = static_cast<double>(job.submitted_unix_ms()) / 1e3 + job.elapsed_seconds();
      auto& latest = latest_jobs[{job.kind(), pb::JobStatus::State_Name(job.state())}];
      latest = std::max(latest, {finish_time, job.lateness_seconds()});
      double& late_finish_time = late_finish_times_by_kind[job.kind()];
      if (job.lateness_seconds() > 0) late_finish_time = std::max(late_finish_time, finish_time);
      continue;
    }
    const Labels labels{{"job_id", job.job_id()}, {"kind", job.kind()}, {"owner", job.owner()}};
    progress.add(labels, job.progress());
    elapsed.add(labels, job.elapsed_seconds());
    remaining.add(labels, job.remaining_seconds());
    lower_bound.add(labels, job.remaining_is_lower_bound());
    at_risk.add(labels, job.deadline_at_risk());
    stragglers.add(labels, job.stragglers_size());
  }
  const SnapshotMetric finished(families, "last_job_finish_timestamp_seconds", "When the latest job ended.");
  const SnapshotMetric late(families, "last_job_lateness_seconds", "How long after its deadline the latest job ended.");
  for (const auto& [key, latest] : latest_jobs) {
    const Labels labels{{"kind", key.first}, {"state", key.second}};
    finished.add(labels, latest.first);
    late.add(labels, latest.second);
  }
  const SnapshotMetric late_finished(families, "last_late_job_finish_timestamp_seconds",
                                     "When the latest job that missed its deadline ended.");
  for (const auto& [kind, finish_time] : late_finish_times_by_kind) late_finished.add({{"kind", kind}}, finish_time);
}

void add_node_metrics(const pb::NodeList& nodes, std::vector<prometheus::MetricFamily>& families) {
  SnapshotMetric(families, "workers", "Known workers.")
      .add_counts("state", pb::NodeStatus::State_descriptor(), nodes.nodes(), &pb::NodeStatus::state);
  const SnapshotMetric up(families, "worker_up", "0 if the worker is down.");
  const SnapshotMetric slow(families, "worker_slow", "1 while sorts avoid the worker for its link or processor.");
  const SnapshotMetric cpu(families, "worker_cpu_seconds_total", "CPU time of the worker process.");
  const SnapshotMetric memory(families, "worker_peak_rss_bytes", "Peak resident memory of the worker process.");
  const SnapshotMetric sent(families, "worker_sent_bytes_total", "Bytes that the worker has sent.");
  const SnapshotMetric received(families, "worker_received_bytes_total", "Bytes that the worker has received.");
  for (const pb::NodeStatus& node : nodes.nodes()) {
    const Labels labels{{"worker", node.name()}};
    up.add(labels, node.state() != pb::NodeStatus::down);
    if (node.state() == pb::NodeStatus::down) continue;
    slow.add(labels, !node.slowness().empty());
    cpu.add(labels, node.usage().cpu_seconds());
    memory.add(labels, node.usage().peak_rss_bytes());
    sent.add(labels, node.usage().link_bytes_sent());
    received.add(labels, node.usage().link_bytes_received());
  }
}

void add_disk_metrics(const pb::NodeList& nodes, std::vector<prometheus::MetricFamily>& families) {
  const SnapshotMetric failed(families, "disk_failed", "1 if the worker does not use the disk, or only reads it.");
  const SnapshotMetric available(families, "disk_available_bytes", "Free space of the disk.");
  const SnapshotMetric size(families, "disk_size_bytes", "Size of the disk's file system.");
  const SnapshotMetric read(families, "disk_read_bytes_total", "Bytes read from the disk.");
  const SnapshotMetric written(families, "disk_written_bytes_total", "Bytes written to the disk.");
  const SnapshotMetric busy(families, "disk_busy_seconds_total", "Time in which the disk served a request.");
  for (const pb::NodeStatus& node : nodes.nodes()) {
    if (node.state() == pb::NodeStatus::down) continue;
    for (int index = 0; index < node.disks_size(); ++index) {
      const Labels labels{{"worker", node.name()}, {"disk", std::to_string(index)}};
      failed.add(labels, !node.disks(index).failure().empty() || !node.disks(index).write_failure().empty());
      available.add(labels, node.disks(index).available_bytes());
      size.add(labels, node.disks(index).total_bytes());
      if (index >= node.usage().disks_size()) continue;
      read.add(labels, node.usage().disks(index).bytes_read());
      written.add(labels, node.usage().disks(index).bytes_written());
      busy.add(labels, node.usage().disks(index).busy_seconds());
    }
  }
}

void add_dataset_metrics(const pb::DatasetList& datasets, std::vector<prometheus::MetricFamily>& families) {
  SnapshotMetric(families, "datasets", "Published datasets.")
      .add_counts("health", pb::DatasetStatus::Health_descriptor(), datasets.datasets(), &pb::DatasetStatus::health);
  const SnapshotMetric unhealthy(families, "dataset_unhealthy", "1 for each dataset that is degraded or unavailable.");
  const SnapshotMetric tolerated_losses(families, "dataset_tolerated_losses",
                                        "Further failure domains that each dataset survives the loss of.");
  for (const pb::DatasetStatus& dataset : datasets.datasets()) {
    tolerated_losses.add({{"dataset", dataset.name()}}, dataset.tolerated_loss_count());
    if (dataset.health() == pb::DatasetStatus::healthy) continue;
    unhealthy.add({{"dataset", dataset.name()}, {"health", pb::DatasetStatus::Health_Name(dataset.health())}}, 1);
  }
}

prometheus::Family<prometheus::Counter>& add_counters(prometheus::Registry& registry, const std::string& name,
                                                      const std::string& help) {
  return prometheus::BuildCounter().Name("pipesort_" + name).Help(help).Register(registry);
}

}  // namespace

Metrics::Metrics()
    : events_(add_counters(registry_, "events_total", "State changes and recovery steps.")),
      requests_(add_counters(registry_, "api_requests_total", "Authorized HTTP requests.")),
      worker_messages_(add_counters(registry_, "worker_messages_total", "Control messages from workers.").Add({})),
      catalog_size_(prometheus::BuildGauge()
                        .Name("pipesort_catalog_size_bytes")
                        .Help("The database of the etcd member that is closest to its quota.")
                        .Register(registry_)
                        .Add({})),
      catalog_quota_(prometheus::BuildGauge()
                         .Name("pipesort_catalog_quota_bytes")
                         .Help("The size at which that member refuses writes.")
                         .Register(registry_)
                         .Add({})),
      commit_seconds_(prometheus::BuildHistogram()
                          .Name("pipesort_catalog_commit_seconds")
                          .Help("Duration of catalog commits.")
                          .Register(registry_)
                          .Add({}, prometheus::Histogram::BucketBoundaries{0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10})) {}

prometheus::Counter& Metrics::add_request_counter(const std::string& method, const std::string& path) {
  return requests_.Add({{"method", method}, {"path", path}});
}

std::string Metrics::format(const std::optional<ClusterSnapshot>& cluster) const {
  std::vector<prometheus::MetricFamily> families = registry_.Collect();
  SnapshotMetric(families, "leader", "1 on the leading coordinator.").add({}, cluster.has_value());
  if (cluster) {
    add_job_metrics(cluster->jobs, families);
    add_node_metrics(cluster->nodes, families);
    add_disk_metrics(cluster->nodes, families);
    add_dataset_metrics(cluster->datasets, families);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace pipesort::coordinator
