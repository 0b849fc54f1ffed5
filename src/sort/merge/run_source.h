#pragma once

#include <stop_token>

#include "util/buffer.h"

namespace pipesort::sort {

// A run outside a RunStore, which its merge reads once from start to end. Not thread-safe.
class RunSource {
 public:
  virtual ~RunSource() = default;

  // Returns the next tagged records, whose sort keys ascend strictly: at most `max_size` bytes, and none only at the
  // end. `max_size` is a positive multiple of the tagged size. The result is valid until the next call.
  virtual Bytes read_records(std::size_t max_size, const std::stop_token& stop) = 0;
};

}  // namespace pipesort::sort
