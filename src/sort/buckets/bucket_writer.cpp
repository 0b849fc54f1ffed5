#include "sort/buckets/bucket_writer.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "record/record_copy.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {
namespace {

// Returns the slot of each record of `pages`.
std::vector<std::uint16_t> find_record_slots(const RangeTable& table, const std::vector<Buffer>& pages) {
  const std::size_t tagged_size = table.get_format().get_tagged_size();
  std::vector<std::uint16_t> slots;
  slots.reserve(pages.size() * (pages.front().size() / tagged_size));
  std::array<std::uint32_t, RangeTable::kMaxGroupRecordCount> storage;
  for (const Buffer& page : pages) {
    for (Bytes records = page.get_bytes(); !records.empty();) {
      const std::span group = std::span(storage).first(std::min(storage.size(), records.size() / tagged_size));
      table.find_tagged_members(records.data(), group);
      slots.insert(slots.end(), group.begin(), group.end());
      records = records.subspan(group.size() * tagged_size);
    }
  }
  return slots;
}

// Copies each record of `sources` to the next position of its slot in `pages`, whose sizes are set.
void scatter_by_slot(const record::SortKeyFormat& format, const std::vector<Buffer>& sources,
                     std::span<const std::uint16_t> slots, std::span<const std::uint32_t> slot_starts,
                     const std::vector<Buffer>& pages) {
  struct Cursor {
    std::byte* next = nullptr;
    std::byte* end = nullptr;
    std::size_t page_index = 0;
  };
  const std::size_t tagged_size = format.get_tagged_size();
  const std::size_t records_per_page = pages.front().size() / tagged_size;
  const auto make_cursor = [&](std::size_t page_index, std::size_t record_index) {
    const Buffer& page = pages[page_index];
    return Cursor{page.data() + record_index * tagged_size, page.data() + page.size(), page_index};
  };
  std::vector<Cursor> cursors(slot_starts.size() - 1);
  for (std::size_t slot = 0; slot < cursors.size() && slot_starts[slot] < slots.size(); ++slot)
    cursors[slot] = make_cursor(slot_starts[slot] / records_per_page, slot_starts[slot] % records_per_page);
  record::run_with_record_copier(format.get_record_size(), [&](auto copy_record) {
    const std::uint16_t* slot = slots.data();
    for (const Buffer& source : sources) {
      for (const std::byte* tagged = source.data(); tagged != source.data() + source.size(); tagged += tagged_size) {
        Cursor& cursor = cursors[*slot++];
        if (cursor.next == cursor.end) [[unlikely]]
          cursor = make_cursor(cursor.page_index + 1, 0);
        copy_record(cursor.next, tagged);
        record::store_ordinal(cursor.next + copy_record.size, record::load_ordinal(tagged + copy_record.size));
        cursor.next += tagged_size;
      }
    }
  });
}

// Returns where the read from `first_index` on should end, at `end_index` at the latest. A disk continues without a
// seek only from an aligned frame.
std::size_t find_read_end(const Segment& segment, std::size_t first_index, std::size_t end_index,
                          std::size_t max_bytes) {
  std::size_t aligned_index = 0;
  for (std::size_t index = first_index + 1; index < end_index; ++index) {
    if (segment.get_frame_offset(index) % kIoAlignment == 0) aligned_index = index;
    if (segment.get_read_bytes(first_index, index + 1) > max_bytes) return aligned_index > 0 ? aligned_index : index;
  }
  return end_index;
}

}  // namespace

std::vector<SegmentRead> list_segment_reads(const BucketStore& store, const BucketLayout& layout,
                                            const BucketContents& contents, const KeyRangeMessages& ranges,
                                            std::size_t max_bytes, std::size_t max_gap_bytes) {
  const std::vector<std::vector<BucketLayout::Slots>> slots_by_step = layout.find_slots(ranges);
  std::vector<SegmentRead> reads;
  for (std::size_t step = 0; step < slots_by_step.size(); ++step) {
    if (slots_by_step[step].empty()) continue;
    for (const std::shared_ptr<const Segment>& segment : contents.segments[step]) {
      std::size_t first_index = 0;
      std::size_t end_index = 0;
      const auto add_reads = [&] {
        for (; first_index < end_index; first_index = reads.back().end_frame_index)
          reads.push_back(
              store.prepare_read(segment, first_index, find_read_end(*segment, first_index, end_index, max_bytes)));
      };
      for (const auto [first_slot, end_slot] : slots_by_step[step]) {
        const std::uint32_t first_record = segment->get_slot_start(first_slot);
        const std::uint32_t end_record = segment->get_slot_start(end_slot);
        if (first_record == end_record) continue;
        const std::size_t frame_index = segment->find_frame_index(first_record);
        if (end_index == 0 ||
            segment->get_frame_offset(frame_index) > segment->get_frame_offset(end_index) + max_gap_bytes) {
          add_reads();
          first_index = frame_index;
        }
        end_index = segment->find_frame_index(end_record - 1) + 1;
      }
      add_reads();
    }
  }
  return reads;
}

BucketWriter::BucketWriter(BucketStore& store, const BucketLayout& layout, std::stop_token stop)
    : store_(store), layout_(layout), stop_(std::move(stop)), open_steps_(layout.get_step_count()) {
  contents_.segments.resize(layout.get_step_count());
  contents_.record_counts.resize(layout.get_bucket_count());
  for (std::size_t step = 0; step < open_steps_.size(); ++step) {
    if (const std::size_t count = layout.get_bucket_indexes(step).size(); count > UINT16_MAX)
      throw CorruptionError("step={} has bucket_count={}, expected at most {}", step, count, UINT16_MAX);
    open_steps_[step].max_page_count = 1 + mix_bits(step) % store.get_settings().segment_page_count;
  }
  const CompressionMode mode = store.expects_overflow() ? store.get_settings().compression : CompressionMode::kOff;
  while (lanes_.size() < store.get_settings().lane_count) {
    packers_.emplace_back(store.get_format().get_tagged_size(), store.get_settings().page_bytes, mode);
    lanes_.emplace_back(
        layout.get_step_count(), [this] { return std::move(store_.acquire_pages(1, stop_).front()); },
        std::bind_front(&BucketWriter::add_page, this, lanes_.size()));
  }
}

void BucketWriter::add_records(std::size_t lane_index, Bytes tagged_records) {
  const std::size_t record_count = tagged_records.size() / store_.get_format().get_tagged_size();
  const std::size_t added_count = lanes_[lane_index].add_tagged_records(layout_.get_step_table(), tagged_records);
  if (added_count < record_count)
    throw CorruptionError("record_count={} of a page are in no bucket of this group", record_count - added_count);
}

void BucketWriter::add_page(std::size_t lane_index, std::uint32_t step, Buffer page) {
  MutexLock lock(mutex_);
  OpenStep& open = open_steps_[step];
  open.pages.push_back(std::move(page));
  if (open.pages.size() < open.max_page_count) return;
  OpenStep full = std::exchange(open, {.max_page_count = store_.get_settings().segment_page_count});
  lock.unlock();
  add_segment(packers_[lane_index], step, std::move(full.pages));
}

void BucketWriter::add_segment(SegmentPacker& packer, std::uint32_t step, std::vector<Buffer> open_pages) {
  const std::vector<std::uint32_t>& bucket_indexes = layout_.get_bucket_indexes(step);
  const std::vector<std::uint16_t> slots = find_record_slots(layout_.get_slot_table(), open_pages);
  std::vector<std::uint32_t> slot_starts(bucket_indexes.size() + 1);
  for (const std::uint16_t slot : slots) ++slot_starts[slot + 1];
  std::partial_sum(slot_starts.begin(), slot_starts.end(), slot_starts.begin());

  const std::size_t records_per_page = store_.get_records_per_page();
  std::vector<Buffer> pages = store_.acquire_pages(divide_rounding_up(slots.size(), records_per_page), stop_);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    pages[index].resize(std::min(records_per_page, slots.size() - index * records_per_page) *
                        store_.get_format().get_tagged_size());
  }
  scatter_by_slot(store_.get_format(), open_pages, slots, slot_starts, pages);
  open_pages.clear();
  std::vector<SegmentFrame> frames =
      packer.pack_pages(pages, store_.get_disk_bytes_per_second() / static_cast<double>(lanes_.size()));
  std::shared_ptr<const Segment> segment =
      store_.add_segment(step, std::move(slot_starts), std::move(frames), std::move(pages));

  const MutexLock lock(mutex_);
  for (std::uint32_t slot = 0; slot < bucket_indexes.size(); ++slot)
    contents_.record_counts[bucket_indexes[slot]] += segment->get_slot_start(slot + 1) - segment->get_slot_start(slot);
  contents_.segments[step].push_back(std::move(segment));
}

BucketContents BucketWriter::finish() {
  store_.expect_bytes(0);
  for (Partitioner& lane : lanes_) lane.flush();
  MutexLock lock(mutex_);
  std::vector<OpenStep> open_steps = std::move(open_steps_);
  lock.unlock();
  // These segments stay in memory, and the whole round waits for them.
  SegmentPacker packer(store_.get_format().get_tagged_size(), store_.get_settings().page_bytes, CompressionMode::kOff);
  for (std::uint32_t step = 0; step < open_steps.size(); ++step) {
    if (!open_steps[step].pages.empty()) add_segment(packer, step, std::move(open_steps[step].pages));
  }
  lock.lock();
  return std::move(contents_);
}

}  // namespace pipesort::sort
