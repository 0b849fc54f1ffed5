#include "sort/merge/output_writer.h"

#include <array>

#include "record/query/aggregation.h"
#include "util/concurrency/blocked_time.h"
#include "util/concurrency/wait.h"
#include "util/crc32.h"

namespace pipesort::sort {
namespace {

// A tile is copied and then checked, and stays in the CPU cache in between.
constexpr std::size_t kTileBytes = 32 * kKiB;
constexpr std::size_t kMinTileRecordCount = 4;
constexpr std::size_t kMaxTileRecordCount = 1024;

}  // namespace

OutputWriter::OutputWriter(const record::SortKeyFormat& format, OutputSink& sink, record::EqualKeys equal_keys,
                           const record::Aggregation* aggregation)
    : format_(format),
      sink_(sink),
      equal_keys_(equal_keys),
      aggregation_(aggregation),
      stripe_record_count_(sink.get_stripe_record_count()),
      block_size_(sink.get_checksum_block_size()),
      order_checker_(format.get_record_size(), format.get_fields(), /*first_index=*/0, equal_keys) {}

void OutputWriter::write(std::uint64_t first_index, const SortedRecords& records, OutputTimes& times,
                         const std::stop_token& stop) {
  for (std::size_t record_index = 0; record_index < records.size();) {
    const std::size_t count =
        std::min(records.size() - record_index, stripe_record_count_ - first_index % stripe_record_count_);
    const Stopwatch stopwatch;
    Stripe& stripe = wait_for_stripe(first_index / stripe_record_count_, stop);
    times.sink_wait_seconds += stopwatch.get_seconds();
    Part part = fill_part(stripe, first_index, records, record_index, count, times);

    MutexLock lock(mutex_);
    stripe.parts.emplace(first_index, std::move(part));
    stripe.record_count += count;
    if (stripe.record_count == stripe_record_count_) complete_stripe(lock, stripe, stop);
    first_index += count;
    record_index += count;
  }
}

OutputSummary OutputWriter::finish(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  if (stripes_.size() > 1) {
    throw ProofError("output stripe_index={} has record_count={}, expected {}", submitted_stripe_count_,
                     stripes_.front().record_count, stripe_record_count_);
  }
  if (!stripes_.empty()) complete_stripe(lock, stripes_.front(), stop);
  OutputSummary summary{tally_, order_checker_.get_first_key(), order_checker_.get_last_key()};
  if (aggregation_ != nullptr) *summary.dropped.mutable_totals() = record::Tally{.checksum = weight_}.to_message();
  if (tally_.record_count == 0) return summary;
  summary.first_sort_key = format_.encode_concatenated(summary.first_key, order_checker_.get_first_ordinal());
  summary.last_sort_key = format_.encode_concatenated(summary.last_key, order_checker_.get_last_ordinal());
  return summary;
}

// Stripes are acquired in order, and without the mutex, because the sink may be waiting for an earlier one.
OutputWriter::Stripe& OutputWriter::wait_for_stripe(std::uint64_t stripe_index, const std::stop_token& stop) {
  const auto is_acquired = [&]() REQUIRES(mutex_) { return stripe_index < submitted_stripe_count_ + stripes_.size(); };
  MutexLock lock(mutex_);
  while (true) {
    wait_until(stripe_acquired_, lock, stop, [&]() REQUIRES(mutex_) { return is_acquired() || !is_acquiring_; });
    if (is_acquired()) return stripes_.at(stripe_index - submitted_stripe_count_);
    is_acquiring_ = true;
    lock.unlock();
    Stripe stripe{.buffer = acquire_buffer(stop)};
    lock.lock();
    stripes_.push_back(std::move(stripe));
    is_acquiring_ = false;
    stripe_acquired_.notify_all();
  }
}

Buffer OutputWriter::acquire_buffer(const std::stop_token& stop) {
  const ScopedBlock block(Blocker::kOutput);
  return sink_.acquire(stop);
}

// Writes `record_count` of `records`, from `record_index` on, at `first_index` of the output.
OutputWriter::Part OutputWriter::fill_part(Stripe& stripe, std::uint64_t first_index, const SortedRecords& records,
                                           std::size_t record_index, std::size_t record_count,
                                           OutputTimes& times) const {
  const std::size_t record_size = format_.get_record_size();
  const std::size_t tile_record_count = std::clamp(kTileBytes / record_size, kMinTileRecordCount, kMaxTileRecordCount);
  Part part{.order_checker = record::OrderChecker(record_size, format_.get_fields(), first_index, equal_keys_)};
  std::size_t offset = first_index % stripe_record_count_ * record_size;
  std::array<std::uint64_t, kMaxTileRecordCount> ordinals;
  Stopwatch stopwatch;
  for (const std::size_t end_index = record_index + record_count; record_index < end_index;) {
    const std::size_t count = std::min(end_index - record_index, tile_record_count);
    const MutableBytes tile(stripe.buffer.data() + offset, count * record_size);
    records.gather(record_index, record_size, tile.data(), std::span(ordinals).first(count));
    record_index += count;
    times.copy_seconds += stopwatch.restart();

    if (aggregation_ != nullptr) part.weight += aggregation_->finish_totals(tile);
    // The checksums come first, so that a change of the bytes at any time contradicts either them or the tally.
    if (block_size_ > 0) extend_fragments(part, offset, tile);
    offset += tile.size();
    part.tally.add_with_ordinals(tile, record_size, std::span(ordinals).first(count));
    part.order_checker.check_with_ordinals(tile, std::span(ordinals).first(count));
    times.check_seconds += stopwatch.restart();
  }
  return part;
}

void OutputWriter::extend_fragments(Part& part, std::size_t offset, Bytes bytes) const {
  while (!bytes.empty()) {
    if (part.fragments.empty() || offset % block_size_ == 0) part.fragments.push_back({.offset = offset});
    BlockFragment& fragment = part.fragments.back();
    const std::size_t size = std::min(bytes.size(), block_size_ - offset % block_size_);
    fragment.crc.add_bytes(bytes.first(size));
    fragment.size += size;
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void OutputWriter::collect_block_crcs(Stripe& stripe) const {
  const Bytes bytes = stripe.buffer.get_bytes();
  for (const auto& [first_index, part] : stripe.parts) {
    for (const auto& [offset, size, crc] : part.fragments) {
      const std::size_t block_offset = round_down(offset, block_size_);
      const Bytes block = bytes.subspan(block_offset, std::min(block_size_, bytes.size() - block_offset));
      if (offset == block_offset) {
        DualCrc block_crc = crc;
        block_crc.add_bytes(block.subspan(size));
        stripe.block_crcs.emplace_back(block_crc.crc32);
        stripe.block_crc32c_values.push_back(block_crc.crc32c);
      }
      if (size < block.size() && compute_crc32(bytes.subspan(offset, size)) != crc.crc32) {
        throw CorruptionError("output records from record_index={} on have changed in memory after they were checked",
                              first_index);
      }
    }
  }
}

// One thread at a time submits, and also takes the stripes that others complete meanwhile. After an exception either
// the stripe never becomes complete, or is_submitting_ stays set. Both hold back all later stripes.
void OutputWriter::complete_stripe(MutexLock& lock, Stripe& stripe, const std::stop_token& stop) {
  run_unlocked(lock, [&] {
    stripe.buffer.resize(stripe.record_count * format_.get_record_size());
    collect_block_crcs(stripe);
  });
  stripe.is_complete = true;
  if (std::exchange(is_submitting_, true)) return;
  while (!stripes_.empty() && stripes_.front().is_complete) submit_first_stripe(lock, stop);
  is_submitting_ = false;
}

void OutputWriter::submit_first_stripe(MutexLock& lock, const std::stop_token& stop) {
  Stripe& stripe = stripes_.front();
  for (const auto& [first_index, part] : stripe.parts) {
    order_checker_.append(part.order_checker);
    tally_ += part.tally;
    weight_ += part.weight;
  }
  run_unlocked(lock, [&] {
    sink_.submit(std::move(stripe.buffer), {stripe.block_crcs, stripe.block_crc32c_values}, stop);
  });
  stripes_.pop_front();
  ++submitted_stripe_count_;
}

}  // namespace pipesort::sort
