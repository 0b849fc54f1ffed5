#include "cli/job_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <tuple>

#include "cli/text_output.h"
#include "client/api_client.h"
#include "storage/input_selection.h"
#include "util/request_lists.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

// Automatic repairs have the minimum priority.
std::string format_priority(std::int32_t priority) {
  return priority == std::numeric_limits<std::int32_t>::min() ? "lowest" : std::to_string(priority);
}

std::string format_job_subject(const pb::JobRequest& request) {
  if (request.has_sort())
    return fmt::format("{} -> {}", fmt::join(list_inputs(request.sort()), " + "), request.sort().output());
  if (request.has_join())
    return fmt::format("{}, {} -> {}", request.join().left(), request.join().right(), request.join().output());
  if (request.has_generate()) return request.generate().name();
  if (request.has_put()) return request.put().name();
  if (request.has_import()) return request.import().name();
  if (request.has_verify()) return request.verify().name();
  if (request.has_export_()) return request.export_().name();
  if (request.has_unexport()) return request.unexport().directory();
  return kAbsent;
}

std::string format_submitter(const pb::JobStatus& status) {
  return status.submitted_by().empty() ? kAbsent : status.submitted_by();
}

std::string format_job_size(const pb::JobStatus& status) {
  const std::uint64_t bytes = status.record_count() * status.record_size();
  return bytes > 0 ? format_size(bytes) : kAbsent;
}

// Returns whether the job has met its deadline, or is expected to.
std::string format_deadline_outcome(const pb::JobStatus& status) {
  const double deadline_seconds = status.request().deadline_seconds();
  if (deadline_seconds == 0) return kAbsent;
  const std::string lateness = format_seconds(status.lateness_seconds());
  if (client::is_job_finished(status)) {
    if (status.lateness_seconds() > 0) return "missed by " + lateness;
    return status.state() == pb::JobStatus::succeeded ? "met" : "not met";
  }
  if (status.lateness_seconds() > 0) return fmt::format("at risk, {} late", lateness);
  if (status.deadline_at_risk()) return "at risk";
  if (status.remaining_is_lower_bound()) return "unknown";
  return format_seconds(deadline_seconds - status.elapsed_seconds() - status.remaining_seconds()) + " of slack";
}

// Lists the phases of a sort in their order, and then the others. A predicted phase has no time before it begins, or if
// it has passed during a failover.
void add_phase_rows(const pb::JobStatus& status, std::vector<TableRow>& rows) {
  const std::vector<std::string> order = {
      "queued",          "sample",          "exchange",          "merge",          "sync",         "waiting_for_input",
      "repairing_input", "recovery_sample", "recovery_exchange", "recovery_merge", "recovery_sync"};
  const auto get_key = [&](const std::string& name) {
    return std::tuple(std::ranges::find(order, name) - order.begin(), name == "commit", name);
  };
  std::map<decltype(get_key("")), std::string> texts;
  for (const auto& [name, seconds] : status.phases()) texts[get_key(name)] = format_seconds(seconds);
  for (const pb::PlanPhase& phase : status.prediction().phases()) {
    texts.try_emplace(get_key(phase.name()), kAbsent).first->second += ", predicted " + format_seconds(phase.seconds());
  }
  for (const auto& [key, text] : texts) rows.push_back({"phase " + std::get<std::string>(key), text});
}

std::string format_omitted_events(std::uint64_t event_count) {
  return fmt::format("events omitted: {} (see the log of the coordinator)", event_count);
}

}  // namespace

std::string format_job_progress(const pb::JobStatus& status) {
  std::string text =
      fmt::format("{}, {} elapsed", format_percentage(status.progress()), format_seconds(status.elapsed_seconds()));
  if (status.remaining_seconds() > 0) {
    text += fmt::format(", {}{} left", status.remaining_is_lower_bound() ? "at least " : "",
                        format_seconds(status.remaining_seconds()));
  }
  if (status.deadline_at_risk()) text += ", DEADLINE AT RISK";
  if (!status.bottleneck().empty()) text += ", bottleneck: " + status.bottleneck();
  if (!status.stragglers().empty()) text += ", slow: " + status.stragglers(0);
  return text;
}

std::string format_job_result(const pb::JobStatus& status) {
  std::string text = fmt::format("job {} {}", status.job_id(), pb::JobStatus::State_Name(status.state()));
  if (client::is_job_finished(status)) text += " in " + format_seconds(status.elapsed_seconds());
  if (status.attempt() > 1) text += fmt::format(", attempt {}", status.attempt());
  if (status.is_unchanged()) text += ", unchanged";
  if (status.state() == pb::JobStatus::succeeded) {
    if (status.record_count() > 0) text += fmt::format(", {} records", status.record_count());
    if (status.request().sort().has_filter()) text += fmt::format(", {} read", status.input_record_count());
    if (status.request().sort().unique() != pb::keep_all || status.request().sort().has_filter())
      text += fmt::format(", {} dropped", status.dropped_record_count());
    if (status.has_left()) {
      text +=
          fmt::format(", {} read, {} dropped, unmatched: {} left and {} right", status.input_record_count(),
                      status.dropped_record_count(), status.left().unmatched_count(), status.right().unmatched_count());
    }
    if (const pb::UnmatchedKeys& keys = status.unmatched_keys(); keys.unmatched_count() > 0)
      text += fmt::format(", {} of {} omitted keys without records", keys.unmatched_count(), keys.key_count());
    if (!status.checksum().empty()) text += ", checksum " + status.checksum();
    if (status.recovery_round_count() > 0) text += fmt::format(", recovery rounds: {}", status.recovery_round_count());
    if (status.counters().contains("parity_reduced")) text += ", survives only one lost domain until repair";
    if (status.skipped().path_count() > 0) text += ", " + storage::describe_skipped_paths(status.skipped());
  }
  if (status.deadline_at_risk() && client::is_job_finished(status)) {
    text += ", DEADLINE MISSED by " + format_seconds(status.lateness_seconds());
  }
  std::vector<TableRow> rows;
  for (const std::string& directory : status.export_directories()) {
    rows.push_back({status.request().unexport().dry_run() ? "would remove" : "removed", directory});
  }
  return (status.state() == pb::JobStatus::succeeded ? format_table(rows) : "") + text + "\n";
}

std::string format_finished_job_notice(const pb::JobStatus& status) {
  return fmt::format("job {} of {} has ended, and this ID only returns its result; a new run needs another ID{}",
                     status.job_id(), format_time(status.submitted_unix_ms()),
                     status.state() == pb::JobStatus::succeeded ? "" : " or --retry-failed");
}

std::vector<std::string> format_new_events(const pb::JobStatus& status, std::uint64_t& seen_event_count) {
  std::vector<std::string> lines;
  std::uint64_t event_count = 0;
  for (const pb::JobEvent& event : status.events()) {
    event_count += event.omitted_event_count() + 1;
    if (event_count <= seen_event_count) continue;
    if (const std::uint64_t omitted_count = event_count - seen_event_count - 1; omitted_count > 0)
      lines.push_back(fmt::format("{} {}", status.job_id(), format_omitted_events(omitted_count)));
    lines.push_back(fmt::format("{} {}: {}", status.job_id(), event.kind(), event.message()));
    seen_event_count = event_count;
  }
  return lines;
}

std::string format_job_details(const pb::JobStatus& status) {
  std::vector<TableRow> rows = {{"job", status.job_id()},
                                {status.kind(), format_job_subject(status.request())},
                                {"state", pb::JobStatus::State_Name(status.state())},
                                {"submitted", format_time(status.submitted_unix_ms())},
                                {"client", format_submitter(status)},
                                {"elapsed", format_seconds(status.elapsed_seconds())},
                                {"records", std::to_string(status.record_count())}};
  if (status.dropped_record_count() > 0) rows.push_back({"dropped", std::to_string(status.dropped_record_count())});
  if (status.record_count() * status.record_size() > 0) rows.push_back({"size", format_job_size(status)});
  if (status.has_prediction()) rows.push_back({"predicted", format_seconds(status.prediction().seconds())});
  if (const double seconds = status.request().deadline_seconds(); seconds > 0) {
    rows.push_back({"deadline", format_seconds(seconds) + ", " + format_deadline_outcome(status)});
  }
  if (!client::is_job_finished(status))
    rows.push_back({"progress", status.phase() + ", " + format_job_progress(status)});
  if (status.has_error()) rows.push_back({"error", status.error().message()});
  if (!status.advice().empty()) rows.push_back({"next step", status.advice()});
  if (!status.checksum().empty()) rows.push_back({"checksum", status.checksum()});
  if (status.has_compression_gain()) {
    rows.push_back({"with --compress", fmt::format("{:.0f}% of the size, and about {:.0f}% of the time",
                                                   100 * status.compression_gain().size_fraction(),
                                                   100 * status.compression_gain().time_fraction())});
  }
  add_phase_rows(status, rows);
  for (const pb::Slowdown& slowdown : status.slowdowns()) {
    rows.push_back(
        {"straggler", fmt::format("{}: {}, from {} to {}, mean {:.1f} MB/s", slowdown.resource(),
                                  slowdown.description(), format_seconds(slowdown.start_seconds()),
                                  format_seconds(slowdown.end_seconds()), slowdown.mean_bytes_per_second() / 1e6)});
  }
  for (const pb::JobEvent& event : status.events()) {
    if (event.omitted_event_count() > 0) rows.push_back({"...", format_omitted_events(event.omitted_event_count())});
    rows.push_back({"at " + format_seconds(event.elapsed_seconds()), event.kind() + ": " + event.message()});
  }
  return format_table(rows);
}

std::string format_job_list(const pb::JobList& list) {
  std::vector<TableRow> rows = {
      {"ID", "KIND", "STATE", "PRIORITY", "SUBMITTED", "ELAPSED", "DATASETS", "SIZE", "DEADLINE", "CLIENT"}};
  for (const pb::JobStatus& job : list.jobs()) {
    rows.push_back({job.job_id(), job.kind(), pb::JobStatus::State_Name(job.state()),
                    format_priority(job.request().priority()), format_time(job.submitted_unix_ms()),
                    format_seconds(job.elapsed_seconds()), format_job_subject(job.request()), format_job_size(job),
                    format_deadline_outcome(job), format_submitter(job)});
  }
  return format_table(rows);
}

}  // namespace pipesort::cli
