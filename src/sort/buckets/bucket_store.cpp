#include "sort/buckets/bucket_store.h"

#include <algorithm>
#include <numeric>

#include "util/concurrency/blocked_time.h"
#include "util/concurrency/wait.h"
#include "util/crc32.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {

std::size_t Segment::find_frame_index(std::uint32_t record_index) const {
  return std::ranges::upper_bound(frames_, record_index, {}, &SegmentFrame::end_record) - frames_.begin();
}

std::optional<std::uint32_t> Segment::find_frame_slot(std::size_t frame_index) const {
  const auto next_start = std::ranges::upper_bound(slot_starts_, get_first_record(frame_index));
  if (*next_start < frames_[frame_index].end_record) return std::nullopt;
  return next_start - slot_starts_.begin() - 1;
}

std::size_t Segment::get_frame_offset(std::size_t frame_index) const {
  return frame_index < frames_.size() ? frames_[frame_index].offset : frames_.back().offset + frames_.back().size;
}

std::size_t Segment::get_read_bytes(std::size_t first_index, std::size_t end_index) const {
  return round_up(get_frame_offset(end_index), kIoAlignment) - round_down(get_frame_offset(first_index), kIoAlignment);
}

BucketStore::BucketStore(const record::SortKeyFormat& format, io::DiskSet& disks, const BucketStoreSettings& settings)
    : format_(format),
      disks_(disks),
      settings_(settings),
      scratch_files_(disks),
      files_(disks.get_disk_count()),
      resident_segments_(settings.step_count),
      spill_balance_(settings.step_count, disks.get_disk_count()),
      spilled_bytes_(disks.get_disk_count()) {
  if (settings.page_bytes % kIoAlignment != 0 || get_records_per_page() == 0 || settings.segment_page_count == 0 ||
      settings.lane_count == 0 || settings.page_count < settings.get_min_page_count() ||
      settings.segment_page_count * settings.page_bytes > UINT32_MAX) {
    throw InvalidInputError("a bucket store with page_count={} and page_bytes={} cannot hold step_count={}",
                            settings.page_count, settings.page_bytes, settings.step_count);
  }
}

void BucketStore::run(const std::shared_ptr<MemoryArena>& arena, const std::stop_token& stop) {
  try {
    auto pool = std::make_shared<BufferPool>(arena, settings_.page_bytes, settings_.page_count, stop);
    // Pages are never released with the mutex held.
    pool->set_release_callback([weak_store = weak_from_this()] {
      const std::shared_ptr<BucketStore> store = weak_store.lock();
      if (!store) return;
      const MutexLock lock(store->mutex_);
      if (store->waiter_count_ > 0) store->changed_.notify_all();
    });
    {
      const MutexLock lock(mutex_);
      pool_ = std::move(pool);
      changed_.notify_all();
    }
    while (true) {
      wait_until_spill_is_due(stop);
      const std::size_t disk_index = disks_.choose_write_disk(settings_.segment_page_count * settings_.page_bytes);
      if (const std::shared_ptr<Segment> segment = take_segment(disk_index)) write_segment(segment, disk_index, stop);
    }
  } catch (...) {
    fail(std::current_exception());
    throw;
  }
}

template <typename Predicate>
void BucketStore::wait_unless_failed(MutexLock& lock, const std::stop_token& stop, Predicate predicate) {
  changed_.wait(lock, stop, [&]() REQUIRES(mutex_) { return error_ || predicate(); });
  throw_if_cancelled(stop);
  if (error_) std::rethrow_exception(error_);
}

void BucketStore::wait_for_memory(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_unless_failed(lock, stop, [this]() REQUIRES(mutex_) { return pool_ != nullptr; });
}

void BucketStore::fail(std::exception_ptr error) {
  const MutexLock lock(mutex_);
  if (!error_) error_ = std::move(error);
  changed_.notify_all();
}

std::size_t BucketStore::count_used_pages() const {
  return pool_ ? subtract_saturating(settings_.page_count - pool_->get_free_count(), writing_page_count_) : 0;
}

std::uint64_t BucketStore::get_free_bytes() const {
  const MutexLock lock(mutex_);
  return subtract_saturating(settings_.get_max_resident_page_count(), count_used_pages()) * get_records_per_page() *
         format_.get_tagged_size();
}

std::uint64_t BucketStore::get_spilled_bytes() const {
  const std::vector<std::uint64_t> bytes = list_spilled_bytes();
  return std::reduce(bytes.begin(), bytes.end());
}

std::vector<std::uint64_t> BucketStore::list_spilled_bytes() const {
  const MutexLock lock(mutex_);
  return spilled_bytes_;
}

void BucketStore::expect_bytes(std::uint64_t bytes) {
  const std::size_t page_record_bytes = get_records_per_page() * format_.get_tagged_size();
  const MutexLock lock(mutex_);
  const std::size_t free_count = subtract_saturating(settings_.get_max_resident_page_count(), count_used_pages());
  // The last records stay in memory anyway, because they wait for their segments to fill.
  const std::size_t open_count = std::min(free_count, settings_.step_count * settings_.segment_page_count / 2);
  spill_plan_ = {.expected_count = static_cast<double>(subtract_saturating(bytes / page_record_bytes, open_count)),
                 .free_count = static_cast<double>(free_count - open_count)};
  declare_writes();
}

bool BucketStore::expects_overflow() const {
  const MutexLock lock(mutex_);
  return spill_plan_.expected_count > spill_plan_.free_count;
}

void BucketStore::declare_writes() {
  const double page_count = std::max(0.0, spill_plan_.estimate_overflow_count() - spill_plan_.spilled_count);
  declared_writes_ = disks_.declare_writes(static_cast<std::uint64_t>(page_count) * settings_.page_bytes);
}

bool BucketStore::SpillPlan::is_spill_due() const {
  return estimate_overflow_count() * stored_count / (estimate_stored_count() + 1) >= spilled_count + 1;
}

std::vector<Buffer> BucketStore::acquire_pages(std::size_t count, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  std::vector<Buffer> pages = pool_->try_acquire_many(count, /*reserved_count=*/0);
  if (!pages.empty()) return pages;
  const ScopedBlock block(Blocker::kMemory);
  ++waiter_count_;
  changed_.notify_all();
  changed_.wait(lock, stop, [&]() REQUIRES(mutex_) { return error_ || pool_->get_free_count() >= count; });
  --waiter_count_;
  throw_if_cancelled(stop);
  if (error_) std::rethrow_exception(error_);
  return pool_->try_acquire_many(count, /*reserved_count=*/0);
}

std::shared_ptr<const Segment> BucketStore::add_segment(std::uint32_t step, std::vector<std::uint32_t> slot_starts,
                                                        std::vector<SegmentFrame> frames, std::vector<Buffer> pages) {
  const std::size_t page_count = pages.size();
  const std::size_t plain_page_count = divide_rounding_up(std::size_t{slot_starts.back()}, get_records_per_page());
  const auto segment = std::make_shared<Segment>();
  segment->step_ = step;
  segment->frames_ = std::move(frames);
  segment->slot_starts_ = std::move(slot_starts);
  segment->pages_ = std::make_shared<std::vector<Buffer>>(std::move(pages));
  const MutexLock lock(mutex_);
  resident_segments_[step].emplace_back(segment, page_count);
  spill_balance_.add_stored_pages(step, page_count);
  resident_page_count_ += page_count;
  spill_plan_.plain_count += static_cast<double>(plain_page_count);
  spill_plan_.stored_count += static_cast<double>(page_count);
  changed_.notify_all();
  return segment;
}

bool BucketStore::is_spill_due() const {
  if (resident_page_count_ == 0 || writing_page_count_ >= settings_.queued_page_count) return false;
  const bool lacks_pages =
      waiter_count_ > 0 && pool_->get_free_count() + writing_page_count_ < settings_.segment_page_count;
  return lacks_pages || spill_plan_.is_spill_due() || count_used_pages() > settings_.get_max_resident_page_count();
}

void BucketStore::wait_until_spill_is_due(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_unless_failed(lock, stop, [this]() REQUIRES(mutex_) { return is_spill_due(); });
}

// Only this thread takes segments, so some step still has one.
std::shared_ptr<Segment> BucketStore::take_segment(std::size_t disk_index) {
  const MutexLock lock(mutex_);
  std::vector<std::size_t> resident_steps;
  for (std::size_t step = 0; step < resident_segments_.size(); ++step) {
    if (!resident_segments_[step].empty()) resident_steps.push_back(step);
  }
  const std::size_t step = spill_balance_.choose_step(resident_steps, disk_index);
  const auto [weak_segment, page_count] = resident_segments_[step].front();
  resident_segments_[step].pop_front();
  resident_page_count_ -= page_count;
  std::shared_ptr<Segment> segment = weak_segment.lock();
  if (!segment) return nullptr;
  writing_page_count_ += page_count;
  spill_balance_.add_spilled_pages(step, disk_index, page_count);
  spill_plan_.spilled_count += static_cast<double>(page_count);
  declare_writes();
  return segment;
}

// Only this thread and the end of the write change the segment.
void BucketStore::write_segment(const std::shared_ptr<Segment>& segment, std::size_t disk_index,
                                const std::stop_token& stop) {
  io::DiskRequest request{.direction = io::IoDirection::kWrite,
                          .memory_owner = segment->pages_,
                          .stop = stop,
                          .may_preallocate = true,
                          // A hung write would keep the whole pool from the worker's next store.
                          .stall_policy = io::StallPolicy::kFailAndRelease};
  std::vector<std::byte> scratch;
  for (SegmentFrame& frame : segment->frames_)
    frame.crc = compute_crc32(gather_frame(*segment->pages_, settings_.page_bytes, frame, scratch));
  const std::size_t size = segment->get_read_bytes(0, segment->frames_.size());
  for (const Buffer& page : *segment->pages_)
    request.spans.emplace_back(page.data(),
                               std::min(settings_.page_bytes, size - request.spans.size() * settings_.page_bytes));
  const std::size_t page_count = request.spans.size();
  const ScratchFiles::Location location = scratch_files_.append_to_disk(disk_index, size);
  request.file = scratch_files_.get_file(location.disk_index);
  request.offset = location.offset;
  {
    const MutexLock lock(mutex_);
    files_[location.disk_index] = request.file;
    segment->location_ = location;
  }
  disks_.get_disk(location.disk_index)
      .submit(std::move(request), [weak_store = weak_from_this(), segment, page_count](const io::DiskResult& result) {
        if (const auto store = weak_store.lock()) store->finish_write(*segment, page_count, result.error);
      });
}

void BucketStore::finish_write(Segment& segment, std::size_t page_count, const std::exception_ptr& error) {
  if (error) return fail(error);
  {
    MutexLock lock(mutex_);
    const auto pages = std::move(segment.pages_);
    lock.unlock();
  }
  const MutexLock lock(mutex_);
  writing_page_count_ -= page_count;
  spilled_bytes_[segment.location_.disk_index] += segment.get_read_bytes(0, segment.frames_.size());
  changed_.notify_all();
}

SegmentRead BucketStore::prepare_read(std::shared_ptr<const Segment> segment, std::size_t first_frame_index,
                                      std::size_t end_frame_index) const {
  SegmentRead read{std::move(segment), first_frame_index, end_frame_index};
  const MutexLock lock(mutex_);
  read.pages = read.segment->pages_;
  read.disk_index = read.segment->location_.disk_index;
  return read;
}

void BucketStore::submit_read(const SegmentRead& read, const std::shared_ptr<const Buffer>& buffer,
                              const std::stop_token& stop, io::DiskCallback callback) const {
  io::DiskRequest request{.direction = io::IoDirection::kRead,
                          .offset = read.segment->location_.offset +
                                    round_down(read.segment->get_frame_offset(read.first_frame_index), kIoAlignment),
                          .spans = {{buffer->data(), read.get_bytes()}},
                          .memory_owner = buffer,
                          // All merges of the group wait for it, whereas output can wait in its buffers.
                          .is_urgent = true,
                          .stop = stop};
  {
    const MutexLock lock(mutex_);
    request.file = files_[read.disk_index];
  }
  disks_.get_disk(read.disk_index).submit(std::move(request), std::move(callback));
}

void BucketStore::visit_frames(const SegmentRead& read, const Buffer* buffer,
                               const std::function<void(const StoredFrame&)>& visit) const {
  const Segment& segment = *read.segment;
  const std::size_t buffer_offset = round_down(segment.get_frame_offset(read.first_frame_index), kIoAlignment);
  std::vector<std::byte> scratch;
  for (std::size_t index = read.first_frame_index; index < read.end_frame_index; ++index) {
    const SegmentFrame& frame = segment.frames_[index];
    const Bytes bytes = read.pages ? gather_frame(*read.pages, settings_.page_bytes, frame, scratch)
                                   : Bytes(buffer->data() + (frame.offset - buffer_offset), frame.size);
    // After a short read the buffer has stale contents, which fail the checksum too.
    if (!read.pages && compute_uncached_crc32(bytes) != frame.crc) {
      throw CorruptionError("the bucket file in {} fails its checksum at offset={}",
                            disks_.get_disk(read.disk_index).get_directory().string(),
                            segment.location_.offset + frame.offset);
    }
    visit({bytes, frame.end_record - segment.get_first_record(index), segment.find_frame_slot(index)});
  }
}

}  // namespace pipesort::sort
