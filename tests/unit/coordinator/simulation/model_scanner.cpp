#include "coordinator/simulation/model_scanner.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::size_t kPageRecordCount = 2;

}  // namespace

ModelScanner::ModelScanner(ModelMember& member)
    : member_(member),
      sender_(member.machine.get_sender()),
      buffers_per_disk_(1 + member.world.choose(4)),
      max_queued_page_count_(1 + member.world.choose(16)),
      open_pages_(member.spec.members_size()) {}

void ModelScanner::advance() {
  World& world = member_.world;
  std::erase_if(calls_, [this](StealCall& call) { return advance_call(call); });
  if (!member_.machine.is_scanning()) return;
  for (std::size_t index = 0; index < member_.disk_rates.size(); ++index) {
    if (world.choose_percent(static_cast<std::size_t>(member_.disk_rates[index]))) read_disk(index);
  }
  if (member_.spec.input_unit_bytes() > 0 && world.choose_percent(30)) serve_read();
  std::erase_if(chunks_, [&](const LoadedChunk& chunk) {
    const bool is_sent = sender_.may_send(chunk.read) &&
                         member_.exchange.get_queued_page_count() < max_queued_page_count_ && world.choose_percent(70);
    if (is_sent) partition_chunk(chunk);
    return is_sent;
  });
  if (sender_.has_marker() && world.choose_percent(70)) send_marker();
}

bool ModelScanner::has_free_buffer(std::size_t disk_index) const {
  const auto used_count = std::ranges::count_if(chunks_, [&](const LoadedChunk& chunk) {
    return member_.input.get_disk_index(chunk.read.chunk.file_index) == disk_index;
  });
  return std::cmp_less(used_count, buffers_per_disk_);
}

void ModelScanner::read_disk(std::size_t disk_index) {
  if (!sender_.has_disk_work(disk_index) || !has_free_buffer(disk_index)) return;
  // With one buffer, a disk has one reader, which waits for its calls.
  if (buffers_per_disk_ == 1 && std::ranges::count(calls_, disk_index, &StealCall::disk_index) > 0) return;
  if (const std::optional<worker::ChunkRead> read = sender_.take_read(disk_index)) {
    const worker::Chunk& chunk = read->chunk;
    chunks_.push_back({*read, member_.read_records(member_.input.get_file(chunk.file_index), chunk.first_record,
                                                   chunk.record_count)});
    return;
  }
  for (worker::OwnerRequest& request : sender_.take_steal_requests(disk_index)) {
    // An owner that has refused a thief may serve it in the next step, because rate estimates change.
    request.request.set_disk_bytes_per_second(member_.disk_rates[disk_index] *
                                              (member_.world.choose_percent(50) ? 0.01 : 10));
    calls_.push_back(
        {.disk_index = disk_index, .request = std::move(request), .contact_seconds = member_.world.seconds});
  }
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
    chunks_.push_back({read, member_.read_records(file, read.chunk.first_record, read.chunk.record_count)});
    ++world.path_counts["served_read_scanned"];
  }
}

bool ModelScanner::advance_call(StealCall& call) {
  World& world = member_.world;
  const std::uint32_t owner_index = call.request.owner_index;
  if (call.has_failed) return false;
  if (!member_.can_reach(owner_index)) {
    call.has_failed = world.seconds - call.contact_seconds > kFailureTimeoutSeconds;
    if (call.has_failed) {
      member_.machine.add_silent_member(owner_index);
      ++world.path_counts["steal_call_failed"];
    }
    return false;
  }
  call.contact_seconds = world.seconds;
  if (!world.choose_percent(70)) return false;
  if (!call.response) {
    ModelMember* owner = member_.find_peer(owner_index);
    call.response = owner != nullptr ? owner->machine.get_sender().serve_steal(call.request.request, owner->disk_rates)
                                     : pb::StealResponse();
    return false;
  }
  if (call.response->record_count() > 0) {
    const char* late_kind = call.response->is_presorted() ? "presorted_read_stolen" : "second_read_stolen";
    ++world.path_counts[call.request.request.step() == 0 ? "first_read_stolen" : late_kind];
  }
  sender_.finish_steal(call.disk_index, call.request, *call.response);
  return true;
}

void ModelScanner::partition_chunk(const LoadedChunk& chunk) {
  const worker::ChunkRead& read = chunk.read;
  const auto ranges = member_.machine.get_target_ranges(read);
  worker::ChunkOutcome outcome;
  for (const auto& [sort_key, record] : chunk.records) {
    outcome.tally += get_record_tally(record, get_ordinal(sort_key));
    const auto range = std::ranges::find_if(
        ranges, [key = sort_key](const pb::KeyRange& target) { return contains_key(target, key); });
    if (range == ranges.end()) continue;
    const auto receiver_index = static_cast<std::uint32_t>(range - ranges.begin());
    open_pages_[receiver_index].emplace_back(sort_key, record);
    if (open_pages_[receiver_index].size() == kPageRecordCount) send_page(receiver_index);
    ++outcome.sent_record_count;
  }
  outcome.crc = static_cast<std::uint32_t>(outcome.tally.ordinal_hash);
  if (read.crc && *read.crc != outcome.crc) throw InvariantViolation("a second read has the CRC of other records");
  if (read.step > 0) ++member_.world.path_counts[read.is_presorted ? "presorted_read" : "second_read"];
  sender_.finish_read(read, outcome);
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
  if (!chunks_.empty() || !calls_.empty()) throw InvariantViolation("a scan has ended with reads or calls under way");
}

}  // namespace pipesort::coordinator::simulation
