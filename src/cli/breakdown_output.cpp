#include "cli/breakdown_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/text_output.h"
#include "client/api_client.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

// Smaller shares would be printed as 0%.
constexpr double kMinPrintedShare = 0.005;

// Plain seconds are easier to compare and subtract than minutes and seconds.
std::string format_plain_seconds(double seconds) { return fmt::format("{:.1f} s", seconds); }

std::string format_optional_seconds(bool is_present, double seconds) {
  return is_present ? fmt::format("{:.1f}", seconds) : kAbsent;
}

std::string describe_limit(const pb::ResourceLimit& limit) {
  std::vector<std::string> terms;
  for (const auto& [bytes, purpose] :
       {std::pair(limit.input_bytes(), limit.resource() == "disks" ? "input" : "exchange"),
        std::pair(limit.overflow_bytes(), "rereads and spills"),
        std::pair(limit.output_bytes(), limit.resource() == "disks" ? "protected output" : "protection")}) {
    if (bytes > 0) terms.push_back(fmt::format("{} of {}", format_size(bytes), purpose));
  }
  return fmt::format("{} for {} at {}", format_plain_seconds(limit.seconds()),
                     terms.empty() ? "no bytes" : fmt::to_string(fmt::join(terms, " + ")),
                     format_rate(limit.bytes_per_second()));
}

std::string describe_waits(const pb::TimeShares& shares) {
  std::multimap<double, std::string, std::greater<>> causes;
  for (const auto& [cause, share] : std::map(shares.waiting_for().begin(), shares.waiting_for().end())) {
    if (share >= kMinPrintedShare) causes.emplace(share, cause);
  }
  std::vector<std::string> parts;
  for (const auto& [share, cause] : causes) parts.push_back(cause + " " + format_percentage(share));
  return parts.empty() ? kAbsent : fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_commit(const pb::JobStatus& status) {
  const pb::SortBreakdown& breakdown = status.breakdown();
  std::string text = format_plain_seconds(breakdown.before_commit_seconds());
  for (const auto& [phase, seconds] : std::map(status.phases().begin(), status.phases().end())) {
    if (phase == "rebuild" || phase == "encode" || phase == "replicate")
      text += fmt::format(", {} {}", phase, format_plain_seconds(seconds));
  }
  if (const pb::TimeShares& shares = breakdown.before_commit_shares(); breakdown.has_before_commit_shares()) {
    text += fmt::format("; disks {} busy", format_percentage(shares.disks()));
    if (shares.has_links()) text += ", links " + format_percentage(shares.links());
    if (shares.has_uplinks()) text += ", uplinks " + format_percentage(shares.uplinks());
  }
  return text;
}

std::string describe_byte_factors(const pb::SortBreakdown& breakdown) {
  const pb::ByteFactors& factors = breakdown.bytes_per_input_byte();
  return fmt::format("{}disks {:.2f} ({:.2f} read, {:.2f} written), links {:.2f}, {}stored parity {:.3f}",
                     breakdown.is_incomplete() ? "at least: " : "", factors.disk_read() + factors.disk_written(),
                     factors.disk_read(), factors.disk_written(), factors.links(),
                     factors.uplinks() > 0 ? fmt::format("uplinks {:.2f}, ", factors.uplinks()) : "",
                     factors.stored_parity());
}

std::string format_breakdown_summary(const pb::JobStatus& status) {
  const pb::SortBreakdown& breakdown = status.breakdown();
  const bool is_finished = client::is_job_finished(status);
  std::string time = format_plain_seconds(status.elapsed_seconds()) + (is_finished ? "" : " so far");
  if (status.state() == pb::JobStatus::succeeded && breakdown.limit_seconds() > 0)
    time += fmt::format(", {:.2f} x the limit", status.elapsed_seconds() / breakdown.limit_seconds());
  if (status.has_prediction()) time += "; " + format_plain_seconds(status.prediction().seconds()) + " predicted";
  std::vector<TableRow> rows = {
      {"job", status.job_id() + ", " + pb::JobStatus::State_Name(status.state())},
      {"time", time},
      {"limit", breakdown.limit_seconds() > 0 ? format_plain_seconds(breakdown.limit_seconds())
                                              : "unknown, because the disks had no calibration"}};
  for (const pb::ResourceLimit& limit : breakdown.limits())
    rows.push_back({"  " + limit.resource(), describe_limit(limit)});
  rows.insert(rows.end(), {{"before the first round", format_plain_seconds(breakdown.queued_seconds())},
                           {"kept rounds", format_plain_seconds(breakdown.kept_round_seconds()) + ", with " +
                                               format_plain_seconds(breakdown.tail_seconds()) + " of tails"},
                           {"discarded rounds", format_plain_seconds(breakdown.discarded_round_seconds())},
                           {"between rounds", format_plain_seconds(breakdown.between_rounds_seconds())},
                           {"before the commit", describe_commit(status)},
                           {"bytes per input byte", describe_byte_factors(breakdown)}});
  if (breakdown.is_incomplete())
    rows.push_back({"incomplete", "the leader has changed, and some measurements with it"});
  return format_table(rows);
}

TableRow make_phase_row(const pb::PhaseBreakdown& phase) {
  TableRow row = {phase.name(),
                  format_optional_seconds(phase.has_first_seconds(), phase.first_seconds()),
                  format_optional_seconds(phase.has_half_seconds(), phase.half_seconds()),
                  format_optional_seconds(phase.has_ninety_percent_seconds(), phase.ninety_percent_seconds()),
                  format_optional_seconds(phase.has_all_seconds(), phase.all_seconds()),
                  format_optional_seconds(phase.has_ninety_percent_seconds() && phase.has_all_seconds(),
                                          phase.all_seconds() - phase.ninety_percent_seconds())};
  const pb::TimeShares& shares = phase.shares();
  for (const auto& [is_present, share] :
       {std::pair(true, shares.cpu()), std::pair(true, shares.disks()), std::pair(shares.has_links(), shares.links()),
        std::pair(shares.has_uplinks(), shares.uplinks()), std::pair(true, shares.waiting())}) {
    row.push_back(phase.has_shares() && is_present ? format_percentage(share) : kAbsent);
  }
  row.push_back(describe_waits(shares));
  return row;
}

std::string format_tail_workers(const pb::RoundBreakdown& round) {
  std::vector<TableRow> rows = {{"PHASE", "WORKER", "LAG", "CAUSE", "EVIDENCE"}};
  for (const pb::PhaseBreakdown& phase : round.phases()) {
    std::int64_t unlisted_count = phase.late_worker_count();
    for (const pb::TailWorker& tail_worker : phase.tail_workers()) {
      std::string cause = pb::TailWorker::Cause_Name(tail_worker.cause());
      std::ranges::replace(cause, '_', ' ');
      rows.push_back({phase.name(), tail_worker.worker(),
                      format_optional_seconds(tail_worker.lag_seconds() > 0, tail_worker.lag_seconds()), cause,
                      tail_worker.evidence()});
      if (tail_worker.lag_seconds() > 0) --unlisted_count;
    }
    if (unlisted_count > 0) rows.push_back({phase.name(), fmt::format("{} more", unlisted_count)});
  }
  return rows.size() > 1 ? "\n" + format_table(rows) : "";
}

std::string format_round(const pb::RoundBreakdown& round) {
  std::string title = fmt::format("Round {} ({}, {} worker{}), {:.1f} to {:.1f} s: {}", round.number(),
                                  pb::RoundBreakdown::Kind_Name(round.kind()), round.worker_count(),
                                  round.worker_count() == 1 ? "" : "s", round.start_seconds(), round.end_seconds(),
                                  pb::RoundBreakdown::Outcome_Name(round.outcome()));
  if (round.rebuilt_input_bytes() > 0) title += "; rebuilds " + format_size(round.rebuilt_input_bytes()) + " of input";
  if (!round.reason().empty()) title += "; " + round.reason();
  if (round.has_resumed_seconds()) title += "; measured from " + format_plain_seconds(round.resumed_seconds());
  std::vector<TableRow> rows = {
      {"PHASE", "FIRST", "HALF", "90%", "ALL", "TAIL", "CPU", "DISKS", "LINKS", "UPLINKS", "WAITING", "FOR"}};
  for (const pb::PhaseBreakdown& phase : round.phases()) rows.push_back(make_phase_row(phase));
  return "\n" + format_table({{title}}) + format_table(rows) + format_tail_workers(round);
}

}  // namespace

std::string format_breakdown(const pb::JobStatus& status) {
  if (!status.has_breakdown()) {
    return fmt::format("job {} has no breakdown: {}\n", status.job_id(),
                       client::is_job_finished(status) ? "it ran no round, or its details are no longer kept"
                                                       : "it has not started a round");
  }
  std::string text = format_breakdown_summary(status);
  std::uint32_t next_number = 1;
  for (const pb::RoundBreakdown& round : status.breakdown().rounds()) {
    if (round.number() > next_number)
      text += fmt::format("\nRounds {} to {} are left out.\n", next_number, round.number() - 1);
    text += format_round(round);
    next_number = round.number() + 1;
  }
  return text +
         "\nFIRST to ALL: when so many workers had ended the phase, in seconds since the submission.\n"
         "CPU to WAITING: shares of the time up to the 90%. LAG: seconds after HALF.\n";
}

}  // namespace pipesort::cli
