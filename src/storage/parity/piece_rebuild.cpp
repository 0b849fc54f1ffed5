#include "storage/parity/piece_rebuild.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

constexpr int kSkippedCost = 1;
constexpr int kSuspectCost = kSkippedCost + kMaxSlowDiskCount + 1;
constexpr int kDisconnectedCost = 2 * kSuspectCost;
constexpr int kErasureCost = kDisconnectedCost * (kMaxColumnCount + 1);
// A column is late only after this multiple of the time that the piece has taken before.
constexpr double kLateColumnFactor = 3;

}  // namespace

PieceRebuild::PieceRebuild(ParitySources& sources, const FileRange& piece, Buffer output)
    : sources_(sources), piece_(piece), output_(std::move(output)) {
  const std::uint64_t unit_size = sources.get_index().get_unit_size();
  positions_ = sources.get_index().find_unit(piece.file->id(), piece.offset / unit_size);
  const bool has_unverified_group = std::erase_if(positions_, [&](const UnitPosition& candidate) {
                                      return !sources.can_use_group(*candidate.group);
                                    }) > 0;
  if (positions_.empty()) {
    last_failure_ = has_unverified_group ? "its parity is of an earlier release, and unverified; run 'pipesort repair'"
                                         : "it is in no parity group";
    return;
  }
  const UnitPosition& position = positions_.front();
  offset_ = round_down(piece.offset % unit_size, kCellSize);
  const std::size_t size = round_up(piece.offset % unit_size + piece.size, kCellSize) - offset_;
  size_ = sources.locate(*position.group, position.column_index, position.row_index, offset_, size).size;
  choose_plan();
}

PieceRebuild::Source PieceRebuild::make_source(const UnitPosition& position, int column_index) const {
  Source source{.column_index = static_cast<std::uint32_t>(column_index),
                .range = sources_.locate(*position.group, column_index, position.row_index, offset_, size_)};
  if (source.range.size == 0) return source;
  source.cost = kErasureCost;
  for (const pb::Replica* replica : sources_.list_replicas(source.range.file)) {
    if (failed_replicas_.contains(replica)) continue;
    source.replica = replica;
    const std::uint64_t unit_index = piece_.offset / sources_.get_index().get_unit_size();
    source.cost = sources_.is_skipped(piece_.file->id(), unit_index, column_index) ? kSkippedCost : 0;
    if (const int rank = sources_.get_slowness_rank(*replica); rank > 0) source.cost = kSkippedCost + rank;
    if (sources_.is_suspect(*replica) || late_replicas_.contains(replica)) source.cost += kSuspectCost;
    if (disconnected_replicas_.contains(replica) || stalled_replicas_.contains(replica))
      source.cost = kDisconnectedCost;
    break;
  }
  return source;
}

std::optional<PieceRebuild::Plan> PieceRebuild::make_plan(const UnitPosition& position, unsigned parity_mask) const {
  const int data_count = position.group->columns_size();
  if (std::popcount(parity_mask) > data_count || failed_parity_masks_.contains({position.group, parity_mask}))
    return {};
  Plan plan{.position = position, .parity_mask = parity_mask};
  for (int index = 0; index < data_count; ++index) {
    if (index != position.column_index) plan.sources.push_back(make_source(position, index));
  }
  std::ranges::stable_sort(plan.sources, {}, &Source::cost);
  plan.sources.resize(data_count - std::popcount(parity_mask));
  for (int index = 0; index < position.group->files_size(); ++index) {
    if ((parity_mask >> index & 1) != 0) plan.sources.push_back(make_source(position, data_count + index));
  }
  for (const Source& source : plan.sources) plan.cost += source.cost;
  if (plan.cost >= kErasureCost) return {};
  // Any plan of a verified group goes first.
  if (position.group->is_unverified()) plan.cost += kErasureCost;
  return plan;
}

void PieceRebuild::choose_plan() {
  reads_.clear();
  plan_.reset();
  for (const UnitPosition& position : positions_) {
    // Rows alternate between P and Q, so that the disks of both share the reads.
    for (const unsigned mask : position.row_index % 2 == 0 ? std::array{1U, 2U, 3U} : std::array{2U, 1U, 3U}) {
      if (mask >= 1U << position.group->files_size() || (plan_ && plan_->cost == 0)) continue;
      std::optional<Plan> plan = make_plan(position, mask);
      if (plan && (!plan_ || plan->cost < plan_->cost)) plan_ = std::move(plan);
    }
  }
  added_count_ = 0;
  std::memset(output_.data(), 0, size_);
  // The intact blocks of a damaged file are right, which unverified parity may not be.
  if (!plan_ || plan_->position.group->is_unverified()) choose_own_replica();
  if (!plan_ || plan_->parity_mask == 0) return;
  std::vector<std::uint32_t> column_indexes;
  for (const Source& source : plan_->sources) column_indexes.push_back(source.column_index);
  const pb::ParityGroup& group = *plan_->position.group;
  const std::vector<std::uint8_t> coefficients =
      ParityCodec(group.columns_size(), group.files_size())
          .get_decoding_coefficients(plan_->position.column_index, column_indexes);
  for (std::size_t index = 0; index < coefficients.size(); ++index)
    plan_->sources[index].coefficient = coefficients[index];
  std::erase_if(plan_->sources, [](const Source& source) { return source.range.size == 0; });
}

void PieceRebuild::choose_own_replica() {
  Source source = make_source(positions_.front(), positions_.front().column_index);
  if (source.replica == nullptr || sources_.is_unreachable(*source.replica)) return;
  source.coefficient = 1;
  plan_ = {.position = positions_.front(), .sources = {source}};
}

void PieceRebuild::start_next_read(Buffer buffer) {
  const Source& source = plan_->sources[added_count_ + reads_.size()];
  reads_.push_back(sources_.start_read(source.range, *source.replica, std::move(buffer),
                                       stalled_replicas_.contains(source.replica)));
}

bool PieceRebuild::start_reads(BufferPool& pool) {
  while (plan_ && added_count_ + reads_.size() < plan_->sources.size()) {
    Buffer buffer = pool.try_acquire();
    if (!buffer) return false;
    start_next_read(std::move(buffer));
  }
  return true;
}

bool PieceRebuild::wait_or_replace_column(Seconds timeout, const std::stop_token& stop) {
  if (reads_.empty()) return true;
  const Source& source = plan_->sources[added_count_];
  // A suspect column is in the plan only if no other is available.
  if (source.cost >= kSuspectCost) return true;
  // When hundreds of members rebuild from the same disks, all columns are late, and starting over only adds to that.
  if (reads_.front()->wait_for(std::max(timeout, Seconds(kLateColumnFactor * stopwatch_.get_seconds())), stop))
    return true;
  const auto is_pending = [&](const std::unique_ptr<PieceRead>& read) { return !read->wait_for(Seconds(0), stop); };
  if (std::cmp_greater(std::ranges::count_if(reads_, is_pending), kMaxParityCount)) return false;
  late_replicas_.insert(source.replica);
  choose_plan();
  return false;
}

Buffer PieceRebuild::advance(BufferPool& pool, const std::stop_token& stop) {
  if (!plan_) {
    throw UnavailableError("cannot rebuild offset={} of file_id={} from parity: {}", piece_.offset,
                           format_id(piece_.file->id()), last_failure_);
  }
  if (reads_.empty()) start_next_read(pool.acquire(stop));
  const Source& source = plan_->sources[added_count_];
  try {
    Buffer column = reads_.front()->wait(stop);
    add_source(source, column.get_bytes());
    sources_.share_read(source.range, *source.replica, std::move(column));
  } catch (const CancelledError&) {
    throw;
  } catch (const Error& error) {
    if (plan_->parity_mask != 0) last_failure_ = error.what();
    const bool may_retry = sources_.is_unreachable(*source.replica)
                               ? disconnected_replicas_.insert(source.replica).second
                               : sources_.is_urgent() && sources_.list_replicas(piece_.file).empty() &&
                                     stalled_replicas_.insert(source.replica).second;
    if (!may_retry) failed_replicas_.insert(source.replica);
    sources_.set_suspect(*source.replica, true);
    choose_plan();
    return {};
  }
  sources_.set_suspect(*source.replica, false);
  reads_.pop_front();
  if (++added_count_ < plan_->sources.size()) return {};
  if (plan_->parity_mask != 0 && !matches_checksums()) {
    last_failure_ = "the result does not match the checksums in the parity file";
    spdlog::warn("parity_mismatch file_id={} offset={} parity_file_id={}", format_id(piece_.file->id()), piece_.offset,
                 format_id(source.range.file->id()));
    failed_parity_masks_.emplace(plan_->position.group, plan_->parity_mask);
    choose_plan();
    return {};
  }
  const std::size_t skipped_size = piece_.offset % sources_.get_index().get_unit_size() - offset_;
  if (skipped_size > 0) std::memmove(output_.data(), output_.data() + skipped_size, piece_.size);
  output_.resize(piece_.size);
  return std::move(output_);
}

void PieceRebuild::add_source(const Source& source, Bytes bytes) {
  const MutableBytes output(output_.data(), size_);
  if (std::cmp_less(source.column_index, plan_->position.group->columns_size())) {
    multiply_and_add(source.coefficient, bytes, output);
    return;
  }
  expected_crcs_.clear();
  for (std::size_t offset = 0; offset < size_; offset += kCellSize) {
    const Bytes cell = bytes.subspan(get_parity_size(offset));
    multiply_and_add(source.coefficient, cell.first(std::min(kCellSize, size_ - offset)), output.subspan(offset));
    expected_crcs_.push_back(get_cell_crcs(cell)[plan_->position.column_index]);
  }
}

bool PieceRebuild::matches_checksums() const {
  for (std::size_t offset = 0; offset < size_; offset += kCellSize) {
    const Bytes cell(output_.data() + offset, std::min(kCellSize, size_ - offset));
    if (compute_crc32(cell) != expected_crcs_[offset / kCellSize]) return false;
  }
  return true;
}

}  // namespace pipesort::storage
