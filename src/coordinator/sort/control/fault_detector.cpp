#include "coordinator/sort/control/fault_detector.h"

#include "coordinator/health/slow_parts.h"
#include "coordinator/tasks/task_group.h"
#include "util/overload.h"

namespace pipesort::coordinator {
namespace {

// The part of the failure timeout for which reports of broken links are collected before an eviction, so that one
// isolated member is evicted rather than each peer that happens to report it first.
constexpr double kEvictionDelayFraction = 0.2;
// The further part for which a link must stay broken if it is all the evidence against either end. A fault of one
// member shows on other links meanwhile, and a stalled connection gets another retransmission.
constexpr double kTieDelayFraction = 0.8;

}  // namespace

void FaultDetector::handle_failure(std::uint32_t member_index, const pb::TaskReport& report) {
  const pb::TaskFailure& failure = report.failure();
  const std::string& reason = failure.error().message();
  if (failure.is_loss()) {
    add_fault(member_index, "member_lost", reason);
    return;
  }
  switch (failure.cause()) {
    case pb::TaskFailure::bad_replica:
      get_worker_faults(member_index).set_has_bad_replica(true);
      add_fault(member_index, "bad_replica", reason);
      break;
    case pb::TaskFailure::range_overflow:
      add_fault(member_index, "range_overflow", reason);
      break;
    case pb::TaskFailure::transient: {
      pb::WorkerFaults& faults = get_worker_faults(member_index);
      faults.set_failed_task_count(faults.failed_task_count() + 1);
      add_fault(member_index, "task_failed", reason);
      break;
    }
    default:
      throw_task_failure(members_.get_name(member_index), report);
  }
}

void FaultDetector::check_slow_members() {
  for (const auto& [index, slowness] : slow_detector_.choose_members_to_remove()) {
    add_fault(index, "member_slow", "the job ends sooner without its " + describe_slowness(slowness));
  }
}

bool FaultDetector::try_add_slow_member(std::uint32_t index, const std::string& reason) {
  if (!slow_detector_.try_avoid_member(index)) return false;
  add_fault(index, "member_slow", reason);
  return true;
}

std::vector<BrokenLink> FaultDetector::collect_broken_links() {
  const Membership& membership = context_.get_membership();
  const double timeout_seconds = context_.get_options().failure_timeout_seconds;
  std::vector<BrokenLink> links = members_.list_broken_links();
  const bool needs_evidence = is_tie(links) && std::ranges::all_of(links, [&](const BrokenLink& link) {
                                return membership.is_connected(members_.get_name(link.second));
                              });
  links = link_history_.confirm_links(links, context_.get_seconds(), [&](std::uint32_t index) {
    // Behind a congested link, single connections stall in TCP's exponential backoff.
    if (slow_detector_.is_congested(index)) return (kMaxTimeoutFactor - 1) * timeout_seconds;
    return std::max(get_overload_seconds(index), needs_evidence ? kTieDelayFraction * timeout_seconds : 0);
  });
  // A member that neither a peer nor the coordinator can reach has crashed.
  std::set<std::uint32_t> excluded_indexes = faulty_indexes_;
  for (const auto& [reporter, peer] : links) {
    if (!membership.is_connected(members_.get_name(peer)) && excluded_indexes.insert(peer).second) {
      handle_crash(peer, reporter);
    }
  }
  std::erase_if(links, [&](const BrokenLink& link) {
    return excluded_indexes.contains(link.first) || excluded_indexes.contains(link.second);
  });
  return links;
}

void FaultDetector::check_links() {
  const std::vector<BrokenLink> links = collect_broken_links();
  if (links.empty()) {
    broken_link_seconds_.reset();
    return;
  }
  broken_link_seconds_ = broken_link_seconds_.value_or(context_.get_seconds());
  const double delay_seconds = kEvictionDelayFraction * context_.get_options().failure_timeout_seconds;
  if (context_.get_seconds() - *broken_link_seconds_ < delay_seconds) return;
  broken_link_seconds_.reset();
  evict_members(links);
}

// Another direct round costs a scan, so such a round waits for a stalled connection until its link counts as broken.
std::vector<BrokenLink> FaultDetector::collect_stalled_links() {
  if (progress_.round().kind() == pb::direct_round) return {};
  std::vector<BrokenLink> links = members_.list_broken_links(&pb::RoundProgress::stalled_member_indexes);
  // check_links() evicts a member that answers on no connection, but does so late if congestion may be the cause.
  std::erase_if(links, [this](const BrokenLink& link) {
    return std::ranges::binary_search(members_.get_progress(link.first).unreachable_member_indexes(), link.second) &&
           !slow_detector_.is_congested(link.first) && !slow_detector_.is_congested(link.second);
  });
  return stall_history_.confirm_links(links, context_.get_seconds(),
                                      std::bind_front(&FaultDetector::get_overload_seconds, this));
}

bool FaultDetector::check_connections() {
  std::vector<BrokenLink> links = members_.list_broken_links(&pb::RoundProgress::page_loss_member_indexes);
  const bool has_lost_pages = !links.empty();
  std::ranges::copy(collect_stalled_links(), std::back_inserter(links));
  if (links.empty() || has_faulty_members()) return false;
  std::vector<BrokenLink> repeated_links;
  std::ranges::copy_if(links, std::back_inserter(repeated_links), [this](const BrokenLink& link) {
    return has_failed_connection(link.first) || has_failed_connection(link.second);
  });
  if (!repeated_links.empty()) {
    evict_members(repeated_links);
    return false;
  }
  for (const auto& [reporter, peer] : links) {
    for (const std::uint32_t index : {reporter, peer}) get_worker_faults(index).set_has_failed_connection(true);
  }
  progress_.set_last_fault(fmt::format("the connection from worker {} to worker {} has {}",
                                       members_.get_name(links.front().second), members_.get_name(links.front().first),
                                       has_lost_pages ? "lost or corrupted pages" : "stalled"));
  context_.add_event("connection_failed", progress_.last_fault());
  return true;
}

double FaultDetector::get_overload_seconds(std::uint32_t index) const {
  return context_.get_membership().get_timeout_seconds(members_.get_name(index)) -
         context_.get_options().failure_timeout_seconds;
}

void FaultDetector::evict_members(std::span<const BrokenLink> links) {
  // Outweighs every difference between the other costs.
  constexpr int kSuspicionCost = -5;
  const auto get_cost = [this](std::uint32_t index) {
    return (slow_detector_.is_suspect(index) ? -1 : members_.get_departure_cost(index)) +
           (has_failed_connection(index) ? kSuspicionCost : 0);
  };
  for (const std::uint32_t index : choose_evictions(links, get_cost)) {
    get_worker_faults(index).set_evicted_incarnation(progress_.round().members(static_cast<int>(index)).incarnation());
    add_fault(index, "member_evicted", "it cannot exchange data with all other members");
  }
}

// The host of a crashed process is up, so the worker is likely to restart, unless it is draining. That saves the
// rebuilding of its input, which costs up to about one scan. The restart or the failure timeout ends the wait earlier,
// by failing the member's task.
void FaultDetector::handle_crash(std::uint32_t index, std::uint32_t reporter_index) {
  const double seconds = context_.get_seconds();
  const double waited_seconds = seconds - crash_seconds_.try_emplace(index, seconds).first->second;
  const auto worker = context_.get_workers().find(members_.get_name(index));
  const bool may_restart = worker != context_.get_workers().end() && !worker->second.is_draining;
  if (may_restart && waited_seconds < progress_.round().predicted_scan_seconds() && members_.needs_rebuilding(index))
    return;
  add_fault(index, "member_lost",
            fmt::format("it has lost its connections to the coordinator and to {}", members_.get_name(reporter_index)));
}

void FaultDetector::add_fault(std::uint32_t index, const std::string& event_kind, const std::string& reason) {
  if (!faulty_indexes_.insert(index).second) return;
  if (event_kind == "member_lost" || event_kind == "member_evicted") {
    pb::WorkerFaults& faults = get_worker_faults(index);
    faults.set_lost_count(faults.lost_count() + 1);
  }
  progress_.set_last_fault(fmt::format("worker {} leaves the round: {}", members_.get_name(index), reason));
  context_.add_event(event_kind, progress_.last_fault());
}

bool FaultDetector::has_failed_connection(std::uint32_t index) const {
  const auto faults = progress_.worker_faults().find(members_.get_name(index));
  return faults != progress_.worker_faults().end() && faults->second.has_failed_connection();
}

pb::WorkerFaults& FaultDetector::get_worker_faults(std::uint32_t index) {
  return (*progress_.mutable_worker_faults())[members_.get_name(index)];
}

}  // namespace pipesort::coordinator
