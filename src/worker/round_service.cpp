#include "worker/round_service.h"

#include <algorithm>

#include "proto/sort_round.pb.h"
#include "proto/storage.pb.h"

namespace pipesort::worker {

RoundService::Endpoint::Endpoint(RoundService& service, std::uint64_t round_id, RoundMethod method,
                                 net::RpcMethod::Handler handler)
    : service_(service), key_(round_id, method) {
  const std::lock_guard lock(service_.mutex_);
  service_.handlers_[key_] = std::move(handler);
}

RoundService::Endpoint::~Endpoint() {
  const std::lock_guard lock(service_.mutex_);
  service_.handlers_.erase(key_);
}

RoundService::RoundService(net::Transport& transport) {
  for (const RoundMethod method : {RoundMethod::kSteal, RoundMethod::kAnnounceRuns, RoundMethod::kFetchPiece}) {
    methods_.emplace_back(transport, static_cast<std::uint32_t>(method),
                          std::bind_front(&RoundService::dispatch_call, this, method));
  }
}

bool RoundService::is_serving(RoundMethod method) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(handlers_, [&](const auto& entry) { return entry.first.second == method; });
}

void RoundService::dispatch_call(RoundMethod method, const std::shared_ptr<net::RpcCall>& call) {
  const std::uint64_t round_id = net::parse_message<pb::RoundRequestHeader>(call->get_body()).round_id();
  const std::lock_guard lock(mutex_);
  if (const auto entry = handlers_.find({round_id, method}); entry != handlers_.end()) {
    entry->second(call);
  } else {
    call->reply(pb::EmptyReply());
  }
}

}  // namespace pipesort::worker
