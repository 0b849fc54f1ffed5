#include "sort/runs/merge_limit.h"

#include <array>

namespace pipesort::sort {

MergeLimit::MergeLimit(const record::SortKeyFormat& format, std::string sort_key)
    : format_(&format), sort_key_(std::move(sort_key)) {
  std::array<std::byte, sizeof window_> bytes{};
  std::memcpy(bytes.data(), sort_key_.data(), std::min({sort_key_.size(), format.get_sort_key_size(), bytes.size()}));
  window_ = record::SortKeyFormat::load_big_endian(bytes.data());
}

MergeLimit MergeLimit::make_infinite(const record::SortKeyFormat& format) {
  MergeLimit limit(format, {});
  limit.window_ = ~Uint128{0};
  limit.is_infinite_ = true;
  return limit;
}

bool MergeLimit::admits_by_whole_key(const std::byte* tagged_record) const {
  if (is_infinite_) return true;
  const std::uint64_t ordinal = record::load_ordinal(tagged_record + format_->get_record_size());
  const std::size_t common_size = std::min(sort_key_.size(), format_->get_sort_key_size());
  std::array<std::byte, 128> bytes;
  for (std::size_t start = 0; start < common_size; start += bytes.size()) {
    const MutableBytes part = MutableBytes(bytes).first(std::min(bytes.size(), common_size - start));
    format_->encode(tagged_record, ordinal, start, part);
    if (const int order = std::memcmp(part.data(), &sort_key_[start], part.size()); order != 0) return order < 0;
  }
  return sort_key_.size() > common_size;
}

}  // namespace pipesort::sort
