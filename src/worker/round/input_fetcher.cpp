#include "worker/round/input_fetcher.h"

#include <deque>

#include "storage/files/buffers.h"
#include "storage/peer_client.h"
#include "storage/peer_protocol.h"
#include "util/random_id.h"
#include "worker/round_service.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kGiveUpInterval{0.1};

// Unlike a failure, this does not lead to the next source.
struct GiveUp : std::exception {};

void wait_for_piece(storage::PieceRead& read, const InputFetcher::Options& options, const std::stop_token& stop) {
  while (!read.wait_for(kGiveUpInterval, stop)) {
    if (options.should_give_up()) throw GiveUp();
  }
  read.wait(stop);
}

}  // namespace

InputFetcher::InputFetcher(storage::StorageContext context, const InputLayout& input, const InputRebuilder* rebuilder)
    : context_(std::move(context)), input_(input), rebuilder_(rebuilder) {
  for (const pb::RoundMember& member : input.get_spec().members())
    member_addresses_.emplace(member.worker(), &member.address());
}

void InputFetcher::set_parity_groups(const pb::RebuildSources& sources) {
  const MutexLock lock(mutex_);
  if (parity_groups_) return;
  ParityGroups groups{.addresses = sources.addresses()};
  for (const auto& [input_index, manifest] : sources.manifests())
    groups.indexes.emplace(input_index, std::make_shared<pb::Manifest>(manifest));
  parity_groups_ = std::make_shared<ParityGroups>(std::move(groups));
}

Buffer InputFetcher::fetch_chunk(const Chunk& chunk, Buffer buffer, const Options& options,
                                 const std::stop_token& stop) {
  buffer.resize(input_.get_size(chunk));
  const auto records = std::make_shared<const Buffer>(std::move(buffer));
  const auto fetch_bytes = [&](std::uint64_t offset, const SharedBuffer& bytes) {
    if (input_.is_fetched_from_parity(chunk.file_index)) {
      rebuild_on_peers(chunk.file_index, offset, bytes, options, stop);
    } else {
      read_any_replica(chunk.file_index, offset, bytes, options, stop);
    }
  };
  const storage::DataFileInfo file = input_.get_file_info(chunk.file_index);
  try {
    if (file.is_compressed()) {
      frames_.fetch_records(file, chunk.first_record, records->get_bytes(), fetch_bytes);
    } else {
      fetch_bytes(chunk.first_record * file.record_size, records);
    }
  } catch (const GiveUp&) {
    throw UnavailableError("the other sources of file {} are too slow",
                           format_id(input_.get_file(chunk.file_index).file_id()));
  }
  return storage::slice_buffer(records, records->get_bytes());
}

void InputFetcher::read_any_replica(std::size_t file_index, std::uint64_t offset, const SharedBuffer& bytes,
                                    const Options& options, const std::stop_token& stop) {
  const auto& messages = input_.get_file(file_index).other_replicas();
  std::vector<const pb::Replica*> replicas(messages.pointer_begin(), messages.pointer_end());
  std::rotate(replicas.begin(), replicas.begin() + static_cast<std::ptrdiff_t>(request_count_++ % replicas.size()),
              replicas.end());
  std::ranges::stable_sort(replicas, {}, [&](const pb::Replica* replica) {
    return storage::get_slowness_rank(options.slow_disks, *replica);
  });
  for (const pb::Replica* replica : replicas) {
    try {
      return read_replica(file_index, offset, *replica, bytes, options, stop);
    } catch (const UnavailableError&) {
      if (replica == replicas.back()) throw;
    }
  }
}

// Waits for all pieces even after a failure, because the next attempt uses the same memory.
void InputFetcher::read_replica(std::size_t file_index, std::uint64_t offset, const pb::Replica& replica,
                                const SharedBuffer& bytes, const Options& options, const std::stop_token& stop) const {
  const storage::DataFileInfo file = input_.get_file_info(file_index);
  // An imported file is read in whole records.
  const std::size_t max_size = round_down(storage::kMaxTransferSize, file.record_size);
  const std::size_t piece_size =
      round_up(divide_rounding_up(bytes->size(), divide_rounding_up(bytes->size(), max_size)), file.record_size);
  std::deque<storage::PieceRead> reads;
  for (std::size_t start = 0; start < bytes->size(); start += piece_size) {
    const MutableBytes piece = bytes->get_bytes().subspan(start, std::min(piece_size, bytes->size() - start));
    pb::ReadFileRequest request = storage::make_read_request(file, replica, {offset + start, piece.size()});
    request.set_is_urgent(!options.waits_for_stalled_replica);
    reads.emplace_back(context_, *member_addresses_.at(replica.worker()), request, storage::slice_buffer(bytes, piece));
  }
  std::exception_ptr error;
  for (storage::PieceRead& read : reads) {
    try {
      wait_for_piece(read, options, stop);
    } catch (const UnavailableError&) {
      error = std::current_exception();
    }
  }
  if (error) std::rethrow_exception(error);
}

void InputFetcher::rebuild_on_peers(std::size_t file_index, std::uint64_t offset, const SharedBuffer& bytes,
                                    const Options& options, const std::stop_token& stop) {
  std::vector<pb::RebuildRequest> requests;
  std::deque<storage::PieceRead> reads;
  const auto get_destination = [&](const pb::RebuildRequest& request) {
    return bytes->get_bytes().subspan(request.offset() - offset, request.size());
  };
  for (const storage::StoredRange& piece : rebuilder_->list_pieces(file_index, {offset, bytes->size()})) {
    const pb::RebuildRequest& request = requests.emplace_back(make_rebuild_request(file_index, piece));
    reads.emplace_back(context_,
                       net::RpcRequest{.address = choose_rebuilder_address(request, options.slow_disks),
                                       .method_id = kRebuildMethodId,
                                       .body = request.SerializeAsString(),
                                       .response_buffer = storage::slice_buffer(bytes, get_destination(request))},
                       piece.size);
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    try {
      wait_for_piece(reads[index], options, stop);
    } catch (const UnavailableError&) {
      // The peer may not have started the round yet, or have smaller buffers.
      const Buffer piece = rebuilder_->rebuild_requested_piece(requests[index], options.slow_disks, stop);
      std::ranges::copy(piece.get_bytes(), get_destination(requests[index]).begin());
    }
  }
}

pb::RebuildRequest InputFetcher::make_rebuild_request(std::size_t file_index, const storage::StoredRange& piece) const {
  const pb::InputFile& file = input_.get_file(file_index);
  MutexLock lock(mutex_);
  const std::shared_ptr<const ParityGroups> groups = parity_groups_;
  lock.unlock();
  if (!groups || !groups->indexes.contains(file.input_index())) {
    throw UnavailableError("input file {} is in no parity group", format_id(file.file_id()));
  }
  const storage::ParityIndex& index = groups->indexes.at(file.input_index());
  const std::uint64_t unit_index = piece.offset / index.get_unit_size();
  const storage::UnitRange unit{file.file_id(), unit_index, unit_index + 1};
  pb::RebuildRequest request;
  request.set_round_id(input_.get_spec().round_id());
  request.set_file_id(file.file_id());
  request.set_offset(piece.offset);
  request.set_size(piece.size);
  const pb::Manifest& manifest = *request.mutable_manifest() = index.extract_unit_sources({&unit, 1});
  const auto add_addresses = [&](const auto& files) {
    for (const pb::DataFile& source : files) {
      for (const pb::Replica& replica : source.replicas()) {
        const auto entry = groups->addresses.find(replica.worker());
        if (entry != groups->addresses.end()) request.mutable_addresses()->insert(*entry);
      }
    }
  };
  add_addresses(manifest.partitions(0).files());
  for (const pb::ParityGroup& group : manifest.parity_groups()) add_addresses(group.files());
  return request;
}

// A member with a slow disk needs its memory for its own fetches.
const std::string& InputFetcher::choose_rebuilder_address(const pb::RebuildRequest& request,
                                                          const storage::SlowDisks& slow_disks) {
  std::map<std::string_view, const std::string*> addresses;
  for (const auto& [worker, address] : request.addresses()) {
    if (member_addresses_.contains(worker) && !context_.is_local(worker) && !context_.peers->is_unreachable(address))
      addresses.emplace(worker, &address);
  }
  for (const pb::SlowDisk& disk : slow_disks) addresses.erase(disk.worker());
  const pb::RoundSpec& spec = input_.get_spec();
  if (addresses.empty()) return spec.members(static_cast<int>(spec.member_index())).address();
  return *std::next(addresses.begin(), static_cast<std::ptrdiff_t>(request_count_++ % addresses.size()))->second;
}

}  // namespace pipesort::worker
