#pragma once

#include <map>
#include <memory>
#include <stop_token>

#include "net/rpc/rpc_server.h"
#include "proto/dataset.pb.h"
#include "proto/parity.pb.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

inline constexpr std::uint32_t kAddUnitMethodId = 10;

// The calls of an accumulator that the service makes. Thread-safe.
class ParityEndpoint {
 public:
  virtual ~ParityEndpoint() = default;

  // Runs on the event loop thread, and must not block.
  virtual void add_unit(const pb::AddUnitRequest& request, const std::shared_ptr<net::RpcCall>& call) = 0;

  // See ParityService::finish_accumulator().
  virtual std::vector<pb::ParityGroup> finish(const std::vector<std::string>& lost_workers,
                                              const std::stop_token& stop) = 0;
};

// Passes requests to the accumulators of one worker. Thread-safe.
class ParityService {
 public:
  explicit ParityService(net::Transport& transport);

  // Makes the accumulator refuse further units, close its rows and sync its files, except for those on `lost_workers`.
  // Returns its groups, also when it is called again. Throws CancelledError, and UnavailableError if there is no such
  // accumulator.
  std::vector<pb::ParityGroup> finish_accumulator(std::uint64_t encoding_id,
                                                  const std::vector<std::string>& lost_workers,
                                                  const std::stop_token& stop);

  bool has_accumulator() const;

  // For ParityAccumulator.
  void add_endpoint(std::uint64_t encoding_id, std::shared_ptr<ParityEndpoint> endpoint);
  void remove_endpoint(std::uint64_t encoding_id);

 private:
  std::shared_ptr<ParityEndpoint> get_endpoint(std::uint64_t encoding_id) const;

  mutable Mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<ParityEndpoint>> endpoints_ GUARDED_BY(mutex_);
  net::RpcMethod method_;
};

}  // namespace pipesort::storage
