#include "worker/round_service.h"

namespace pipesort::worker {

RoundService::Endpoint::Endpoint(RoundService& service, std::uint64_t round_id, Handler handler)
    : service_(service), round_id_(round_id) {
  const MutexLock lock(service_.mutex_);
  service_.handlers_[round_id_] = std::move(handler);
}

RoundService::Endpoint::~Endpoint() {
  const MutexLock lock(service_.mutex_);
  service_.handlers_.erase(round_id_);
}

RoundService::RoundService(net::Transport& transport)
    : method_(transport, kStealMethodId, std::bind_front(&RoundService::dispatch_call, this)) {}

void RoundService::dispatch_call(const std::shared_ptr<net::RpcCall>& call) {
  const auto request = net::parse_message<pb::StealRequest>(call->get_body());
  const MutexLock lock(mutex_);
  const auto entry = handlers_.find(request.round_id());
  call->reply(entry != handlers_.end() ? entry->second(request) : pb::StealResponse());
}

}  // namespace pipesort::worker
