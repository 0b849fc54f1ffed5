#include "worker/control_link.h"

#include <algorithm>

#include "net/rpc/rpc_server.h"
#include "net/transport/delay_monitor.h"
#include "net/transport/message.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/overload.h"

namespace pipesort::worker {
namespace {

// Fractions of the failure timeout. The leader sends something at least every 0.2. Giving up on it after 0.5 leaves
// time to register with its successor before that declares this worker lost.
constexpr double kHeartbeatFraction = 1.0 / kWorkerHeartbeatsPerTimeout;
constexpr double kSilenceFraction = 0.5;
// After the loss of a connection, the first attempt at each standby gets only this long. The cause may be a congested
// network, and the worker must then register with the same leader again before that declares it lost.
constexpr double kStandbyProbeFraction = 0.1;
constexpr double kMaxRetryDelayFraction = 0.05;

constexpr std::chrono::milliseconds kMinRetryDelay{20};

}  // namespace

ControlLink::ControlLink(net::Transport& transport, std::vector<std::string> coordinators, LeaderStore& leaders,
                         ControlHandler& handler)
    : transport_(transport), coordinators_(std::move(coordinators)), leaders_(leaders), handler_(handler) {}

void ControlLink::run(const std::stop_token& stop) {
  std::vector<std::string> last_reasons(coordinators_.size());
  std::size_t failed_attempt_count = 0;
  bool has_registered = false;
  Clock::duration retry_delay = kMinRetryDelay;
  try {
    for (std::size_t index = 0;; index = (index + 1) % coordinators_.size()) {
      const bool is_standby_probe = has_registered && failed_attempt_count + 1 < coordinators_.size();
      const std::string reason =
          run_connection(coordinators_[index], is_standby_probe ? kStandbyProbeFraction : kSilenceFraction, stop);
      if (std::exchange(last_reasons[index], reason) != reason || is_registered_) {
        spdlog::info("coordinator_disconnected address={} reason={}", coordinators_[index], quote_log_value(reason));
      }
      if (is_registered_) {
        has_registered = true;
        failed_attempt_count = 0;
        retry_delay = kMinRetryDelay;
      } else if (++failed_attempt_count % coordinators_.size() == 0) {
        sleep_for(retry_delay, stop);
        retry_delay = std::min(2 * retry_delay, get_timeout_fraction(kMaxRetryDelayFraction));
      }
    }
  } catch (const CancelledError&) {
    if (!stop.stop_requested()) throw;
  }
}

void ControlLink::request_heartbeat() {
  const MutexLock lock(mutex_);
  events_.is_heartbeat_requested = true;
  event_arrived_.notify_one();
}

double ControlLink::get_timeout_factor() const {
  const Seconds timeout = get_timeout_fraction(1);
  return transport_.get_delay_monitor().get_extended_timeout(timeout) / timeout;
}

std::string ControlLink::run_connection(const std::string& address, double answer_fraction,
                                        const std::stop_token& stop) {
  is_registered_ = false;
  const std::unique_ptr<net::Channel> channel = connect(address);
  pb::WorkerMessage outgoing;
  pb::Registration& registration = *outgoing.mutable_registration() = handler_.create_registration();
  for (const auto& entry : leaders_.get_leaders()) *registration.add_known_leaders() = entry.second;
  registration.set_has_standby(coordinators_.size() > 1);
  channel->send(outgoing);
  Clock::time_point last_message_time = Clock::now();
  Clock::time_point last_heartbeat_time = last_message_time;
  while (true) {
    Events events = wait_for_events(last_heartbeat_time + get_timeout_fraction(kHeartbeatFraction), stop);
    for (pb::CoordinatorMessage& message : events.messages) {
      if (std::optional<std::string> close_reason = apply_message(address, std::move(message))) return *close_reason;
      last_message_time = Clock::now();
    }
    if (events.close_reason) return *events.close_reason;
    const Clock::time_point now = Clock::now();
    const Seconds lateness = now - last_heartbeat_time - get_timeout_fraction(kHeartbeatFraction);
    const bool is_periodic = lateness >= Seconds(0);
    if (is_periodic) {
      last_heartbeat_time = now;
      transport_.get_delay_monitor().record_local_delay(lateness);
    }
    const Seconds silence = events.messages.empty() ? now - last_message_time : Seconds(0);
    if (silence <= get_timeout_fraction((is_registered_ ? kSilenceFraction : answer_fraction) * get_timeout_factor())) {
      if (is_periodic || events.is_heartbeat_requested) send_heartbeat(*channel, is_periodic);
    } else if (coordinators_.size() > 1 || silence > kMaxTimeoutFactor * failure_timeout_) {
      return fmt::format("no message for {:.1f} s", silence.count());
    }
  }
}

std::optional<std::string> ControlLink::apply_message(const std::string& address, pb::CoordinatorMessage message) {
  if (!message.refusal().empty()) {
    if (std::exchange(last_refusal_, message.refusal()) != message.refusal()) {
      spdlog::error("registration_refused address={} error={}", address, quote_log_value(message.refusal()));
    }
    return "the registration was refused";
  }
  if (!leaders_.accept_leader(message.catalog_id(), message.leader_revision(), message.catalog_version())) {
    return fmt::format("leader_revision={} is below {}", message.leader_revision(),
                       leaders_.get_leaders().at(message.catalog_id()).leader_revision());
  }
  if (message.failure_timeout_ms() > 0) failure_timeout_ = std::chrono::milliseconds(message.failure_timeout_ms());
  if (!std::exchange(is_registered_, true)) {
    spdlog::info("coordinator_connected address={} leader_revision={}", address, message.leader_revision());
    last_refusal_.clear();
  }
  transport_.get_delay_monitor().record_remote_delay(Seconds(message.cluster_delay_seconds()));
  handler_.handle_message(std::move(message));
  return std::nullopt;
}

void ControlLink::send_heartbeat(net::Channel& channel, bool is_periodic) {
  wait_for_log_writes();
  pb::WorkerMessage message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat() = handler_.create_heartbeat(is_periodic);
  heartbeat.set_delay_seconds(static_cast<float>(transport_.get_delay_monitor().get_local_delay().count()));
  channel.send(message);
  if (is_periodic) net::reset_unacknowledging_callers(transport_, get_timeout_fraction(kMaxTimeoutFactor));
}

std::unique_ptr<net::Channel> ControlLink::connect(const std::string& address) {
  {
    const MutexLock lock(mutex_);
    events_ = {};
  }
  const auto on_message = [this](const std::string& bytes) {
    auto message = net::parse_message<pb::CoordinatorMessage>(bytes);
    const MutexLock lock(mutex_);
    events_.messages.push_back(std::move(message));
    event_arrived_.notify_one();
  };
  const auto on_close = [this](const std::string& reason) {
    const MutexLock lock(mutex_);
    events_.close_reason = reason;
    event_arrived_.notify_one();
  };
  return net::connect_channel(transport_, address, {on_message, on_close});
}

ControlLink::Events ControlLink::wait_for_events(Clock::time_point deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  event_arrived_.wait_until(lock, stop, deadline, [&]() REQUIRES(mutex_) {
    return !events_.messages.empty() || events_.close_reason || events_.is_heartbeat_requested;
  });
  throw_if_cancelled(stop);
  return std::exchange(events_, {});
}

Clock::duration ControlLink::get_timeout_fraction(double fraction) const {
  return std::chrono::duration_cast<Clock::duration>(fraction * failure_timeout_);
}

}  // namespace pipesort::worker
