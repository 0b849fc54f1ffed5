#include "storage/parity/sender.h"

#include <algorithm>

#include "storage/files/buffers.h"
#include "storage/parity/service.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::storage {
namespace {

// An accumulator with this many more unacknowledged units than another one loses its turn, so that a paused accumulator
// cannot take all of the sender's buffers.
constexpr std::size_t kMaxExcessUnitCount = 2;

void log_failure(const std::string& worker, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    spdlog::warn("parity_accumulator_dropped worker={} error={}", quote_log_value(worker),
                 quote_log_value(exception.what()));
  }
}

}  // namespace

ParitySender::ParitySender(const StorageContext& context, const pb::ParityPlan& plan)
    : plan_(plan), failure_timeout_(context.failure_timeout), peers_(*context.parity_peers) {}

ParitySender::~ParitySender() {
  for (auto& [key, accumulator] : accumulators_) accumulator.failure.request_stop();
  wait_until_sent({});
}

void ParitySender::send_units(const Source& source, std::uint32_t first_unit_index,
                              const std::shared_ptr<const Buffer>& owner, MutableBytes bytes, KnownCrcs block_crcs) {
  const std::size_t unit_bytes = plan_.unit_record_count() * plan_.record_size();
  MutexLock lock(mutex_);
  Rotation& rotation = find_or_add_rotation(source);
  lock.unlock();
  pb::AddUnitRequest request;
  request.set_encoding_id(plan_.encoding_id());
  request.set_layout_index(source.layout_index);
  request.set_domain_index(rotation.domain_index);
  request.set_file_id(source.file_id);
  request.set_position(source.position);
  for (std::size_t offset = 0; offset < bytes.size(); offset += unit_bytes) {
    request.set_unit_index(first_unit_index + offset / unit_bytes);
    const MutableBytes unit = bytes.subspan(offset, std::min(unit_bytes, bytes.size() - offset));
    request.set_checksum(compute_unit_checksum(unit, unit_bytes % kCellSize == 0 ? block_crcs : KnownCrcs()));
    block_crcs = block_crcs.subspan(std::min(block_crcs.size(), unit_bytes / kCellSize));
    start_unit();
    try {
      send_unit(rotation, request.SerializeAsString(), std::make_shared<Buffer>(slice_buffer(owner, unit)));
    } catch (...) {
      // No response will finish this unit, and the destructor waits for all.
      finish_unit();
      throw;
    }
  }
}

ParitySender::Rotation& ParitySender::find_or_add_rotation(const Source& source) {
  const auto [entry, is_new] = rotations_.try_emplace({source.layout_index, source.worker});
  const auto member = std::ranges::find(plan_.members(), source.worker, &pb::ParityMember::worker);
  Rotation& rotation = entry->second;
  if (!is_new || member == plan_.members().end()) return rotation;
  rotation.domain_index = member->domain_index();
  const ParityTopology topology(plan_, source.layout_index);
  const auto member_index = static_cast<std::uint32_t>(member - plan_.members().begin());
  const std::map<std::uint32_t, std::uint64_t> quotas = topology.divide_units(member_index, source.expected_unit_count);
  for (const std::uint32_t index : topology.list_accumulators(member_index)) {
    Accumulator& accumulator = accumulators_[{source.layout_index, index}];
    rotation.accumulators.push_back(&accumulator);
    rotation.quotas[&accumulator] = static_cast<std::int64_t>(quotas.at(index));
    if (!accumulator.workers.empty()) continue;
    accumulator.address = plan_.members(static_cast<int>(index)).address();
    accumulator.workers.push_back(plan_.members(static_cast<int>(index)).worker());
    if (const std::optional<AccumulatorRole> role = topology.get_role(index); role && role->partner_index) {
      accumulator.workers.push_back(plan_.members(static_cast<int>(*role->partner_index)).worker());
    }
    if (std::ranges::find_first_of(accumulator.workers, dropped_workers_) != accumulator.workers.end()) {
      accumulator.failure.request_stop();
    }
  }
  return rotation;
}

ParitySender::Accumulator* ParitySender::choose_accumulator(Rotation& rotation) const {
  std::erase_if(rotation.accumulators,
                [](const Accumulator* accumulator) { return accumulator->failure.stop_requested(); });
  if (rotation.accumulators.empty()) return nullptr;
  const std::size_t min_count = std::ranges::min(rotation.accumulators, {}, &Accumulator::pending_count)->pending_count;
  // The first cycle looks for an accumulator with a quota left.
  for (std::size_t count = 0;; ++count) {
    Accumulator* accumulator = rotation.accumulators[rotation.next_index++ % rotation.accumulators.size()];
    std::int64_t& quota = rotation.quotas.at(accumulator);
    // Full rows need equally many units from each sender, however long their accumulator waits.
    const bool is_behind = !plan_.needs_full_rows() && accumulator->pending_count >= min_count + kMaxExcessUnitCount;
    if (is_behind || (quota <= 0 && count < rotation.accumulators.size())) continue;
    --quota;
    return accumulator;
  }
}

void ParitySender::send_unit(Rotation& rotation, const std::string& request,
                             const std::shared_ptr<const Buffer>& unit) {
  MutexLock lock(mutex_);
  Accumulator* accumulator = choose_accumulator(rotation);
  if (accumulator != nullptr) ++accumulator->pending_count;
  lock.unlock();
  if (accumulator == nullptr) return finish_unit();
  auto on_response = [this, &rotation, accumulator, request, unit](const std::exception_ptr& error,
                                                                   const net::RpcResponse& response) {
    {
      const MutexLock response_lock(mutex_);
      --accumulator->pending_count;
      if (!error && !position_window_.ParseFromString(response.body)) position_window_.Clear();
    }
    if (!error) return finish_unit();
    if (accumulator->failure.request_stop()) log_failure(accumulator->workers.front(), error);
    send_unit(rotation, request, unit);
  };
  peers_.start_call({.address = accumulator->address, .method_id = kAddUnitMethodId, .body = request, .payload = unit},
                    failure_timeout_, accumulator->failure.get_token(), std::move(on_response));
}

void ParitySender::start_unit() {
  const MutexLock lock(mutex_);
  ++pending_unit_count_;
}

void ParitySender::finish_unit() {
  const MutexLock lock(mutex_);
  if (--pending_unit_count_ == 0) sent_.notify_all();
}

pb::PositionWindow ParitySender::get_position_window() {
  const MutexLock lock(mutex_);
  return position_window_;
}

void ParitySender::drop_worker(const std::string& worker) {
  const MutexLock lock(mutex_);
  dropped_workers_.push_back(worker);
  for (auto& [key, accumulator] : accumulators_) {
    if (std::ranges::find(accumulator.workers, worker) != accumulator.workers.end()) accumulator.failure.request_stop();
  }
}

void ParitySender::wait_until_sent(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_until(sent_, lock, stop, [&]() REQUIRES(mutex_) { return pending_unit_count_ == 0; });
}

void announce_end_of_units(const StorageContext& context, const pb::ParityPlan& plan) {
  const auto self =
      std::ranges::find_if(plan.members(), [&](const auto& member) { return context.is_local(member.worker()); });
  if (self == plan.members().end() || plan.layout_count() != 1) return;
  pb::AddUnitRequest request;
  request.set_encoding_id(plan.encoding_id());
  request.set_domain_index(self->domain_index());
  request.set_has_sender_ended(true);
  const auto member_index = static_cast<std::uint32_t>(self - plan.members().begin());
  for (const std::uint32_t index : ParityTopology(plan, /*layout_index=*/0).list_accumulators(member_index)) {
    context.parity_peers->start_call({.address = plan.members(static_cast<int>(index)).address(),
                                      .method_id = kAddUnitMethodId,
                                      .body = request.SerializeAsString()},
                                     context.failure_timeout, {},
                                     [](const std::exception_ptr&, const net::RpcResponse&) {});
  }
}

}  // namespace pipesort::storage
