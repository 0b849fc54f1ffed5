#include "worker/round/bucket_sender.h"

#include <algorithm>

#include "sort/partition/cut_ranges.h"
#include "util/concurrency/blocked_time.h"
#include "util/concurrency/thread_group.h"
#include "util/logging.h"

namespace pipesort::worker {
BucketSender::BucketSender(Round& round, exchange::Exchange& exchange, const std::stop_token& stop)
    : round_(round),
      store_(round.holder->get_store()),
      buffers_(std::in_place, round.context.storage.arena, round.context.disks->get_disk_count(),
               ChunkBuffers::Sizes{std::max(storage::get_read_capacity(round.settings.chunk_bytes),
                                            store_.get_settings().get_min_read_bytes()),
                                   round.settings.chunk_buffers_per_disk},
               stop),
      lanes_(round, exchange, stop),
      declared_reads_(round.context.disks->get_disk_count()),
      disk_check_(round) {
  const MutexLock lock(callback_target_->mutex);
  callback_target_->sender = this;
}

BucketSender::~BucketSender() {
  const MutexLock lock(callback_target_->mutex);
  callback_target_->sender = nullptr;
}

std::vector<BucketSender::PlannedRead> BucketSender::list_reads(const sort::KeyRangeMessages& ranges) const {
  std::vector<PlannedRead> reads;
  for (const std::shared_ptr<const sort::BucketContents>& contents : round_.held_contents) {
    for (sort::SegmentRead& frames : list_bucket_reads(round_, *contents, ranges))
      reads.push_back({std::move(frames), contents.get()});
  }
  return reads;
}

std::vector<double> BucketSender::list_stored_bytes() const {
  const std::vector<std::uint64_t> bytes = measure_held_buckets(round_).disk_bytes;
  return {bytes.begin(), bytes.end()};
}

void BucketSender::plan_reads() {
  const pb::RoundUpdate update = round_.state.read([](const RoundState& state) { return state.machine.get_update(); });
  sort::KeyRangeMessages group_ranges;
  for (const pb::KeyRange& range : update.ranges()) {
    if (std::ranges::binary_search(round_.peer_indexes, range.member_index())) *group_ranges.Add() = range;
  }
  std::vector<BucketRead> reads;
  std::uint64_t total_bytes = 0;
  for (std::uint32_t step = 0; step <= update.reread().step_count(); ++step) {
    for (pb::KeyRange& range : step_ranges_.emplace_back(sort::get_step_ranges(group_ranges, update.reread(), step)))
      range.set_member_index(round_.get_exchange_index(range.member_index()));
    for (PlannedRead& read : list_reads(step_ranges_.back())) {
      reads.push_back(
          {step, read.frames.pages ? std::nullopt : std::optional(read.frames.disk_index), read.frames.get_bytes()});
      total_bytes += reads.back().bytes;
      reads_.push_back(std::move(read));
    }
  }
  spdlog::info("bucket_reads_planned step_count={} read_count={} bytes={}", step_ranges_.size(), reads.size(),
               total_bytes);
  round_.state.modify([&](RoundState& /*state*/) {
    machine_.emplace(std::move(reads), declared_reads_.size(), round_.settings.chunk_buffers_per_disk,
                     update.reread().step_count());
    unsent_bytes_ = total_bytes;
  });
}

void BucketSender::send(const std::stop_token& stop) {
  round_.state.wait(stop, [](const RoundState& state) { return state.machine.has_ranges(); });
  plan_reads();
  ThreadGroup threads(stop);
  for (PartitionLane& lane : lanes_.open(threads.get_stop_token()))
    threads.spawn("send-buckets", std::bind_front(&BucketSender::send_reads, this, std::ref(lane)));
  threads.join();
}

void BucketSender::release_memory() {
  round_.state.modify([this](RoundState& /*state*/) {
    machine_.reset();
    for (io::DeclaredBytes& reads : declared_reads_) reads = {};
  });
  reads_.clear();
  buffers_.reset();
  lanes_.release_memory();
}

void BucketSender::submit_reads(const std::stop_token& stop) {
  const std::vector<std::size_t> indexes = round_.state.modify([this](RoundState& /*state*/) {
    std::vector<std::size_t> taken_indexes = machine_->take_disk_reads();
    for (std::size_t index = 0; index < declared_reads_.size(); ++index)
      declared_reads_[index] = round_.context.disks->get_disk(index).declare_reads(machine_->get_upcoming_bytes(index));
    return taken_indexes;
  });
  for (const std::size_t index : indexes) {
    PlannedRead& read = reads_[index];
    const auto buffer = read.buffer = std::make_shared<Buffer>(buffers_->acquire(read.frames.disk_index, stop));
    store_.submit_read(read.frames, buffer, stop, [target = callback_target_, index](const io::DiskResult& result) {
      const MutexLock lock(target->mutex);
      if (target->sender != nullptr) target->sender->end_disk_read(index, result.error);
    });
  }
}

void BucketSender::end_disk_read(std::size_t index, const std::exception_ptr& error) {
  try {
    if (error) std::rethrow_exception(error);
    round_.state.modify([&](RoundState& /*state*/) {
      if (machine_) machine_->end_disk_read(index);
    });
  } catch (const CancelledError&) {
    // The sender has ended.
  } catch (const std::exception&) {
    fail_holder(error);
  }
}

void BucketSender::send_reads(PartitionLane& lane, const std::stop_token& stop) {
  const auto has_work = [this](const RoundState& state) {
    return machine_->has_marker() || machine_->has_sendable_read(state.machine.get_completed_step_count());
  };
  std::optional<sort::RangeTable> table;
  for (std::optional<std::uint32_t> table_step;;) {
    submit_reads(stop);
    // With a loaded read of any step, the thread can only be waiting for the peers to receive earlier steps.
    const bool waits_for_peers = round_.state.read([this](const RoundState& /*state*/) {
      return machine_->has_sendable_read(static_cast<std::uint32_t>(step_ranges_.size()));
    });
    Stopwatch stopwatch;
    std::optional<ScopedBlock> block(std::in_place, Blocker::kChunks);
    std::uint32_t step = 0;
    const std::optional<std::size_t> index =
        round_.state.wait_and_modify(stop, has_work, [&](RoundState& /*state*/) -> std::optional<std::size_t> {
          if (machine_->has_marker()) return std::nullopt;
          const std::size_t taken_index = machine_->take_sendable_read();
          step = machine_->get_read(taken_index).step;
          return taken_index;
        });
    block.reset();
    if (waits_for_peers) lanes_.record_peer_wait(stopwatch.get_seconds());
    read_wait_seconds_ += stopwatch.restart();
    if (!index) {
      const auto take_marker = [this] {
        return round_.state.modify([this](RoundState&) { return machine_->take_marker(); });
      };
      if (lanes_.send_marker(take_marker) == exchange::kAllSteps) end_sending();
      continue;
    }
    if (std::exchange(table_step, step) != step) table.emplace(round_.format, step_ranges_[step]);
    try {
      send_read(reads_[*index], step_ranges_[step], table.value(), lane, stop);
    } catch (const CorruptionError&) {
      return fail_holder(std::current_exception());
    }
    partition_seconds_ += stopwatch.get_seconds();
    round_.state.modify([&](RoundState& /*state*/) {
      machine_->finish_read(*index);
      unsent_bytes_ -= machine_->get_read(*index).bytes;
    });
  }
}

// A compressed frame whose records all go to one member is sent as it is.
void BucketSender::send_read(PlannedRead& read, const sort::KeyRangeMessages& ranges, const sort::RangeTable& table,
                             PartitionLane& lane, const std::stop_token& stop) {
  const std::shared_ptr<const Buffer> buffer = std::move(read.buffer);
  const std::optional<sort::SliceSet>& dropped_slices = read.contents->dropped_slices;
  const sort::BucketLayout& layout = *round_.holder->find_layout();
  const record::PageFormat format = round_.get_page_format();
  std::optional<record::CompressedPageBuilder> page;
  std::uint32_t page_owner = 0;
  const auto send_page = [&] {
    if (page) lanes_.send_page(page_owner, page->finish());
    page.reset();
  };
  const auto send_frame = [&](const sort::StoredFrame& frame, std::uint32_t owner) {
    if (page && owner == page_owner && page->try_add_frame(frame.bytes, frame.record_count)) return;
    send_page();
    page_owner = owner;
    page.emplace(format, lanes_.acquire_page(stop)).try_add_frame(frame.bytes, frame.record_count);
  };
  const auto find_owner = [&](std::uint32_t slot) {
    return layout.find_bucket_owner(read.frames.segment->get_step(), slot, ranges);
  };
  const MutexLock lock(lane.mutex);
  store_.visit_frames(read.frames, buffer.get(), [&](const sort::StoredFrame& frame) REQUIRES(lane.mutex) {
    const bool is_sendable = frame.slot && !dropped_slices &&
                             record::CompressedPageBuilder::can_carry_frame(format, round_.settings.page_bytes,
                                                                            frame.bytes, frame.record_count);
    if (const std::optional<std::uint32_t> owner = is_sendable ? find_owner(*frame.slot) : std::nullopt)
      return send_frame(frame, *owner);
    send_page();
    const Bytes records =
        record::FrameCodec::get_thread_instance().decode_frame(frame.bytes, format.record_size, frame.record_count);
    lane.partitioner->add_tagged_records(table, records, dropped_slices ? &*dropped_slices : nullptr);
  });
  send_page();
}

void BucketSender::fail_holder(std::exception_ptr error) {
  store_.fail(std::move(error));
  end_sending();
}

void BucketSender::check_disks() {
  UnsentBuckets buckets{std::vector<std::uint64_t>(round_.context.disks->get_disk_count())};
  round_.state.read([&](const RoundState& /*state*/) {
    for (std::size_t index = 0; machine_ && index < buckets.disk_bytes.size(); ++index)
      buckets.disk_bytes[index] = machine_->get_unread_bytes(index);
    buckets.total_bytes = unsent_bytes_;
  });
  if (std::exception_ptr error = disk_check_.check_disks(buckets)) fail_holder(std::move(error));
}

void BucketSender::add_stage_times(pb::RoundResult& result) const {
  pb::StageTime& time = *result.add_stage_times();
  time.set_stage("send_buckets");
  time.set_busy_seconds(std::max(0.0, partition_seconds_ - lanes_.get_page_wait_seconds()));
  time.set_input_wait_seconds(read_wait_seconds_);
  time.set_output_wait_seconds(lanes_.get_page_wait_seconds());
}

}  // namespace pipesort::worker
