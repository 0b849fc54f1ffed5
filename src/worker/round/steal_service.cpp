#include "worker/round/steal_service.h"

#include "worker/round/chunk_queue.h"

namespace pipesort {
namespace {

constexpr std::uint32_t kStealMethodId = 100;

}  // namespace

StealService::Offer::Offer(StealService& service, std::uint64_t round_id, ChunkQueue& queue)
    : service_(service), round_id_(round_id) {
  const std::lock_guard lock(service_.mutex_);
  service_.queues_by_round_[round_id] = &queue;
}

StealService::Offer::~Offer() {
  const std::lock_guard lock(service_.mutex_);
  service_.queues_by_round_.erase(round_id_);
}

StealService::StealService(Transport& transport)
    : client_(transport), method_(transport, kStealMethodId, [this](const std::shared_ptr<RpcCall>& call) {
        call->reply(serve(parse_message<pb::StealRequest>(call->get_body())));
      }) {}

pb::StealResponse StealService::steal(const std::string& address, const pb::StealRequest& request,
                                      std::chrono::milliseconds timeout, const std::stop_token& stop) {
  const RpcResponse response = client_.call(
      {.address = address, .method_id = kStealMethodId, .body = request.SerializeAsString(), .timeout = timeout}, stop);
  return parse_message<pb::StealResponse>(response.body);
}

pb::StealResponse StealService::serve(const pb::StealRequest& request) {
  const std::lock_guard lock(mutex_);
  const auto entry = queues_by_round_.find(request.round_id());
  return entry == queues_by_round_.end() ? pb::StealResponse() : entry->second->take_for_steal(request);
}

}  // namespace pipesort
