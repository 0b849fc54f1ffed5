#include "sort/buckets/bucket_store.h"

#include <algorithm>

#include "util/concurrency/blocked_time.h"
#include "util/concurrency/wait.h"
#include "util/crc32.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {

BucketStore::BucketStore(const record::SortKeyFormat& format, io::DiskSet& disks, const BucketStoreSettings& settings)
    : format_(format),
      disks_(disks),
      settings_(settings),
      scratch_files_(disks),
      files_(disks.get_disk_count()),
      resident_steps_(settings.step_count) {
  if (settings.page_bytes % kIoAlignment != 0 || get_records_per_page() == 0 || settings.segment_page_count == 0 ||
      settings.lane_count == 0 || settings.page_count < settings.get_min_page_count()) {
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
    while (true) write_segment(take_next_segment(stop), stop);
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

// The other pages let a segment be built while writes are under way.
std::size_t BucketStore::get_max_resident_page_count() const {
  return settings_.page_count -
         std::min(settings_.page_count / 4, 2 * settings_.lane_count * settings_.segment_page_count);
}

std::size_t BucketStore::count_used_pages() const {
  return pool_ ? subtract_saturating(settings_.page_count - pool_->get_free_count(), writing_page_count_) : 0;
}

std::uint64_t BucketStore::get_free_bytes() const {
  const MutexLock lock(mutex_);
  return subtract_saturating(get_max_resident_page_count(), count_used_pages()) * get_records_per_page() *
         format_.get_tagged_size();
}

std::uint64_t BucketStore::get_spilled_bytes() const {
  const MutexLock lock(mutex_);
  return spilled_page_count_ * settings_.page_bytes;
}

void BucketStore::expect_bytes(std::uint64_t bytes) {
  const std::uint64_t spilled_bytes = subtract_saturating(bytes, get_free_bytes());
  const MutexLock lock(mutex_);
  declared_writes_ = disks_.declare_writes(spilled_bytes);
  // The last records stay in memory anyway, because they wait for their segments to fill.
  const std::uint64_t open_bytes = settings_.step_count * settings_.segment_page_count / 2 * settings_.page_bytes;
  spilled_fraction_ = static_cast<double>(spilled_bytes) /
                      static_cast<double>(std::max(spilled_bytes, subtract_saturating(bytes, open_bytes)) + 1);
  due_page_count_ = 0;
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
                                                        std::vector<Buffer> pages) {
  const std::size_t page_count = pages.size();
  const auto segment = std::make_shared<Segment>();
  segment->slot_starts_ = std::move(slot_starts);
  segment->pages_ = std::make_shared<std::vector<Buffer>>(std::move(pages));
  const MutexLock lock(mutex_);
  resident_steps_[step].segments.emplace_back(segment, page_count);
  resident_steps_[step].page_count += page_count;
  resident_page_count_ += page_count;
  due_page_count_ += spilled_fraction_ * static_cast<double>(page_count);
  changed_.notify_all();
  return segment;
}

bool BucketStore::is_spill_due() const {
  if (resident_page_count_ == 0 || writing_page_count_ >= settings_.queued_page_count) return false;
  const bool lacks_pages =
      waiter_count_ > 0 && pool_->get_free_count() + writing_page_count_ < settings_.segment_page_count;
  return lacks_pages || due_page_count_ >= 1 || count_used_pages() > get_max_resident_page_count();
}

std::shared_ptr<Segment> BucketStore::take_next_segment(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  while (true) {
    wait_unless_failed(lock, stop, [this]() REQUIRES(mutex_) { return is_spill_due(); });
    ResidentStep& step = *std::ranges::max_element(resident_steps_, {}, &ResidentStep::page_count);
    const auto [weak_segment, page_count] = step.segments.front();
    step.segments.pop_front();
    step.page_count -= page_count;
    resident_page_count_ -= page_count;
    std::shared_ptr<Segment> segment = weak_segment.lock();
    if (!segment) continue;
    writing_page_count_ += page_count;
    due_page_count_ -= static_cast<double>(page_count);
    declared_writes_.subtract(page_count * settings_.page_bytes);
    return segment;
  }
}

// Only this thread and the end of the write change the segment.
void BucketStore::write_segment(const std::shared_ptr<Segment>& segment, const std::stop_token& stop) {
  io::DiskRequest request{.direction = io::IoDirection::kWrite,
                          .memory_owner = segment->pages_,
                          .stop = stop,
                          .may_preallocate = true,
                          // A hung write would keep the whole pool from the worker's next store.
                          .stall_policy = io::StallPolicy::kFailAndRelease};
  for (const Buffer& page : *segment->pages_) {
    segment->page_crcs_.push_back(compute_crc32(page.get_bytes()));
    request.spans.emplace_back(page.data(), settings_.page_bytes);
  }
  const std::size_t page_count = request.spans.size();
  const ScratchFiles::Location location = scratch_files_.append(page_count * settings_.page_bytes);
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
  spilled_page_count_ += page_count;
  changed_.notify_all();
}

SegmentRead BucketStore::prepare_read(std::shared_ptr<const Segment> segment, std::size_t first_page_index,
                                      std::size_t page_count) const {
  SegmentRead read{std::move(segment), first_page_index, page_count};
  const MutexLock lock(mutex_);
  read.pages = read.segment->pages_;
  read.disk_index = read.segment->location_.disk_index;
  return read;
}

void BucketStore::submit_read(const SegmentRead& read, const std::shared_ptr<const Buffer>& buffer,
                              const std::stop_token& stop, io::DiskCallback callback) const {
  io::DiskRequest request{.direction = io::IoDirection::kRead,
                          .offset = read.segment->location_.offset + read.first_page_index * settings_.page_bytes,
                          .spans = {{buffer->data(), read.page_count * settings_.page_bytes}},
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

void BucketStore::visit_pages(const SegmentRead& read, const Buffer* buffer,
                              const std::function<void(Bytes)>& visit) const {
  const Segment& segment = *read.segment;
  for (std::size_t offset = 0; offset < read.page_count; ++offset) {
    const std::size_t index = read.first_page_index + offset;
    if (read.pages) {
      visit((*read.pages)[index].get_bytes());
      continue;
    }
    const std::size_t record_count =
        std::min(get_records_per_page(), segment.slot_starts_.back() - index * get_records_per_page());
    const Bytes records(buffer->data() + offset * settings_.page_bytes, record_count * format_.get_tagged_size());
    // After a short read the page has stale contents, which fail the checksum too.
    if (compute_uncached_crc32(records) != segment.page_crcs_[index]) {
      throw CorruptionError("the bucket file in {} fails its checksum at offset={}",
                            disks_.get_disk(read.disk_index).get_directory().string(),
                            segment.location_.offset + index * settings_.page_bytes);
    }
    visit(records);
  }
}

}  // namespace pipesort::sort
