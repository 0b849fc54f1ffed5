#include "plan/ranges/splitters.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <utility>

#include "plan/ranges/quantile_merger.h"
#include "sort/partition/key_range.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// Enough independent keys for an error of 0.5% of a partition. Members with more input take more.
constexpr std::size_t kMinKeyCount = 48'000;
constexpr std::size_t kMaxKeyCount = 200'000;
// With k keys, the largest of many ranges costs the time of about 7 / sqrt(k) of a member's r records. Together with
// reading the keys, that is least at k = (3.5 r)^(2/3).
constexpr double kImbalanceWeight = 3.5;
constexpr std::uint32_t kMaxSampleBlockCount = 8192;
// An excess byte of the largest range is written to a run, read back and written to the output.
constexpr double kTransfersPerExcessByte = 3;

// A member keeps continuations of up to this multiple of its share, so that sampling error creates no partitions.
constexpr double kMaxContinuationFactor = 1.1;
// The smallest piece, relative to RangeConstraints::piece_record_count.
constexpr double kMinPieceFraction = 0.25;

// The records that a member gets beside its continuations.
struct Piece {
  std::uint32_t member_index = 0;
  double record_count = 0;
};

// Returns each member's share of `record_count` records.
std::vector<double> choose_shares(std::span<const pb::SampleSummary> summaries, double record_count,
                                  const RangeConstraints& constraints) {
  const std::size_t receiver_count = std::ranges::count(summaries, false, &pb::SampleSummary::is_scan_only);
  const std::vector<double> sizes =
      constraints.choose_sizes ? constraints.choose_sizes(record_count) : std::vector<double>(receiver_count, 1);
  const double records_per_size = record_count / std::reduce(sizes.begin(), sizes.end());
  std::vector<double> shares;
  auto size = sizes.begin();
  for (const pb::SampleSummary& summary : summaries)
    shares.push_back(summary.is_scan_only() ? 0 : records_per_size * *size++);
  return shares;
}

// Divides `record_count` records among the members that keep the smallest part of their share, so that these end with
// equal parts. Returns at least one piece, in the order of the members.
std::vector<Piece> choose_pieces(std::span<const double> shares, std::span<const double> kept_counts,
                                 double record_count, double piece_record_count) {
  std::vector<Piece> pieces;
  for (std::uint32_t index = 0; index < shares.size(); ++index) {
    if (shares[index] > 0) pieces.push_back({index});
  }
  std::ranges::stable_sort(pieces, {}, [&](const Piece& piece) {
    return std::pair(kept_counts[piece.member_index] / shares[piece.member_index], -shares[piece.member_index]);
  });
  while (pieces.size() > 1 && static_cast<double>(pieces.size() - 1) * piece_record_count >= record_count)
    pieces.pop_back();
  for (;; pieces.pop_back()) {
    double total_share = 0;
    double total_count = record_count;
    for (const Piece& piece : pieces) {
      total_share += shares[piece.member_index];
      total_count += kept_counts[piece.member_index];
    }
    for (Piece& piece : pieces)
      piece.record_count = shares[piece.member_index] * total_count / total_share - kept_counts[piece.member_index];
    if (pieces.size() == 1 || pieces.back().record_count > kMinPieceFraction * piece_record_count) break;
  }
  std::ranges::sort(pieces, {}, &Piece::member_index);
  return pieces;
}

// Walks through the sample, and gives the keys to the pieces in turn. Each bound is the nearest start of a group. The
// excess of a large group is taken from all later pieces, and not only from the next.
class RangeDivider {
 public:
  RangeDivider(std::span<const pb::SampleSummary> summaries, std::vector<Piece> pieces, std::size_t group_key_size)
      : merger_(summaries),
        pieces_(std::move(pieces)),
        group_key_size_(group_key_size > 0 ? group_key_size : SIZE_MAX) {
    for (const Piece& piece : pieces_) planned_count_ += piece.record_count;
    remaining_count_ = planned_count_;
  }

  // Gives the first `record_count` records of `range` to a member, and divides the others.
  void continue_range(const pb::KeyRange& range, std::uint32_t member_index, double record_count) {
    if (record_count == 0) return divide_range(range);
    merger_.consume(range, record_count);
    if (!merger_.has_key_in(range)) return add_range(range.lower(), range.upper(), member_index);
    // A truncated quantile can be a prefix of the lower bound.
    const std::string_view bound = std::max<std::string_view>(range.lower(), merger_.get_key());
    if (bound > range.lower()) add_range(range.lower(), bound, member_index);
    divide_range(sort::make_key_range(bound, range.upper()));
  }

  void divide_range(const pb::KeyRange& range) {
    std::string_view lower = range.lower();
    for (bool is_first_group = true; merger_.has_key_in(range); is_first_group = false) {
      const std::string_view group = merger_.get_key().substr(0, group_key_size_);
      double group_count = 0;
      while (merger_.has_key_in(range) && merger_.get_key().substr(0, group_key_size_) == group)
        group_count += merger_.consume_next();
      if ((is_first_group || group > lower) && is_piece_full(group_count)) {
        if (!is_first_group) add_range(std::exchange(lower, group), group, pieces_[piece_index_].member_index);
        remaining_count_ -= std::exchange(piece_count_, 0);
        planned_count_ -= pieces_[piece_index_++].record_count;
      }
      piece_count_ += group_count;
    }
    add_range(lower, range.upper(), pieces_[piece_index_].member_index);
  }

  std::vector<pb::KeyRange> take_ranges() { return std::move(ranges_); }

 private:
  bool is_piece_full(double next_group_count) const {
    return piece_index_ + 1 < pieces_.size() && piece_count_ > 0 &&
           (piece_count_ + next_group_count / 2) * planned_count_ >
               remaining_count_ * pieces_[piece_index_].record_count;
  }

  void add_range(std::string_view lower, std::string_view upper, std::uint32_t member_index) {
    if (!ranges_.empty() && ranges_.back().member_index() == member_index && ranges_.back().upper() == lower) {
      ranges_.back().set_upper(std::string(upper));
    } else {
      ranges_.push_back(sort::make_key_range(lower, upper, member_index));
    }
  }

  QuantileMerger merger_;
  const std::vector<Piece> pieces_;
  const std::size_t group_key_size_;
  std::size_t piece_index_ = 0;
  // The records that the current piece has so far.
  double piece_count_ = 0;
  // For the current and the later pieces: the records that were planned, and those that are left.
  double planned_count_ = 0;
  double remaining_count_ = 0;
  std::vector<pb::KeyRange> ranges_;
};

}  // namespace

std::vector<double> estimate_record_counts(std::span<const pb::SampleSummary> summaries,
                                           std::span<const pb::KeyRange> ranges) {
  std::vector<double> record_counts(ranges.size());
  for (const Quantiles& quantiles : list_quantiles(summaries)) {
    std::size_t first_index = 0;
    for (std::size_t range_index = 0; range_index < ranges.size(); ++range_index) {
      if (sort::is_empty_range(ranges[range_index])) continue;
      const std::size_t end_index = std::max(first_index, quantiles.count_below_upper_bound(ranges[range_index]));
      record_counts[range_index] += static_cast<double>(end_index - first_index) * quantiles.weight;
      first_index = end_index;
    }
  }
  return record_counts;
}

std::size_t choose_sample_key_count(std::uint64_t record_count) {
  const double count = std::pow(kImbalanceWeight * static_cast<double>(record_count), 2.0 / 3);
  return std::clamp(static_cast<std::size_t>(count), kMinKeyCount, kMaxKeyCount);
}

std::uint32_t choose_sample_block_count(std::span<const pb::SampleSummary> summaries, std::size_t record_size) {
  double variance = 0;
  double disk_rate = 0;
  double seconds_per_block = 0;
  std::uint32_t block_count = 0;
  for (const pb::SampleSummary& summary : summaries) {
    if (summary.stage() > 0) return 0;
    variance += summary.variance();
    disk_rate += summary.capacity().disk_bytes_per_second();
    seconds_per_block = std::max(seconds_per_block, summary.seconds_per_block());
    block_count = std::max(block_count, summary.block_count());
  }
  if (!(variance > 0 && disk_rate > 0 && seconds_per_block > 0)) return 0;

  const auto member_count = static_cast<double>(summaries.size());
  const double excess_bytes = std::sqrt(2 * std::log(member_count) * variance) * static_cast<double>(record_size);
  const double excess_seconds = excess_bytes * kTransfersPerExcessByte / (disk_rate / member_count);
  // With k blocks the cost is excess_seconds * sqrt(block_count / k) + k * seconds_per_block.
  const double best_count = std::min<double>(
      kMaxSampleBlockCount, std::pow(excess_seconds * std::sqrt(block_count) / (2 * seconds_per_block), 2.0 / 3));
  const double best_seconds = excess_seconds * std::sqrt(block_count / best_count) + best_count * seconds_per_block;
  return best_seconds < excess_seconds ? static_cast<std::uint32_t>(best_count) : 0;
}

std::vector<double> estimate_member_record_counts(std::span<const pb::SampleSummary> summaries,
                                                  std::span<const pb::KeyRange> ranges, std::size_t member_count) {
  const std::vector<double> range_counts = estimate_record_counts(summaries, ranges);
  std::vector<double> member_counts(member_count);
  for (std::size_t index = 0; index < ranges.size(); ++index)
    member_counts.at(ranges[index].member_index()) += range_counts[index];
  return member_counts;
}

std::vector<pb::KeyRange> select_ranges(std::span<const pb::SampleSummary> summaries,
                                        std::span<const pb::KeyRange> unfinished_ranges,
                                        const RangeConstraints& constraints) {
  const std::vector<double> range_counts = estimate_record_counts(summaries, unfinished_ranges);
  const double total_count = std::reduce(range_counts.begin(), range_counts.end());
  const std::vector<double> shares = choose_shares(summaries, std::max(1.0, total_count), constraints);

  std::vector<double> kept_counts(summaries.size());
  // By range index.
  std::map<std::size_t, Piece> continuations;
  for (const auto& [range_index, member_index] : constraints.continuing_member_indexes) {
    const double max_count =
        std::max(0.0, std::max(shares[member_index], constraints.piece_record_count) - kept_counts[member_index]);
    const bool is_whole =
        constraints.group_key_size > 0 || range_counts[range_index] <= kMaxContinuationFactor * max_count;
    continuations[range_index] = {member_index, is_whole ? HUGE_VAL : max_count};
    kept_counts[member_index] += is_whole ? range_counts[range_index] : max_count;
  }
  const double divided_count = total_count - std::reduce(kept_counts.begin(), kept_counts.end());
  RangeDivider divider(summaries, choose_pieces(shares, kept_counts, divided_count, constraints.piece_record_count),
                       constraints.group_key_size);
  for (std::size_t index = 0; index < unfinished_ranges.size(); ++index) {
    if (const auto entry = continuations.find(index); entry != continuations.end()) {
      divider.continue_range(unfinished_ranges[index], entry->second.member_index, entry->second.record_count);
    } else {
      divider.divide_range(unfinished_ranges[index]);
    }
  }
  return divider.take_ranges();
}

}  // namespace pipesort::plan
