#include "coordinator/core/job_usage.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator {
namespace {

void add_usage(const pb::NodeUsage& usage, pb::JobNodeStatus& node) {
  while (node.disks_size() < usage.disks_size()) node.add_disks();
  for (int index = 0; index < usage.disks_size(); ++index) {
    const pb::DiskUsage& disk = usage.disks(index);
    pb::DiskUsage& sum = *node.mutable_disks(index);
    sum.set_bytes_read(sum.bytes_read() + disk.bytes_read());
    sum.set_bytes_written(sum.bytes_written() + disk.bytes_written());
    sum.set_seek_count(sum.seek_count() + disk.seek_count());
    sum.set_busy_seconds(sum.busy_seconds() + disk.busy_seconds());
  }
  node.set_link_bytes_sent(node.link_bytes_sent() + usage.link_bytes_sent());
  node.set_link_bytes_received(node.link_bytes_received() + usage.link_bytes_received());
  node.set_cpu_seconds(node.cpu_seconds() + usage.cpu_seconds());
  node.set_peak_rss_bytes(std::max(node.peak_rss_bytes(), usage.peak_rss_bytes()));
}

// Returns a value that changes when the task advances.
std::uint64_t get_progress_sum(const pb::TaskReport& report) {
  const pb::RoundProgress& round = report.round_progress();
  return report.state() + report.processed_bytes() + round.phase() + round.work_bytes() + round.scanned_record_count() +
         round.received_record_count() + round.output_record_count();
}

}  // namespace

void JobUsage::add_task(TaskId task_id, const std::string& worker) {
  tasks_[task_id].worker = worker;
  nodes_[worker].set_name(worker);
}

bool JobUsage::apply_report(const pb::TaskReport& report) {
  Task& task = tasks_.at(report.task_id());
  if (report.has_usage()) task.usage = report.usage();
  const std::uint64_t progress_sum = get_progress_sum(report);
  return std::exchange(task.progress_sum, progress_sum) != progress_sum;
}

void JobUsage::remove_task(TaskId task_id) {
  const auto node = tasks_.extract(task_id);
  if (node) add_usage(node.mapped().usage, nodes_.at(node.mapped().worker));
}

std::vector<TaskId> JobUsage::list_task_ids() const {
  std::vector<TaskId> task_ids;
  task_ids.reserve(tasks_.size());
  for (const auto& entry : tasks_) task_ids.push_back(entry.first);
  return task_ids;
}

void JobUsage::fill_nodes(pb::JobStatus& status) const {
  std::map<std::string, pb::JobNodeStatus> nodes = nodes_;
  for (const auto& [task_id, task] : tasks_) add_usage(task.usage, nodes.at(task.worker));
  for (auto& [name, node] : nodes) *status.add_nodes() = std::move(node);
}

}  // namespace pipesort::coordinator
