#include "coordinator/server/isolation_monitor.h"

#include "catalog/isolation_query.h"
#include "net/transport/delay_monitor.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::coordinator {
namespace {

// All are multiples of the failure timeout. Workers send heartbeats every 0.1, leave a silent leader after 0.5, and are
// lost after 1.
constexpr double kIsolationCheckFactor = 0.05;
constexpr double kIsolationQueryFactor = 0.25;
// A worker that has tried a standby gets this long to reach the leader. The short time ends the term before registered
// workers are lost. Otherwise nothing is urgent, and the worker may have to try dead coordinators first.
constexpr double kShortReconnectFactor = 0.2;
constexpr double kLongReconnectFactor = 2;

}  // namespace

void monitor_isolation(const CoordinatorConfig& config, net::Transport& transport, WorkerConnections& connections,
                       const std::stop_token& stop) {
  const Seconds configured_timeout(config.options.failure_timeout_seconds);
  const Seconds interval = kIsolationCheckFactor * configured_timeout;
  catalog::IsolationQuery query(config.catalog);
  bool has_heard_worker = false;
  // A sum of intervals, so that a stall of this process does not count.
  Seconds silence{0};
  Seconds max_silence = Seconds::max();
  while (sleep_unless_stopped(interval, stop)) {
    transport.wait_for_event_loop();
    silence += interval;
    if (connections.take_received_flag()) {
      has_heard_worker = true;
      silence = Seconds(0);
      max_silence = Seconds::max();
    }
    if (silence >= max_silence) {
      throw UnavailableError("no worker has reached this leader for {:.3g} s, but workers reach a standby",
                             silence.count());
    }
    const Seconds timeout = transport.get_delay_monitor().get_extended_timeout(configured_timeout);
    try {
      if (silence < kIsolationQueryFactor * timeout) {
        query.close_query();
      } else if (query.poll_answer()) {
        const double factor = has_heard_worker && silence < timeout ? kShortReconnectFactor : kLongReconnectFactor;
        max_silence = std::min(max_silence, silence + factor * timeout);
      }
    } catch (const Error& error) {
      spdlog::debug("isolation_query_failed error={}", quote_log_value(error.what()));
    }
  }
}

}  // namespace pipesort::coordinator
