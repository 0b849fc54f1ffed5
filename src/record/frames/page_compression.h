#pragma once

#include <cstddef>
#include <optional>

#include "record/frames/frame_codec.h"
#include "util/buffer.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"

// The pages of an exchange travel as frames while that saves time. journal/compressed-datasets.md has the reasons.
namespace pipesort::record {

// The ordinals and the shared key prefixes of random records compress a little, which is not worth the time.
inline constexpr double kMinPageRatio = 1.15;

// A plain page is whole records, and then a trailer. No compressed page has such a size.
struct PageFormat {
  // At least 2.
  std::size_t record_size = 0;
  std::size_t trailer_size = 0;
};

// Builds a compressed page from frames that exist already.
class CompressedPageBuilder {
 public:
  CompressedPageBuilder(const PageFormat& format, Buffer page);

  // Returns whether a page of `capacity` can carry this frame, which has to be compressed for that.
  static bool can_carry_frame(const PageFormat& format, std::size_t capacity, Bytes frame, std::size_t record_count);

  // Returns false if the page is too full. Requires can_carry_frame().
  bool try_add_frame(Bytes frame, std::size_t record_count);
  // Call it once, with at least one frame. `trailer` may lie in the page, after the plain size of its records.
  Buffer finish(Bytes trailer = {});

 private:
  PageFormat format_;
  Buffer page_;
  std::size_t plain_size_ = 0;
};

// Replaces a plain page by a smaller one, or leaves it as it is.
void compress_page(const PageFormat& format, FrameEncoding encoding, Buffer& page);

// Makes `page` plain, unless it is. Throws CorruptionError, also if the result would exceed its capacity.
void decompress_page(const PageFormat& format, Buffer& page);

// Compresses the pages of one member's senders while its network is the limit, and only in time that they would
// otherwise spend waiting. Of records that do not compress, it packs the ordinals. Thread-safe.
class PageCompressor {
 public:
  // `network_bytes_per_second` is what the member can send, or zero if that is unknown.
  PageCompressor(const PageFormat& format, double network_bytes_per_second)
      : format_(format), network_bytes_per_second_(network_bytes_per_second) {}

  // A sender has waited this long for earlier pages to leave.
  void record_wait(double seconds);

  // Call it for each page that will cross the network, even if it is compressed already.
  void prepare_page(Buffer& page, Clock::time_point now = Clock::now());

 private:
  const PageFormat format_;
  const double network_bytes_per_second_;
  Mutex mutex_;
  // The time that compression may take.
  double credit_seconds_ GUARDED_BY(mutex_) = 0;
  // The time that a somewhat slower network would still need for the pages so far.
  double backlog_seconds_ GUARDED_BY(mutex_) = 0;
  Clock::time_point update_time_ GUARDED_BY(mutex_);
  // Of the pages that were worth the time.
  std::size_t candidate_count_ GUARDED_BY(mutex_) = 0;
  // Absent while the records do not compress.
  std::optional<FrameEncoding> encoding_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::record
