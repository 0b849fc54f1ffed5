#include "sort/output_writer.h"

#include "record/order_checker.h"
#include "util/blocking_queue.h"
#include "util/clock.h"
#include "util/thread_group.h"

namespace pipesort {
namespace {

// A segment is checked while it is still in the CPU cache.
constexpr std::size_t kSegmentBytes = 256 * kKiB;
constexpr std::size_t kMaxSegmentRecordCount = 4096;
constexpr std::size_t kQueuedSegmentCount = 16;

// Consecutive records of a stripe.
struct Segment {
  Bytes records;
  std::vector<std::uint64_t> ordinals;
  // Owns the stripe, if this is its last segment.
  Buffer completed_stripe;
};

class OutputWriter {
 public:
  OutputWriter(const SortKeyFormat& format, OutputSink& sink, bool use_check_thread, const std::stop_token& stop)
      : record_size_(format.get_record_size()),
        segment_record_count_(std::min(divide_rounding_up(kSegmentBytes, record_size_), kMaxSegmentRecordCount)),
        sink_(sink),
        use_check_thread_(use_check_thread),
        order_checker_(record_size_, format.get_fields()),
        threads_(stop) {
    if (!use_check_thread) return;
    for (std::size_t index = 0; index < kQueuedSegmentCount; ++index) free_segments_.push({});
    threads_.spawn("check", [this](const std::stop_token&) { check_queued_segments(); });
  }

  OutputReport write(const SliceSource& get_slice) {
    try {
      for (RecordPointers slice = get_slice(); !slice.empty(); slice = get_slice()) append(slice);
      if (stripe_) end_segment(/*is_end_of_stripe=*/true);
    } catch (const CancelledError&) {
      // An error of the check thread cancels this one, and is the one to report.
      if (threads_.get_stop_token().stop_requested()) threads_.join();
      throw;
    }
    filled_segments_.close();
    threads_.join();
    report_.summary.first_sort_key = order_checker_.get_first_sort_key();
    report_.summary.last_sort_key = order_checker_.get_last_sort_key();
    return report_;
  }

 private:
  void append(RecordPointers records) {
    const std::size_t stripe_record_count = sink_.get_stripe_record_count();
    while (!records.empty()) {
      if (!stripe_) acquire_stripe();
      const RecordPointers part = records.first(std::min(
          {records.size(), stripe_record_count - filled_count_, segment_record_count_ - segment_.ordinals.size()}));
      gather_records(part, record_size_, stripe_.data() + filled_count_ * record_size_);
      for (const std::byte* record : part) segment_.ordinals.push_back(load_ordinal(record + record_size_));
      filled_count_ += part.size();
      records = records.subspan(part.size());
      const bool is_end_of_stripe = filled_count_ == stripe_record_count;
      if (is_end_of_stripe || segment_.ordinals.size() == segment_record_count_) end_segment(is_end_of_stripe);
    }
  }

  void acquire_stripe() {
    const Stopwatch stopwatch;
    stripe_ = sink_.acquire(threads_.get_stop_token());
    filled_count_ = 0;
    report_.sink_wait_seconds += stopwatch.get_seconds();
  }

  void end_segment(bool is_end_of_stripe) {
    const Stopwatch stopwatch;
    stripe_.resize(filled_count_ * record_size_);
    segment_.records = stripe_.get_bytes().last(segment_.ordinals.size() * record_size_);
    if (is_end_of_stripe) segment_.completed_stripe = std::move(stripe_);
    if (use_check_thread_) {
      filled_segments_.push(std::move(segment_));
      segment_ = free_segments_.pop(threads_.get_stop_token()).value();
    } else {
      check_segment(segment_);
    }
    report_.check_wait_seconds += stopwatch.get_seconds();
  }

  void check_queued_segments() {
    while (std::optional<Segment> segment = filled_segments_.pop(threads_.get_stop_token())) {
      check_segment(*segment);
      free_segments_.push(std::move(*segment));
    }
  }

  void check_segment(Segment& segment) {
    const Stopwatch stopwatch;
    // The tally comes first, because it prefetches the records, which may be in another core's cache.
    report_.summary.tally.add_with_ordinals(segment.records, record_size_, segment.ordinals);
    order_checker_.check_with_ordinals(segment.records, segment.ordinals);
    segment.ordinals.clear();
    report_.check_seconds += stopwatch.get_seconds();
    if (segment.completed_stripe) sink_.submit(std::move(segment.completed_stripe), threads_.get_stop_token());
  }

  const std::size_t record_size_;
  const std::size_t segment_record_count_;
  OutputSink& sink_;
  const bool use_check_thread_;
  OrderChecker order_checker_;
  OutputReport report_;
  Buffer stripe_;
  std::size_t filled_count_ = 0;
  Segment segment_;
  BlockingQueue<Segment> filled_segments_;
  BlockingQueue<Segment> free_segments_;
  ThreadGroup threads_;
};

}  // namespace

OutputReport write_output(const SortKeyFormat& format, const SliceSource& get_slice, OutputSink& sink,
                          bool use_check_thread, const std::stop_token& stop) {
  return OutputWriter(format, sink, use_check_thread, stop).write(get_slice);
}

}  // namespace pipesort
