#include "storage/peer_client.h"

#include <algorithm>
#include <vector>

#include "storage/peer_protocol.h"
#include "util/overload.h"

namespace pipesort::storage {
namespace {

// Bounds a call to a peer that answers probes but makes no progress.
constexpr std::chrono::minutes kCallTimeout{10};
constexpr std::chrono::milliseconds kMonitorInterval{100};
// A peer is probed after this fraction of the failure timeout without an answer.
constexpr double kProbeDelayFraction = 0.1;
// That probe may be stuck in TCP's backoff, so further ones follow on new connections, this fraction apart.
constexpr double kNewConnectionFraction = 0.25;
// The ratio of a backoff to the silence that preceded it.
constexpr int kBackoffFactor = 10;

// Until the first reply: a guess that neither floods nor excludes the disk.
constexpr double kGuessedDiskBytesPerSecond = 50e6;

// A stop source that follows two tokens.
class CombinedStop {
 public:
  CombinedStop(const std::stop_token& first, const std::stop_token& second)
      : first_callback_(first, [this] { source_.request_stop(); }),
        second_callback_(second, [this] { source_.request_stop(); }) {}

  std::stop_token get_token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::stop_callback<std::function<void()>> first_callback_;
  std::stop_callback<std::function<void()>> second_callback_;
};

ErrorCode get_error_code(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const Error& error) {
    return error.get_code();
  }
}

}  // namespace

void PeerClient::start_call(net::RpcRequest request, Seconds failure_timeout, const std::stop_token& stop,
                            net::RpcClient::Callback callback) {
  std::stop_token failure_token;
  {
    const MutexLock lock(mutex_);
    Peer& peer = peers_[request.address];
    if (peer.pending_call_count++ == 0) peer.last_contact_time = Clock::now();
    peer.failure_timeout = failure_timeout;
    failure_token = peer.failure_source.get_token();
    try {
      if (!is_monitoring_) monitor_thread_.post(std::bind_front(&PeerClient::monitor_peers, this));
      is_monitoring_ = true;
    } catch (const std::system_error&) {
      // The call needs no thread. The next one starts the monitor, and kCallTimeout applies until then.
    }
  }
  const auto combined_stop = std::make_shared<CombinedStop>(stop, failure_token);
  auto on_response = [this, address = request.address, failure_timeout, failure_token, combined_stop,
                      callback = std::move(callback)](std::exception_ptr error, net::RpcResponse response) {
    if (error && failure_token.stop_requested()) {
      error = std::make_exception_ptr(UnavailableError("the worker at {} did not answer within failure_timeout={} s",
                                                       address, failure_timeout.count()));
    }
    finish_call(address, error);
    callback(error, std::move(response));
  };
  request.timeout = kCallTimeout;
  // The probes use other connections than the calls with records.
  request.connection_timeout =
      std::chrono::duration_cast<std::chrono::milliseconds>(kMaxTimeoutFactor * failure_timeout);
  rpc_client_.start_call(std::move(request), std::move(on_response), combined_stop->get_token());
}

void PeerClient::finish_call(const std::string& address, const std::exception_ptr& error) {
  const MutexLock lock(mutex_);
  Peer& peer = peers_[address];
  --peer.pending_call_count;
  if (!error) {
    peer.last_contact_time = Clock::now();
    peer.is_unreachable = false;
    peer.backoff_end_time = {};
  } else if (get_error_code(error) == ErrorCode::kUnavailable) {
    peer.is_unreachable = true;
    const Clock::time_point now = Clock::now();
    peer.backoff_end_time = std::max(peer.backoff_end_time, now + kBackoffFactor * (now - peer.last_contact_time));
  }
}

bool PeerClient::is_unreachable(const std::string& address) const {
  const MutexLock lock(mutex_);
  return peers_.contains(address) && peers_.at(address).is_unreachable;
}

bool PeerClient::check_backoff(const std::string& address) {
  MutexLock lock(mutex_);
  const auto peer = peers_.find(address);
  if (peer == peers_.end() || Clock::now() >= peer->second.backoff_end_time) return false;
  if (peer->second.pending_call_count > 0) return true;
  const Seconds failure_timeout = peer->second.failure_timeout;
  lock.unlock();
  start_call({.address = address, .method_id = kProbeMethodId}, failure_timeout, /*stop=*/{},
             [](const std::exception_ptr&, const net::RpcResponse&) {});
  return true;
}

void PeerClient::record_write_start(const std::string& address, std::uint32_t disk_index, std::size_t size) {
  const MutexLock lock(mutex_);
  peers_[address].disks[disk_index].unacknowledged_bytes += size;
}

void PeerClient::record_write_end(const std::string& address, std::uint32_t disk_index, std::size_t size,
                                  const pb::WriteFileReply* reply) {
  const MutexLock lock(mutex_);
  RemoteDisk& disk = peers_[address].disks[disk_index];
  disk.unacknowledged_bytes -= size;
  if (reply == nullptr) return;
  disk.bytes_per_second = reply->bytes_per_second();
  disk.idle_time = Clock::now() + std::chrono::duration_cast<Clock::duration>(Seconds(reply->backlog_seconds()));
}

double PeerClient::estimate_write_seconds(const std::string& address, std::uint32_t disk_index, std::size_t size) {
  const MutexLock lock(mutex_);
  const RemoteDisk& disk = peers_[address].disks[disk_index];
  return std::max(0.0, Seconds(disk.idle_time - Clock::now()).count()) +
         static_cast<double>(disk.unacknowledged_bytes + size) /
             disk.bytes_per_second.value_or(kGuessedDiskBytesPerSecond);
}

std::optional<double> PeerClient::find_disk_rate(const std::string& address, std::uint32_t disk_index) {
  const MutexLock lock(mutex_);
  return peers_[address].disks[disk_index].bytes_per_second;
}

// Runs only while calls are pending.
void PeerClient::monitor_peers(const std::stop_token& stop) {
  std::condition_variable_any timer;
  MutexLock lock(mutex_);
  while (is_monitoring_) {
    timer.wait_for(lock, stop, kMonitorInterval, [] { return false; });
    if (stop.stop_requested()) return;
    bool has_pending_call = false;
    std::vector<Probe> probes;
    for (auto& [address, peer] : peers_) {
      if (peer.pending_call_count == 0) continue;
      has_pending_call = true;
      const Clock::time_point now = Clock::now();
      const bool is_due = peer.is_probing ? now - peer.last_probe_time > kNewConnectionFraction * peer.failure_timeout
                                          : now - peer.last_contact_time > kProbeDelayFraction * peer.failure_timeout;
      if (!is_due) continue;
      const bool needs_new_connection = std::exchange(peer.is_probing, true);
      probes.push_back(
          {.address = address,
           .timeout = (needs_new_connection ? 1 - kNewConnectionFraction : kMaxTimeoutFactor) * peer.failure_timeout,
           .needs_new_connection = needs_new_connection,
           .silence_start_time = needs_new_connection ? peer.last_probe_time : now,
           .stop = peer.failure_source.get_token()});
      peer.last_probe_time = now;
    }
    is_monitoring_ = has_pending_call;
    if (probes.empty()) continue;
    lock.unlock();
    for (const Probe& probe : probes) probe_peer(probe);
    lock.lock();
  }
}

void PeerClient::probe_peer(const Probe& probe) {
  const auto on_response = [this, probe](const std::exception_ptr& error, const net::RpcResponse&) {
    MutexLock lock(mutex_);
    if (probe.stop.stop_requested()) return;
    Peer& peer = peers_[probe.address];
    if (!probe.needs_new_connection) peer.is_probing = false;
    if (!error) (probe.needs_new_connection ? peer.last_new_connection_time : peer.last_contact_time) = Clock::now();
    if (peer.last_contact_time >= probe.silence_start_time) return;
    if (probe.needs_new_connection && peer.last_new_connection_time >= probe.silence_start_time) return;
    peer.is_probing = false;
    const std::stop_source failure_source = std::exchange(peer.failure_source, {});
    lock.unlock();
    failure_source.request_stop();
  };
  rpc_client_.start_call({.address = probe.address,
                          .method_id = kProbeMethodId,
                          .timeout = std::chrono::duration_cast<std::chrono::milliseconds>(probe.timeout),
                          .needs_new_connection = probe.needs_new_connection},
                         on_response, probe.stop);
}

}  // namespace pipesort::storage
