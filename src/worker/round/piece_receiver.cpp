#include "worker/round/piece_receiver.h"

#include "sort/buckets/piece_page.h"
#include "util/clock.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"
#include "worker/round/bucket_disks.h"

namespace pipesort::worker {

void PieceReceiver::receive(const std::stop_token& stop) {
  pb::RoundResult result = round_.holder ? store_pieces(*round_.holder, stop) : pb::RoundResult();
  round_.state.wait_and_modify(
      stop, [](const RoundState& state) { return !state.machine.expects_records(); },
      [&](RoundState& state) { state.machine.finish_merge(std::move(result)); });
}

pb::RoundResult PieceReceiver::store_pieces(Holder& holder, const std::stop_token& stop) {
  const pb::RoundUpdate update = round_.state.read([](const RoundState& state) { return state.machine.get_update(); });
  const std::uint32_t member_index = round_.spec.member_index();
  const sort::BucketLayout& layout =
      holder.set_buckets(sort::list_buckets(update.bucket_ranges(), round_.get_member(member_index).group_index()));
  sort::BucketStore& store = holder.get_store();
  const std::uint64_t earlier_spilled_bytes = store.get_spilled_bytes();
  store.expect_bytes(update.holder_bytes().at(static_cast<int>(member_index)));
  const sort::SliceMap slices(round_.spec.group().slices());
  sort::PieceLedger ledger(slices);
  sort::BucketWriter writer(store, layout, stop);

  // A truncation ends only the wait for pages, so that every page is either stored and counted, or neither.
  std::stop_source truncation;
  std::stop_source end;
  const std::stop_callback end_with_truncation(truncation.get_token(), [&] { end.request_stop(); });
  std::exception_ptr disk_error;
  ThreadGroup threads(stop);
  const std::stop_callback forward_stop(threads.get_stop_token(), [&] { truncation.request_stop(); });
  threads.spawn("check-buckets", [&](const std::stop_token& /*stop*/) { check_disks(disk_error, end.get_token()); });
  for (std::size_t index = 0; index < store.get_settings().lane_count; ++index) {
    threads.spawn("store-pieces", [&, index](const std::stop_token& /*stop*/) {
      store_pages(writer, index, ledger, truncation.get_token());
    });
  }
  try {
    const bool is_truncated = round_.state.wait_and_modify(
        threads.get_stop_token(), [](const RoundState& state) { return !state.machine.expects_records(); },
        [](const RoundState& state) { return state.machine.get_update().is_truncated(); });
    (is_truncated ? truncation : end).request_stop();
  } catch (const CancelledError&) {
    // join() throws the error of a thread.
  }
  threads.join();
  throw_if_cancelled(stop);

  sort::BucketContents contents = writer.finish();
  if (const std::vector<std::uint32_t> indexes = ledger.list_incomplete_slices(); !indexes.empty())
    contents.dropped_slices.emplace(slices, indexes);
  pb::HeldPieces pieces;
  pieces.set_round_id(round_.spec.round_id());
  ledger.fill_pieces(pieces);
  // An earlier failure would have ended this round, and a later one ends the merge round.
  disk_error ? store.fail(disk_error) : holder.add_round(std::move(pieces), std::move(contents));

  pb::RoundResult result;
  result.set_spilled_bytes(store.get_spilled_bytes() - earlier_spilled_bytes);
  pb::StageTime& time = *result.add_stage_times();
  time.set_stage("store_pieces");
  time.set_busy_seconds(store_seconds_);
  return result;
}

void PieceReceiver::check_disks(std::exception_ptr& error, const std::stop_token& stop) {
  constexpr Seconds kCheckInterval{0.25};
  const sort::BucketStore& store = round_.holder->get_store();
  const std::vector<std::uint64_t> earlier_bytes = store.list_spilled_bytes();
  const UnsentBuckets held = measure_held_buckets(round_);
  for (BucketDiskCheck check(round_); sleep_unless_stopped(kCheckInterval, stop);) {
    UnsentBuckets buckets{store.list_spilled_bytes(),
                          held.total_bytes + received_record_count_ * round_.format.get_tagged_size()};
    for (std::size_t index = 0; index < earlier_bytes.size(); ++index)
      buckets.disk_bytes[index] += held.disk_bytes[index] - earlier_bytes[index];
    error = check.check_disks(buckets);
  }
}

// A request on `stop` ends the thread without an error.
void PieceReceiver::store_pages(sort::BucketWriter& writer, std::size_t lane_index, sort::PieceLedger& ledger,
                                const std::stop_token& stop) {
  const std::size_t tagged_size = round_.format.get_tagged_size();
  // A page returns to the exchange at once, so batches only save wake-ups.
  const std::size_t batch_page_count = std::max<std::size_t>(1, round_.settings.batch_page_count / 8);
  while (true) {
    std::vector<Buffer> pages;
    try {
      pages = exchange_.receive(batch_page_count, stop);
    } catch (const CancelledError&) {
      return;
    }
    if (pages.empty()) return;
    const Stopwatch stopwatch;
    for (Buffer& buffer : pages) {
      record::decompress_page(round_.get_page_format(), buffer);
      const sort::PiecePage page = sort::parse_piece_page(buffer.get_bytes(), tagged_size);
      writer.add_records(lane_index, page.tagged_records);
      const std::uint64_t record_count = page.tagged_records.size() / tagged_size;
      received_record_count_ += record_count;
      buffer = {};
      const MutexLock lock(ledger_mutex_);
      ledger.add_page(page.trailer, record_count);
    }
    store_seconds_ += stopwatch.get_seconds();
  }
}

}  // namespace pipesort::worker
