#include "worker/round/chunk_queue.h"

#include <numbers>
#include <numeric>

#include "util/random_id.h"

namespace pipesort::worker {
namespace {

// A thief must be this much sooner than the owner, so that members that finish together do not trade chunks.
constexpr double kMinStealGain = 1.5;

}  // namespace

ChunkQueue::ChunkQueue(const RoundInput& input, io::DiskSet& disks, std::uint64_t chunk_record_count)
    : input_(input), disks_(disks), chunk_record_count_(chunk_record_count), queues_(disks.get_disk_count()) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    queues_[index].declared_reads = disks.get_disk(index).declare_reads(0);
  }
  for (std::size_t index = 0; index < input.get_file_count(); ++index) {
    if (input.is_owned(index)) add_records(index, 0, input.get_file(index).record_count());
  }
  for (DiskQueue& queue : queues_) scatter_chunks(queue.chunks);
}

std::optional<Chunk> ChunkQueue::take(std::size_t disk_index) {
  const std::lock_guard lock(mutex_);
  DiskQueue& queue = queues_.at(disk_index);
  if (queue.chunks.empty()) return std::nullopt;
  return remove_chunk(queue, queue.chunks.begin());
}

pb::StealResponse ChunkQueue::take_for_steal(const pb::StealRequest& request) {
  const std::set<std::uint64_t> file_ids(request.file_ids().begin(), request.file_ids().end());
  const auto get_file_id = [&](const Chunk& chunk) { return input_.get_file(chunk.file_index).file_id(); };
  const std::lock_guard lock(mutex_);
  if (request.epoch() != epoch_) return {};

  double longest_seconds = 0;
  DiskQueue* best_queue = nullptr;
  std::deque<Chunk>::iterator best_position;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    DiskQueue& queue = queues_[index];
    const auto position =
        std::ranges::find_if(queue.chunks, [&](const Chunk& chunk) { return file_ids.contains(get_file_id(chunk)); });
    if (position == queue.chunks.end()) continue;
    const double seconds = static_cast<double>(queue.bytes) / disks_.get_disk(index).get_bytes_per_second();
    const double thief_seconds = static_cast<double>(input_.get_size(*position)) / request.disk_bytes_per_second();
    if (seconds <= std::max(longest_seconds, kMinStealGain * thief_seconds)) continue;
    longest_seconds = seconds;
    best_queue = &queue;
    best_position = position;
  }
  if (best_queue == nullptr) return {};

  const Chunk chunk = remove_chunk(*best_queue, best_position);
  given_chunks_by_member_[request.member_index()].push_back(chunk);
  pb::StealResponse response;
  response.set_file_id(get_file_id(chunk));
  response.set_first_record_index(chunk.first_record);
  response.set_record_count(chunk.record_count);
  return response;
}

void ChunkQueue::add_stolen(const pb::StealResponse& response) {
  const std::size_t file_index = input_.find_file_index(response.file_id());
  const std::uint64_t file_record_count = input_.get_file(file_index).record_count();
  if (response.first_record_index() > file_record_count ||
      response.record_count() > file_record_count - response.first_record_index()) {
    throw CorruptionError("stolen chunk with first_record={} and record_count={} exceeds file {}",
                          response.first_record_index(), response.record_count(), format_id(response.file_id()));
  }
  const std::lock_guard lock(mutex_);
  add_records(file_index, response.first_record_index(), response.record_count());
}

void ChunkQueue::apply_update(const pb::RoundUpdate& update) {
  const std::lock_guard lock(mutex_);
  for (const std::uint64_t file_id : update.adopted_file_ids()) {
    const std::size_t file_index = input_.find_file_index(file_id);
    if (adopted_file_ids_.insert(file_id).second)
      add_records(file_index, 0, input_.get_file(file_index).record_count());
  }
  for (const std::uint32_t member_index : update.lost_member_indexes()) {
    const auto given = given_chunks_by_member_.extract(member_index);
    if (given.empty()) continue;
    for (const Chunk& chunk : given.mapped()) add_records(chunk.file_index, chunk.first_record, chunk.record_count);
  }
  epoch_ = update.lost_member_indexes().size();
}

std::uint32_t ChunkQueue::get_epoch() const {
  const std::lock_guard lock(mutex_);
  return epoch_;
}

std::optional<std::uint32_t> ChunkQueue::get_drained_epoch() const {
  const std::lock_guard lock(mutex_);
  const bool is_drained = std::ranges::all_of(queues_, [](const DiskQueue& queue) { return queue.chunks.empty(); });
  return is_drained ? std::optional(epoch_) : std::nullopt;
}

void ChunkQueue::add_records(std::size_t file_index, std::uint64_t first_record, std::uint64_t record_count) {
  DiskQueue& queue = queues_.at(input_.get_disk_index(file_index));
  while (record_count > 0) {
    const Chunk chunk = input_.make_chunk(file_index, first_record, std::min(record_count, chunk_record_count_));
    queue.chunks.push_back(chunk);
    queue.bytes += input_.get_size(chunk);
    queue.declared_reads.add(input_.get_size(chunk));
    first_record += chunk.record_count;
    record_count -= chunk.record_count;
  }
}

Chunk ChunkQueue::remove_chunk(DiskQueue& queue, const std::deque<Chunk>::iterator& position) {
  const Chunk chunk = *position;
  queue.chunks.erase(position);
  queue.bytes -= input_.get_size(chunk);
  queue.declared_reads.subtract(input_.get_size(chunk));
  return chunk;
}

// Orders the chunks by golden-ratio steps from an offset that differs for each member. If each file sweeps the key
// space, the members then send to different receivers at all times; a random order would collide.
void ChunkQueue::scatter_chunks(std::deque<Chunk>& chunks) const {
  const std::size_t count = chunks.size();
  auto stride = static_cast<std::size_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) > 1) ++stride;
  const std::size_t offset = count * input_.get_spec().member_index() / input_.get_spec().members().size();
  std::deque<Chunk> scattered;
  for (std::size_t index = 0; index < count; ++index) scattered.push_back(chunks[(offset + index * stride) % count]);
  chunks.swap(scattered);
}

}  // namespace pipesort::worker
