#include "worker/round/run_deferrer.h"

#include <map>

#include "proto/storage.pb.h"

namespace pipesort::worker {

RunDeferrer::RunDeferrer(Round& round, exchange::Exchange& exchange)
    : round_(round),
      exchange_(exchange),
      run_counts_(round.spec.members().size()),
      batcher_(run_counts_.size(), round.deferral.held_page_count, std::bind_front(&RunDeferrer::defer_batch, this)) {}

Buffer RunDeferrer::try_acquire_page(const std::stop_token& stop) {
  const std::shared_ptr<BufferPool> pool = get_page_pool(stop);
  return pool ? pool->try_acquire() : Buffer();
}

std::shared_ptr<BufferPool> RunDeferrer::get_page_pool(const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  if (store_ || is_scan_finished_) return page_pool_;
  const std::optional<pb::DeferralLimits> grant =
      round_.state.read([](const RoundState& state) { return state.deferral_grant; });
  if (!grant) return nullptr;
  const std::shared_ptr<MemoryArena>& arena = round_.context.storage.arena;
  const plan::DeferralSettings& settings = round_.deferral;
  max_run_count_ = grant->run_count() / (run_counts_.size() - 1);
  heap_allowance_ = arena->withhold(settings.sort_heap_bytes, stop);
  page_pool_ = std::make_shared<BufferPool>(arena, round_.settings.page_bytes, settings.page_count, stop);
  store_.emplace(round_.format, *round_.context.disks, arena, grant->piece_bytes(), settings.store_buffer_count, stop);
  return page_pool_;
}

void RunDeferrer::add_page(std::uint32_t member_index, Buffer page) {
  std::unique_lock lock(mutex_);
  const bool should_defer = page.get_owner() == page_pool_.get() && member_index != round_.spec.member_index();
  lock.unlock();
  if (should_defer) {
    batcher_.add(member_index, {.buffer = std::move(page)});
  } else {
    exchange_.send(member_index, std::move(page));
  }
}

// The coordinator has checked that the disks have room for get_bytes_per_member() beside the member's range.
void RunDeferrer::defer_batch(std::uint32_t member_index, std::vector<exchange::ExchangePage> pages) {
  std::uint64_t total_bytes = deferred_bytes_;
  for (const exchange::ExchangePage& page : pages) total_bytes += page.buffer.size();
  if (run_counts_[member_index] == max_run_count_ || total_bytes > round_.get_bytes_per_member()) {
    for (exchange::ExchangePage& page : pages) exchange_.send(member_index, std::move(page.buffer));
    return;
  }
  ++run_counts_[member_index];
  deferred_bytes_ = total_bytes;
  batches_.push({member_index, std::move(pages)});
}

void RunDeferrer::finish_pages() {
  batcher_.flush();
  const std::lock_guard lock(mutex_);
  is_scan_finished_ = true;
  page_pool_.reset();
  batches_.close();
}

void RunDeferrer::write_runs(const std::stop_token& stop) {
  std::map<std::uint32_t, pb::AnnounceRunsRequest> announcements;
  {
    sort::RecordSorter sorter(round_.format);
    while (const std::optional<Batch> batch = batches_.pop(stop)) {
      for (const exchange::ExchangePage& page : batch->pages) sorter.add(page.buffer.get_bytes());
      *announcements[batch->member_index].add_runs() = store_->write_run(sorter.sort(), stop);
    }
  }
  heap_allowance_ = {};
  if (announcements.empty()) return;
  store_->finish_writes(stop);
  start_serving();
  for (auto& [member_index, request] : announcements) {
    request.set_round_id(round_.spec.round_id());
    request.set_member_index(round_.spec.member_index());
    round_.call_member_or_evict(member_index, RoundMethod::kAnnounceRuns, request, stop);
  }
}

void RunDeferrer::start_serving() {
  for (std::size_t index = 0; index < round_.deferral.store_buffer_count; ++index) {
    servers_.spawn("serve", [this](const std::stop_token& stop) {
      while (true) serve_piece(*calls_.pop(stop).value(), stop);
    });
  }
  endpoint_.emplace(*round_.context.round_service, round_.spec.round_id(), RoundMethod::kFetchPiece,
                    [this](const std::shared_ptr<net::RpcCall>& call) { calls_.push(call); });
}

void RunDeferrer::serve_piece(net::RpcCall& call, const std::stop_token& stop) {
  try {
    const std::uint64_t piece_index = net::parse_message<pb::FetchPieceRequest>(call.get_body()).piece_index();
    call.reply(pb::EmptyReply(), store_->read_piece(piece_index, stop));
  } catch (const Error&) {
    call.fail(std::current_exception());
  }
}

}  // namespace pipesort::worker
