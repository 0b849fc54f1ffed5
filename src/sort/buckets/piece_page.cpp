#include "sort/buckets/piece_page.h"

#include <cstring>
#include <tuple>

#include "util/error.h"

namespace pipesort::sort {
namespace {

// Calls `visit` with the bytes and the value of each field, in the order of the trailer's format.
template <typename Byte, typename Trailer, typename Visit>
void visit_trailer_fields(Byte* bytes, Trailer& trailer, Visit visit) {
  const auto visit_all = [&](auto&... fields) {
    static_assert((sizeof fields + ...) == kPieceTrailerSize);
    ((visit(bytes, fields), bytes += sizeof fields), ...);
  };
  visit_all(trailer.first_ordinal, trailer.input_index, trailer.sent_record_count, trailer.tally.record_count,
            trailer.tally.checksum, trailer.tally.ordinal_hash, trailer.kept_tally.projected.record_count,
            trailer.kept_tally.projected.checksum, trailer.kept_tally.projected.ordinal_hash,
            trailer.kept_tally.watched_record_count);
}

}  // namespace

PiecePage parse_piece_page(Bytes page, std::size_t tagged_size) {
  if (page.size() < kPieceTrailerSize || (page.size() - kPieceTrailerSize) % tagged_size != 0)
    throw CorruptionError("a page of size={} is not whole records of tagged_size={} and a trailer", page.size(),
                          tagged_size);
  PiecePage parsed{.tagged_records = page.first(page.size() - kPieceTrailerSize)};
  visit_trailer_fields(page.last(kPieceTrailerSize).data(), parsed.trailer,
                       [](const std::byte* bytes, auto& field) { std::memcpy(&field, bytes, sizeof field); });
  return parsed;
}

Buffer PieceFramer::acquire_page() const {
  Buffer page = acquire_page_();
  page.resize(page.size() - kPieceTrailerSize);
  return page;
}

void PieceFramer::send_page(std::uint32_t group_index, Buffer page) {
  const std::optional<std::uint32_t> holder = holders_[group_index];
  if (!holder) return;
  sent_record_counts_[group_index] += page.size() / tagged_size_;
  if (is_finishing_) {
    trailer_.sent_record_count = sent_record_counts_[group_index];
    holders_[group_index].reset();
  }
  visit_trailer_fields(page.data() + page.size(), trailer_,
                       [](std::byte* bytes, const auto& field) { std::memcpy(bytes, &field, sizeof field); });
  page.resize(page.size() + kPieceTrailerSize);
  send_page_(*holder, std::move(page));
}

void PieceFramer::start_chunk(std::uint64_t first_ordinal, std::uint32_t input_index,
                              std::vector<std::optional<std::uint32_t>> holders) {
  trailer_ = {.first_ordinal = first_ordinal, .input_index = input_index};
  is_finishing_ = false;
  holders_ = std::move(holders);
  sent_record_counts_.assign(holders_.size(), 0);
}

void PieceFramer::finish_chunk(Partitioner& partitioner, const record::Tally& tally,
                               const record::KeptTally& kept_tally) {
  trailer_.tally = tally;
  trailer_.kept_tally = kept_tally;
  is_finishing_ = true;
  partitioner.flush();
  for (std::uint32_t index = 0; index < holders_.size() && tally.record_count > 0; ++index) {
    if (!holders_[index]) continue;
    Buffer page = acquire_page_();
    page.resize(0);
    send_page(index, std::move(page));
  }
}

}  // namespace pipesort::sort
