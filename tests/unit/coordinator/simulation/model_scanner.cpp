#include "coordinator/simulation/model_scanner.h"

#include <algorithm>
#include <utility>

#include "coordinator/simulation/model_worker.h"
#include "util/slowness.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::size_t kPageRecordCount = 2;
constexpr std::size_t kReadersPerDisk = 2;

}  // namespace

ModelScanner::ModelScanner(ModelMember& member)
    : member_(member),
      sender_(member.machine.get_sender()),
      buffers_(member.arena, member.disk_percentages.size(), member.buffer_sizes),
      max_queued_page_count_(1 + member.world.choose(16)),
      local_reads_(member.disk_percentages.size()),
      open_pages_(std::max<std::size_t>(member.spec.members_size(), member.spec.group().group_count())) {}

void ModelScanner::advance() {
  World& world = member_.world;
  measure_disks();
  if (!member_.machine.is_scanning() || member_.spec.kind() == pb::merge_round) {
    local_reads_.clear();
    fetches_.clear();
    chunks_.clear();
    return;
  }
  for (std::size_t index = 0; index < local_reads_.size(); ++index) {
    if (world.choose_percent(90)) start_read(index);
    if (world.choose_percent(member_.disk_percentages[index])) end_read(index);
  }
  if (sender_.has_fetch() && world.choose_percent(70)) start_fetch();
  for (BufferedRead& fetch : std::exchange(fetches_, {})) {
    if (world.choose_percent(30)) {
      end_fetch(std::move(fetch));
    } else {
      fetches_.push_back(std::move(fetch));
    }
  }
  if (member_.spec.input_unit_bytes() > 0 && world.choose_percent(30)) serve_read();
  std::erase_if(chunks_, [&](const BufferedRead& chunk) {
    const bool is_sent = !member_.worker.is_scan_paused && sender_.may_send(chunk.read) &&
                         member_.exchange.get_queued_page_count() < max_queued_page_count_ && world.choose_percent(70);
    if (is_sent) partition_chunk(chunk);
    return is_sent;
  });
  if (sender_.has_marker() && world.choose_percent(70)) send_marker();
}

// Estimates are sometimes far off, and follow a slowdown only after their window.
void ModelScanner::measure_disks() {
  World& world = member_.world;
  const bool is_merge_slow = member_.worker.is_merge_slow && member_.has_running_merge;
  slow_merge_seconds_ = is_merge_slow ? slow_merge_seconds_ + kSubstepSeconds : 0;
  std::vector<double> rates;
  for (const std::size_t percentage : member_.disk_percentages) {
    std::size_t estimate = world.choose_percent(20) ? world.choose(200) : percentage;
    if (!member_.machine.is_scanning() || member_.spec.kind() == pb::merge_round)
      estimate = slow_merge_seconds_ > kRateWindowSeconds ? 3 : 100;
    rates.push_back(static_cast<double>(estimate) / 100 * kRecordSize / kSubstepSeconds);
  }
  sender_.advance_time(kSubstepSeconds, rates);
}

void ModelScanner::start_read(std::size_t disk_index) {
  if (!sender_.has_read(disk_index) || local_reads_[disk_index].size() == kReadersPerDisk) return;
  if (Buffer buffer = buffers_.try_acquire(disk_index, member_.machine.has_ranges()))
    local_reads_[disk_index].push_back({sender_.take_read(disk_index), std::move(buffer)});
}

void ModelScanner::end_read(std::size_t disk_index) {
  if (local_reads_[disk_index].empty()) return;
  BufferedRead local = std::move(local_reads_[disk_index].front());
  local_reads_[disk_index].pop_front();
  const std::size_t file_index = local.read.chunk.file_index;
  const bool has_failed = !member_.is_readable(file_index) && member_.input.has_other_source(file_index);
  if (has_failed) {
    member_.bypass_bad_replica(file_index);
  } else {
    local.records = member_.read_chunk(local.read.chunk);
  }
  if (sender_.end_local_read(local.read, !has_failed)) chunks_.push_back(std::move(local));
}

void ModelScanner::start_fetch() {
  if (Buffer buffer = member_.arena->try_allocate(member_.buffer_sizes.buffer_bytes))
    fetches_.push_back({sender_.take_fetch(), std::move(buffer)});
}

void ModelScanner::end_fetch(BufferedRead fetch) {
  Counters& counts = member_.world.path_counts;
  const worker::ChunkRead read = fetch.read;
  fetch.records = member_.fetch_chunk(read.chunk);
  if (!sender_.end_fetch(read)) {
    ++counts["fetch_lost_race"];
    return;
  }
  const char* late_kind = read.is_presorted ? "presorted_read_fetched" : "second_read_fetched";
  ++counts[read.step == 0 ? "first_read_fetched" : late_kind];
  chunks_.push_back(std::move(fetch));
  const auto is_repeated = [&](const BufferedRead& local) { return local.read.id == read.id; };
  if (std::erase_if(local_reads_[member_.input.get_disk_index(read.chunk.file_index)], is_repeated) == 0) return;
  ++counts["local_read_lost_race"];
  // The local read may end before it is cancelled.
  if (sender_.end_local_read(read, member_.world.choose_percent(50)))
    throw InvariantViolation("a chunk is loaded twice");
}

// A peer may read any records of any file, also ones that are scanned already.
void ModelScanner::serve_read() {
  World& world = member_.world;
  if (member_.input.get_file_count() == 0) return;
  const std::size_t file_index = world.choose(member_.input.get_file_count());
  const pb::InputFile& file = member_.input.get_file(file_index);
  if (file.has_first_rebuilt_record()) return;
  const std::uint64_t first_record = world.choose(file.record_count());
  const worker::Chunk served{file_index, first_record, 1 + world.choose(file.record_count() - first_record)};
  for (const worker::ChunkRead& read : sender_.take_served_reads(served)) {
    chunks_.push_back({.read = read, .records = member_.read_chunk(read.chunk)});
    ++world.path_counts["served_read_scanned"];
  }
}

void ModelScanner::partition_chunk(const BufferedRead& chunk) {
  const worker::ChunkRead& read = chunk.read;
  const auto ranges = member_.machine.get_target_ranges(read);
  const bool is_distribution = member_.spec.kind() == pb::distribution_round;
  worker::ChunkOutcome outcome;
  // Bytes can also be damaged on their way from the disk.
  if (!read.is_fetched && !read.crc && member_.input.has_other_source(read.chunk.file_index) &&
      member_.world.choose_percent(2)) {
    outcome.damaged_record_count = 1 + member_.world.choose(chunk.records.size());
    ++member_.world.path_counts["damaged_read"];
  }
  for (const auto& [sort_key, record] :
       std::span(chunk.records).first(chunk.records.size() - outcome.damaged_record_count)) {
    outcome.tally += get_record_tally(record, get_ordinal(sort_key));
    const auto range = std::ranges::find_if(
        ranges, [key = sort_key](const pb::KeyRange& target) { return contains_key(target, key); });
    if (range == ranges.end()) continue;
    const std::uint32_t receiver_index = range->member_index();
    open_pages_[receiver_index].emplace_back(sort_key, record);
    if (open_pages_[receiver_index].size() == kPageRecordCount && !is_distribution) send_page(receiver_index);
    ++outcome.sent_record_count;
  }
  if (read.crc || member_.world.choose_percent(50))
    outcome.crc = static_cast<std::uint32_t>(outcome.tally.ordinal_hash);
  if (read.crc && *read.crc != outcome.crc) throw InvariantViolation("a second read has the CRC of other records");
  if (read.step > 0) ++member_.world.path_counts[read.is_presorted ? "presorted_read" : "second_read"];
  if (read.is_tallied) ++member_.world.path_counts["tallied_chunk_read"];
  if (is_distribution) send_pieces(read, outcome.tally);
  sender_.finish_read(read, outcome);
}

// The open pages are those of the groups.
void ModelScanner::send_pieces(const worker::ChunkRead& read, const record::Tally& tally) {
  const std::vector<std::optional<std::uint32_t>> holders = member_.machine.find_holders(read);
  for (std::size_t group_index = 0; group_index < holders.size(); ++group_index) {
    const TaggedRecords records = std::exchange(open_pages_[group_index], {});
    if (!holders[group_index] || tally.record_count == 0) continue;
    sort::PieceTrailer trailer{.first_ordinal = member_.input.get_first_ordinal(read.chunk),
                               .input_index = member_.input.get_file(read.chunk.file_index).input_index()};
    const auto middle = records.begin() + std::ssize(records) / 2;
    if (middle != records.begin()) member_.exchange.send({*holders[group_index], {records.begin(), middle}, trailer});
    trailer.sent_record_count = records.size();
    trailer.tally = tally;
    member_.exchange.send({*holders[group_index], {middle, records.end()}, trailer});
  }
}

void ModelScanner::send_page(std::uint32_t receiver_index) {
  member_.exchange.send({.receiver_index = receiver_index, .records = std::exchange(open_pages_[receiver_index], {})});
}

void ModelScanner::send_marker() {
  const exchange::Marker marker = sender_.take_marker();
  for (std::uint32_t index = 0; index < open_pages_.size(); ++index) {
    if (!open_pages_[index].empty()) send_page(index);
  }
  member_.exchange.send_marker(marker);
  if (member_.machine.is_scanning()) return;
  if (!chunks_.empty()) throw InvariantViolation("a scan has ended with chunks that are not sent");
}

}  // namespace pipesort::coordinator::simulation
