#pragma once

#include <functional>
#include <map>

#include "net/rpc/rpc_server.h"
#include "proto/sort_round.pb.h"
#include "util/concurrency/mutex.h"

namespace pipesort::worker {

inline constexpr std::uint32_t kRebuildMethodId = 100;

// Passes each rebuild request to the round that it names, for all rounds of one worker. A request for an unknown round
// is refused. Thread-safe.
class RoundService {
 public:
  using Handler = std::function<void(const std::shared_ptr<net::RpcCall>&, pb::RebuildRequest)>;

  // Serves one round while it exists. `handler` runs on the event loop thread, and must not block.
  class Endpoint {
   public:
    Endpoint(RoundService& service, std::uint64_t round_id, Handler handler);
    Endpoint(const Endpoint&) = delete;
    Endpoint& operator=(const Endpoint&) = delete;
    ~Endpoint();

   private:
    RoundService& service_;
    const std::uint64_t round_id_;
  };

  explicit RoundService(net::Transport& transport);

 private:
  void dispatch_call(const std::shared_ptr<net::RpcCall>& call);

  Mutex mutex_;
  std::map<std::uint64_t, Handler> handlers_ GUARDED_BY(mutex_);
  const net::RpcMethod method_;
};

}  // namespace pipesort::worker
