#pragma once

#include <map>
#include <mutex>

#include "net/rpc_client.h"
#include "net/rpc_server.h"
#include "proto/sort_round.pb.h"

namespace pipesort {

class ChunkQueue;

// Both ends of chunk stealing, for all rounds of one worker. Thread-safe.
class StealService {
 public:
  // Lets other members steal from a queue while this object exists.
  class Offer {
   public:
    Offer(StealService& service, std::uint64_t round_id, ChunkQueue& queue);
    Offer(const Offer&) = delete;
    Offer& operator=(const Offer&) = delete;
    ~Offer();

   private:
    StealService& service_;
    std::uint64_t round_id_;
  };

  explicit StealService(Transport& transport);

  // Asks the owner at `address`. After an UnavailableError the owner may have given a chunk away.
  pb::StealResponse steal(const std::string& address, const pb::StealRequest& request,
                          std::chrono::milliseconds timeout, const std::stop_token& stop);

 private:
  pb::StealResponse serve(const pb::StealRequest& request);

  std::mutex mutex_;
  std::map<std::uint64_t, ChunkQueue*> queues_by_round_;
  RpcClient client_;
  RpcMethod method_;
};

}  // namespace pipesort
