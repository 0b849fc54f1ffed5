#include "worker/round/run_fetcher.h"

#include <array>

namespace pipesort::worker {
namespace {

// Enough calls to cover a round trip and a sender's disk queue, and few enough that the responses cause no incast.
constexpr std::size_t kConcurrentCallCount = 16;

}  // namespace

class RunFetcher::FetchedRun final : public sort::RunSource {
 public:
  FetchedRun(RunFetcher& fetcher, std::uint32_t member_index, pb::DeferredRun run)
      : fetcher_(fetcher), member_index_(member_index), run_(std::move(run)) {}

  void request_next_piece() {
    if (requested_count_ == run_.piece_count()) return;
    fetcher_.fetches_.push(std::bind_front(&FetchedRun::fetch_piece, this, requested_count_++));
  }

  Bytes read_records(std::size_t max_size, const std::stop_token& stop) override {
    if (unread_records_.empty()) take_next_piece(stop);
    const Bytes records = unread_records_.first(std::min(max_size, unread_records_.size()));
    unread_records_ = unread_records_.subspan(records.size());
    return records;
  }

  void abort() {
    for (BlockingQueue<Buffer>& slot : slots_) slot.close();
  }

 private:
  void take_next_piece(const std::stop_token& stop) {
    if (current_piece_) {
      current_piece_ = {};
      request_next_piece();
    }
    if (taken_count_ == run_.piece_count()) return;
    std::optional<Buffer> piece = get_slot(taken_count_++).pop(stop);
    if (!piece) throw DeferredRunLostError("{}", fetcher_.failure_);
    current_piece_ = std::move(*piece);
    unread_records_ = current_piece_.get_bytes();
  }

  void fetch_piece(std::uint64_t index, const std::stop_token& stop) {
    const Round& round = fetcher_.round_;
    pb::FetchPieceRequest request;
    request.set_round_id(round.spec.round_id());
    request.set_piece_index(run_.first_piece_index() + index);
    try {
      Buffer piece =
          round.call_member(member_index_, RoundMethod::kFetchPiece, request, fetcher_.pool_->acquire(stop), stop)
              .payload;
      if (piece.size() == 0) throw UnavailableError("it has left the round");
      get_slot(index).push(std::move(piece));
    } catch (const Error& error) {
      throw_if_cancelled(stop);
      fetcher_.fail(
          fmt::format("deferred run on worker {}: {}", round.get_member(member_index_).worker(), error.what()));
    }
  }

  // The pieces that are in transit together may arrive in any order.
  BlockingQueue<Buffer>& get_slot(std::uint64_t index) { return slots_.at(index % slots_.size()); }

  RunFetcher& fetcher_;
  const std::uint32_t member_index_;
  const pb::DeferredRun run_;
  std::array<BlockingQueue<Buffer>, plan::kPiecesPerFetchedRun> slots_;
  std::uint64_t requested_count_ = 0;
  std::uint64_t taken_count_ = 0;
  Buffer current_piece_;
  Bytes unread_records_;
};

RunFetcher::RunFetcher(const Round& round, std::span<const pb::AnnounceRunsRequest> announcements,
                       const std::stop_token& stop)
    : round_(round), threads_(stop) {
  // The senders alternate, so that the first calls go to all of them.
  for (int index = 0; std::ranges::any_of(announcements, [&](const auto& entry) { return index < entry.runs_size(); });
       ++index) {
    for (const pb::AnnounceRunsRequest& announcement : announcements) {
      if (index >= announcement.runs_size()) continue;
      runs_.push_back(std::make_unique<FetchedRun>(*this, announcement.member_index(), announcement.runs(index)));
    }
  }
  if (runs_.empty()) return;
  const pb::DeferralLimits grant =
      round.state.read([](const RoundState& state) { return state.deferral_grant.value_or(pb::DeferralLimits()); });
  if (runs_.size() > grant.run_count()) {
    throw DeferredRunLostError("deferred_run_count={} exceeds granted_run_count={}", runs_.size(), grant.run_count());
  }
  pool_ = std::make_shared<BufferPool>(round.context.storage.arena, grant.piece_bytes(),
                                       plan::kPiecesPerFetchedRun * runs_.size(), stop);
  for (std::size_t index = 0; index < plan::kPiecesPerFetchedRun; ++index) {
    for (const std::unique_ptr<FetchedRun>& run : runs_) run->request_next_piece();
  }
  for (std::size_t index = 0; index < kConcurrentCallCount; ++index) {
    threads_.spawn("fetch", [this](const std::stop_token& thread_stop) {
      while (true) fetches_.pop(thread_stop).value()(thread_stop);
    });
  }
}

RunFetcher::~RunFetcher() = default;

// The range cannot be completed, so the merge must not wait for the pieces of other senders either.
void RunFetcher::fail(std::string failure) {
  std::call_once(failure_flag_, [&] {
    failure_ = std::move(failure);
    for (const std::unique_ptr<FetchedRun>& run : runs_) run->abort();
  });
}

std::vector<sort::RunSource*> RunFetcher::list_sources() const {
  std::vector<sort::RunSource*> sources;
  sources.reserve(runs_.size());
  for (const std::unique_ptr<FetchedRun>& run : runs_) sources.push_back(run.get());
  return sources;
}

}  // namespace pipesort::worker
