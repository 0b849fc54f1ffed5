#include "worker/round/steal_client.h"

#include "io/disk_set.h"
#include "storage/peer_client.h"
#include "util/blocking_queue.h"
#include "util/logging.h"
#include "worker/round_service.h"

namespace pipesort::worker {
namespace {

struct StealOutcome {
  std::size_t request_index;
  std::exception_ptr error;
  std::string body;
};

pb::StealResponse get_response(Round& round, std::uint32_t owner_index, const StealOutcome& outcome,
                               const std::stop_token& stop) {
  try {
    if (outcome.error) std::rethrow_exception(outcome.error);
    return net::parse_message<pb::StealResponse>(outcome.body);
  } catch (const UnavailableError& error) {
    spdlog::warn("member_call_failed worker={} error={}", quote_log_value(round.get_member(owner_index).worker()),
                 quote_log_value(error.what()));
  }
  round.state.modify([&](RoundState& state) { state.machine.add_silent_member(owner_index); });
  round.context.notify();
  round.state.wait(stop, [&](const RoundState& state) { return !state.machine.is_scanning(); });
  return {};
}

}  // namespace

void steal_chunks(Round& round, std::size_t disk_index, std::vector<OwnerRequest> requests,
                  const std::stop_token& stop) {
  const io::Disk& disk = round.context.disks->get_disk(disk_index);
  const storage::StorageContext& storage = round.context.storage;
  const auto outcomes = std::make_shared<BlockingQueue<StealOutcome>>();
  for (std::size_t index = 0; index < requests.size(); ++index) {
    auto& [owner_index, request] = requests[index];
    if (!disk.is_usable()) {
      outcomes->push({.request_index = index});
      continue;
    }
    request.set_disk_bytes_per_second(disk.get_bytes_per_second());
    storage.peers->start_call({.address = round.get_member(owner_index).address(),
                               .method_id = kStealMethodId,
                               .body = request.SerializeAsString()},
                              storage.failure_timeout, stop,
                              [outcomes, index](std::exception_ptr error, net::RpcResponse response) {
                                outcomes->push({index, std::move(error), std::move(response.body)});
                              });
  }
  for (std::size_t count = 0; count < requests.size(); ++count) {
    const StealOutcome outcome = outcomes->pop(stop).value();
    const OwnerRequest& request = requests[outcome.request_index];
    const pb::StealResponse response = get_response(round, request.owner_index, outcome, stop);
    round.state.modify(
        [&](RoundState& state) { state.machine.get_sender().finish_steal(disk_index, request, response); });
  }
}

}  // namespace pipesort::worker
