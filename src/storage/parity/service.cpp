#include "storage/parity/service.h"

#include "util/random_id.h"

namespace pipesort::storage {

ParityService::ParityService(net::Transport& transport)
    : method_(transport, kAddUnitMethodId, [this](const std::shared_ptr<net::RpcCall>& call) {
        const auto request = net::parse_message<pb::AddUnitRequest>(call->get_body());
        get_endpoint(request.encoding_id())->add_unit(request, call);
      }) {}

std::vector<pb::ParityGroup> ParityService::finish_accumulator(std::uint64_t encoding_id,
                                                               const std::vector<std::string>& lost_workers,
                                                               const std::stop_token& stop) {
  return get_endpoint(encoding_id)->finish(lost_workers, stop);
}

bool ParityService::has_accumulator() const {
  const MutexLock lock(mutex_);
  return !endpoints_.empty();
}

void ParityService::add_endpoint(std::uint64_t encoding_id, std::shared_ptr<ParityEndpoint> endpoint) {
  const MutexLock lock(mutex_);
  endpoints_.emplace(encoding_id, std::move(endpoint));
}

void ParityService::remove_endpoint(std::uint64_t encoding_id) {
  const MutexLock lock(mutex_);
  endpoints_.erase(encoding_id);
}

std::shared_ptr<ParityEndpoint> ParityService::get_endpoint(std::uint64_t encoding_id) const {
  const MutexLock lock(mutex_);
  const auto entry = endpoints_.find(encoding_id);
  if (entry == endpoints_.end())
    throw UnavailableError("encoding_id={} has no accumulator here", format_id(encoding_id));
  return entry->second;
}

}  // namespace pipesort::storage
