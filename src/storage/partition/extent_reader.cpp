#include "storage/partition/extent_reader.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

#include "storage/parity/piece_rebuild.h"
#include "storage/peer_client.h"
#include "storage/peer_protocol.h"
#include "util/concurrency/buffer_pool.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// Memory is divided into at least this many buffers, so that several disks work at once.
constexpr std::size_t kTargetBufferCount = 8;
// Each pending read of a small file holds a descriptor on its worker.
constexpr std::size_t kMaxBufferCount = 64;
// The pieces of stripes share a few files, and parity units make them small.
constexpr std::size_t kMaxStripedBufferCount = 128;
constexpr const char* kParityAddress = "parity";

ExtentReader::Plan plan_file_read(const pb::DataFile& file, std::size_t record_size, StoredRange range) {
  const std::uint64_t size =
      std::min(range.size, subtract_saturating(get_stored_size(file, record_size), range.offset));
  // The lines of an imported file are checked. Other records may touch a bad block in each replica.
  const bool is_imported = std::ranges::any_of(file.replicas(), &pb::Replica::has_imported);
  return {{{0, range.offset, size}}, is_imported ? record_size : 1};
}

}  // namespace

struct ExtentReader::State {
  struct Source {
    pb::Replica replica;
    // Empty for the local replica, and kParityAddress for rebuilding.
    std::string address;
  };

  // One of the two is set.
  struct PendingPiece {
    std::optional<PieceRead> read;
    std::optional<PieceRebuild> rebuild;
  };

  struct FileSources {
    DataFileInfo info;
    // In order of preference. A source that fails moves to the end.
    std::vector<Source> sources;
    std::optional<ReplicaReader> local_reader;
    // The file in the parity index, if it is in a group.
    const pb::DataFile* protected_file = nullptr;
    // The names of the other workers with a replica.
    std::string lost_holders;
  };

  void add_file(const pb::DataFile& file, const PartitionReader::Options& options, const WorkerAddresses& addresses) {
    FileSources& entry = files.emplace_back();
    entry.info = make_file_info(options.dataset_id, file.id(), options.record_size, file);
    for (const pb::Replica& replica : file.replicas()) {
      if (context.is_local(replica.worker())) {
        entry.sources.insert(entry.sources.begin(), {replica, ""});
        entry.local_reader.emplace(*context.store, entry.info, replica);
      } else if (addresses.contains(replica.worker())) {
        entry.sources.push_back({replica, addresses.at(replica.worker())});
      } else {
        entry.lost_holders += (entry.lost_holders.empty() ? "" : ", ") + replica.worker();
      }
    }
    if (!options.can_fail_over_to_parity && entry.local_reader) return;
    if (!parity || parity->get_index().get_group_indexes(file.id()).empty()) return;
    entry.protected_file = parity->get_index().find_file(file.id());
    entry.sources.push_back({{}, kParityAddress});
  }

  // Cuts `extents` at multiples of max_piece_size in each file, so that consecutive pieces share no checksum block and
  // the disk reads them without a seek. In a dataset with parity, those multiples count from the start of each unit.
  void add_pieces(std::span<const StoredExtent> extents) {
    const std::uint64_t unit_size = parity ? parity->get_index().get_unit_size() : UINT64_MAX;
    for (const StoredExtent& extent : extents) {
      const FileSources& file = files[extent.file_index];
      if (extent.size > 0 && file.sources.empty()) {
        throw UnavailableError("file_id={} has no replica on a live worker; its holders are [{}]",
                               format_id(file.info.file_id), file.lost_holders);
      }
      const std::uint64_t end = extent.offset + extent.size;
      for (std::uint64_t offset = extent.offset; offset < end; offset += pieces.back().size) {
        const std::uint64_t unit_offset = offset % unit_size;
        pieces.push_back(
            {extent.file_index, offset,
             std::min({end - offset, unit_size - unit_offset, max_piece_size - unit_offset % max_piece_size})});
      }
    }
  }

  void start_next_read(Buffer buffer) {
    const StoredExtent& piece = pieces[reads.size()];
    FileSources& file = files[piece.file_index];
    // During a failover, fail_over() alone orders the sources of that file, so that each is tried.
    if (failure_count == 0 || piece.file_index != pieces.front().file_index) {
      std::stable_partition(file.sources.begin(), file.sources.end(), [&](const Source& source) {
        // A worker stays unreachable until a call succeeds, and rebuilding costs too much to go on without trying one.
        if (file.protected_file != nullptr && !failed_addresses.contains(source.address) &&
            !context.peers->check_backoff(source.address)) {
          return true;
        }
        return source.address.empty() || !context.peers->is_unreachable(source.address);
      });
    }
    const Source& source = file.sources.front();
    if (source.address == kParityAddress) {
      const FileRange range{file.protected_file, piece.offset, piece.size};
      reads.emplace_back().rebuild.emplace(*parity, range, std::move(buffer));
      return;
    }
    if (source.address.empty()) {
      reads.emplace_back().read.emplace(file.local_reader->read_bytes({piece.offset, piece.size}, std::move(buffer)));
      return;
    }
    reads.emplace_back().read.emplace(context, source.address,
                                      make_read_request(file.info, source.replica, {piece.offset, piece.size}),
                                      std::move(buffer));
  }

  // Buffers are handed out in the order of the pieces.
  void read_ahead() {
    for (PendingPiece& pending : reads) {
      if (!pending.rebuild || pending.rebuild->start_reads(*pool)) continue;
      // A read that fails releases its buffer early, so later pieces may hold all when the first one starts over.
      while (reads.size() > 1 && reads.front().rebuild && !reads.front().rebuild->has_pending_read()) reads.pop_back();
      return;
    }
    while (reads.size() < pieces.size()) {
      Buffer buffer = pool->try_acquire();
      if (!buffer) return;
      start_next_read(std::move(buffer));
      if (reads.back().rebuild && !reads.back().rebuild->start_reads(*pool)) return;
    }
  }

  // Call while handling the failure of the next piece. Rethrows it if no other source is left.
  void fail_over(const Error& error, bool is_bad_replica) {
    FileSources& file = files[pieces.front().file_index];
    // It need not be the first source, because a later read may have changed their order.
    const std::string address = reads.front().read ? reads.front().read->get_address() : kParityAddress;
    const auto source = std::ranges::find(file.sources, address, &Source::address);
    failed_addresses.insert(address);
    // The later reads hold the buffers, and may be waiting for the same source.
    reads.clear();
    if (is_bad_replica && address != kParityAddress) bad_replica_addresses.insert(address);
    if (++failure_count > file.sources.size() || file.sources.size() == 1) {
      if (bad_replica_addresses.size() < 2 || pieces.front().size == element_size) throw;
      return split_next_piece();
    }
    spdlog::warn("replica_failover file_id={} error={}", format_id(file.info.file_id), quote_log_value(error.what()));
    std::rotate(source, source + 1, file.sources.end());
  }

  // Replicas whose bad blocks differ complete each other.
  void split_next_piece() {
    StoredExtent& piece = pieces.front();
    const StoredExtent first_half{piece.file_index, piece.offset, round_down(piece.size / 2, element_size)};
    piece.offset += first_half.size;
    piece.size -= first_half.size;
    pieces.push_front(first_half);
    reset_failures();
  }

  void reset_failures() {
    failure_count = 0;
    bad_replica_addresses.clear();
  }

  StorageContext context;
  std::shared_ptr<ParitySources> parity;
  std::set<std::string> failed_addresses;
  std::vector<FileSources> files;
  std::size_t element_size = 1;
  std::size_t max_piece_size = 0;
  // Those that have not been returned yet.
  std::deque<StoredExtent> pieces;
  std::shared_ptr<BufferPool> pool;

  // Failed attempts at the next piece. The limit is one more than the number of sources, because the first attempt
  // may have failed long ago, on a source that has recovered.
  std::size_t failure_count = 0;
  // The sources of those attempts that have answered, but could not read their replica.
  std::set<std::string> bad_replica_addresses;
  // Of the first pieces.
  std::deque<PendingPiece> reads;
};

ExtentReader::ExtentReader(const StorageContext& context, const PartitionReader::Options& options,
                           const pb::DataFile& file, StoredRange range, const WorkerAddresses& addresses,
                           const std::stop_token& stop)
    : ExtentReader(context, options, make_single_file_partition(file), plan_file_read(file, options.record_size, range),
                   addresses, stop) {}

ExtentReader::ExtentReader(const StorageContext& context, const PartitionReader::Options& options,
                           const pb::Partition& partition, const Plan& plan, const WorkerAddresses& addresses,
                           const std::stop_token& stop)
    : state_(std::make_unique<State>()) {
  state_->context = context;
  state_->parity = options.parity;
  for (const pb::DataFile& file : partition.files()) state_->add_file(file, options, addresses);
  const bool is_degraded = std::ranges::any_of(state_->files, [](const State::FileSources& file) {
    return file.protected_file != nullptr && file.sources.size() == 1;
  });
  const std::size_t max_piece_size =
      std::min(options.memory_bytes / (is_degraded ? kRebuildBufferCount : kTargetBufferCount),
               options.parity ? kMaxRebuildSize : kMaxTransferSize);
  state_->element_size = plan.element_size;
  state_->max_piece_size = choose_aligned_record_count(plan.element_size, max_piece_size) * plan.element_size;
  state_->add_pieces(plan.extents);
  if (state_->pieces.empty()) return;

  // Later pieces must fit the same buffers.
  const std::size_t piece_size =
      std::max(std::ranges::max(state_->pieces, {}, &StoredExtent::size).size,
               std::min({plan.further_bytes, state_->max_piece_size,
                         options.parity ? options.parity->get_index().get_unit_size() : UINT64_MAX}));
  const std::size_t piece_count = state_->pieces.size() + divide_rounding_up(plan.further_bytes, piece_size);
  const std::size_t buffer_size = options.parity ? get_rebuild_capacity(piece_size) : get_read_capacity(piece_size);
  const std::size_t useful_count = piece_count * (options.parity ? kMaxColumnCount : 1);
  const std::size_t buffer_count = std::clamp<std::size_t>(
      std::min(options.memory_bytes / buffer_size, useful_count), options.parity ? kMinRebuildBufferCount : 2,
      partition.stripe_file_indexes().empty() ? kMaxBufferCount : kMaxStripedBufferCount);
  state_->pool = std::make_shared<BufferPool>(context.arena, buffer_size, buffer_count, stop);
  state_->read_ahead();
}

ExtentReader::~ExtentReader() = default;

void ExtentReader::add_extents(std::span<const StoredExtent> extents) {
  state_->add_pieces(extents);
  state_->read_ahead();
}

Buffer ExtentReader::read_next(const std::stop_token& stop) {
  State& state = *state_;
  while (!state.pieces.empty()) {
    if (state.reads.empty()) state.start_next_read(state.pool->acquire(stop));
    state.read_ahead();
    try {
      State::PendingPiece& pending = state.reads.front();
      Buffer buffer = pending.read ? pending.read->wait(stop) : pending.rebuild->advance(*state.pool, stop);
      if (!buffer) continue;
      state.reads.pop_front();
      state.pieces.pop_front();
      state.reset_failures();
      return buffer;
    } catch (const BadReplicaError& error) {
      state.fail_over(error, /*is_bad_replica=*/true);
    } catch (const RemoteReplicaError& error) {
      state.fail_over(error, /*is_bad_replica=*/true);
    } catch (const UnavailableError& error) {
      state.fail_over(error, /*is_bad_replica=*/false);
    }
  }
  return {};
}

}  // namespace pipesort::storage
