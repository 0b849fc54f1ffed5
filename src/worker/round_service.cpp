#include "worker/round_service.h"

#include "util/random_id.h"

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
    : method_(transport, kRebuildMethodId, std::bind_front(&RoundService::dispatch_call, this)) {}

void RoundService::dispatch_call(const std::shared_ptr<net::RpcCall>& call) {
  auto request = net::parse_message<pb::RebuildRequest>(call->get_body());
  const MutexLock lock(mutex_);
  const auto entry = handlers_.find(request.round_id());
  if (entry == handlers_.end()) throw InvalidInputError("round_id={} is not running", format_id(request.round_id()));
  entry->second(call, std::move(request));
}

}  // namespace pipesort::worker
