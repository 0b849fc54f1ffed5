#pragma once

#include <string>

#include "record/sort_key.h"

namespace pipesort::sort {

// An exclusive upper bound on sort keys. Immutable.
class MergeLimit {
 public:
  // `format` must outlive the limit. `sort_key` may be truncated; no record is below the empty string.
  MergeLimit(const record::SortKeyFormat& format, std::string sort_key);

  // Returns the limit that all records are below.
  static MergeLimit make_infinite(const record::SortKeyFormat& format);

  bool is_infinite() const { return is_infinite_; }
  const std::string& get_sort_key() const { return sort_key_; }
  bool is_above(const MergeLimit& other) const {
    return !other.is_infinite_ && (is_infinite_ || sort_key_ > other.sort_key_);
  }

  bool is_above(Bytes sort_key) const {
    return is_infinite_ ||
           sort_key_ > std::string_view(reinterpret_cast<const char*>(sort_key.data()), sort_key.size());
  }

  // Returns whether the sort key of `tagged_record` is below the limit.
  bool admits(const std::byte* tagged_record) const {
    const Uint128 window = format_->load_tagged_window(tagged_record);
    return window == window_ ? admits_by_whole_key(tagged_record) : window < window_;
  }

  // Returns the first 16 bytes, as SortKeyFormat::load_window() does.
  Uint128 get_window() const { return window_; }

 private:
  bool admits_by_whole_key(const std::byte* tagged_record) const;

  const record::SortKeyFormat* format_;
  std::string sort_key_;
  Uint128 window_ = 0;
  bool is_infinite_ = false;
};

}  // namespace pipesort::sort
