#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <string>

#include "net/rpc/rpc_client.h"
#include "proto/storage.pb.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_pool.h"

namespace pipesort::storage {

// Calls the PeerService of other workers. A call may queue there for minutes behind a busy disk, so it has no short
// timeout. Instead, a peer with overdue calls is probed, and all its calls fail if it does not answer. One instance
// serves a whole process. Thread-safe.
class PeerClient {
 public:
  explicit PeerClient(net::Transport& transport) : rpc_client_(transport) {}
  ~PeerClient() { monitor_thread_.shut_down(); }

  // Like RpcClient::start_call(), but ignores request.timeout. The call fails with UnavailableError if a probe of the
  // peer is not answered within `failure_timeout`, or its own connection is dead for kMaxTimeoutFactor times as long.
  void start_call(net::RpcRequest request, Seconds failure_timeout, const std::stop_token& stop,
                  net::RpcClient::Callback callback);

  // Returns whether the latest call or probe found the peer unreachable.
  bool is_unreachable(const std::string& address) const;

  // Like is_unreachable(), but expires after a multiple of the time for which the peer had not answered when a call
  // failed. So it lasts long after a timeout, and only briefly after a reset or a refused connection. If it returns
  // true, a call is pending in the background, whose answer ends the backoff.
  bool check_backoff(const std::string& address);

  // Track the writes to a peer's disk. `reply` is null if the write failed.
  void record_write_start(const std::string& address, std::uint32_t disk_index, std::size_t size);
  void record_write_end(const std::string& address, std::uint32_t disk_index, std::size_t size,
                        const pb::WriteFileReply* reply);

  // Returns the time until `size` more bytes would be on the peer's disk.
  double estimate_write_seconds(const std::string& address, std::uint32_t disk_index, std::size_t size);

  // Returns the write rate of the peer's disk as of its latest reply, if there has been one.
  std::optional<double> find_disk_rate(const std::string& address, std::uint32_t disk_index);

 private:
  struct RemoteDisk {
    std::uint64_t unacknowledged_bytes = 0;
    std::optional<double> bytes_per_second;
    // When the queue that the last reply reported will have drained.
    Clock::time_point idle_time;
  };

  struct Probe {
    std::string address;
    Seconds timeout;
    bool needs_new_connection = false;
    // Its failure counts unless the peer has answered since this time.
    Clock::time_point silence_start_time;
    std::stop_token stop;
  };

  struct Peer {
    std::size_t pending_call_count = 0;
    Seconds failure_timeout{};
    // The latest answer, or the start of the first call after an idle period.
    Clock::time_point last_contact_time;
    // A probe is pending on the pooled connection.
    bool is_probing = false;
    Clock::time_point last_probe_time;
    // When a probe on a new connection was last answered.
    Clock::time_point last_new_connection_time;
    bool is_unreachable = false;
    Clock::time_point backoff_end_time;
    // Cancels the pending calls. It is replaced after use.
    std::stop_source failure_source;
    std::map<std::uint32_t, RemoteDisk> disks;
  };

  void finish_call(const std::string& address, const std::exception_ptr& error);
  void monitor_peers(const std::stop_token& stop);
  void probe_peer(const Probe& probe);

  mutable Mutex mutex_;
  std::map<std::string, Peer> peers_ GUARDED_BY(mutex_);
  bool is_monitoring_ GUARDED_BY(mutex_) = false;
  ThreadPool monitor_thread_{1};
  // Last, because its destructor runs the callbacks of pending calls.
  net::RpcClient rpc_client_;
};

}  // namespace pipesort::storage
