#include "storage/peer_service.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <map>

#include "record/input_validation.h"
#include "record/sort_key.h"
#include "storage/files/block_checksums.h"
#include "storage/files/buffers.h"
#include "storage/peer_protocol.h"
#include "storage/read_permissions.h"
#include "storage/reader_cache.h"
#include "storage/replica_signature.h"
#include "storage/replica_writer.h"
#include "storage/slow_disk_gate.h"
#include "storage/transfer_memory.h"
#include "storage/work_class_message.h"
#include "util/concurrency/mutex.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

using Call = std::shared_ptr<net::RpcCall>;

// Each unfinished file holds one descriptor.
constexpr std::size_t kMaxUnfinishedFileCount = 4096;
constexpr std::chrono::hours kIdleWriteTimeout{6};
// Cached checksums are on the heap, in the part of the memory limit that the arena leaves free.
constexpr std::size_t kArenaBytesPerCachedByte = 128;
constexpr std::size_t kThreadCountPerDisk = 2;

std::size_t get_buffer_size(const pb::ReadFileRequest& request) { return get_read_capacity(request.size()); }

// Returns `call` if it is that of an upload or a download, and otherwise null.
Call select_client_call(const Call& call, const pb::WorkClass& work_class) {
  return work_class.job_key() == 0 ? call : nullptr;
}

}  // namespace

// The handle_ methods run on the event loop thread. System calls and checksums run on the threads of the disk
// concerned.
class PeerService::Handlers : public std::enable_shared_from_this<Handlers> {
 public:
  Handlers(FileStore& store, const std::shared_ptr<MemoryArena>& arena)
      : store_(store),
        readers_(store, arena->get_capacity() / kArenaBytesPerCachedByte),
        memory_(std::make_shared<TransferMemory>(arena)) {
    const std::size_t disk_count = store.get_disks().get_disk_count();
    const std::size_t root_count = store.get_import_calls().get_roots().size();
    const std::size_t source_count = disk_count + root_count;
    while (lookup_memories_.size() < source_count) {
      lookup_memories_.push_back(std::make_shared<TransferMemory>(arena, kLookupReserveBytes, source_count));
    }
    // A disk or root that hangs keeps the memory of its running reads until io_timeout.
    const std::size_t max_source_bytes = memory_->get_max_borrowed_bytes() / 2;
    for (std::size_t index = 0; index < disk_count; ++index) {
      disk_threads_.emplace_back(kThreadCountPerDisk);
      std::deque<SlowDiskGate>& gates = read_gates_.emplace_back();
      // The files of a root may be spread over the queues of all disks.
      while (gates.size() < root_count) gates.emplace_back(store.get_disks(), index, max_source_bytes / disk_count);
      gates.emplace_back(store.get_disks(), index, max_source_bytes);
    }
  }

  // The caller's requests are overdue. A paused peer may be holding the reserve while the arena has space again.
  void handle_probe(const Call& call) {
    const auto serve_requests = [this](const std::shared_ptr<TransferMemory>& memory) {
      memory->fail_silent_clients();
      memory->serve_requests();
      if (memory->has_waiting_request()) has_memory_shortage_ = true;
    };
    serve_requests(memory_);
    std::ranges::for_each(lookup_memories_, serve_requests);
    call->reply(pb::EmptyReply());
  }

  void set_active_leases(const pb::ActiveLeases& leases) { read_permissions_.set_active_leases(leases); }

  void handle_leader_message() { read_permissions_.handle_leader_message(); }

  bool take_memory_shortage() { return has_memory_shortage_.exchange(false); }

  void handle_write(const Call& call) {
    const auto request = net::parse_message<pb::WriteFileRequest>(call->get_body());
    const std::size_t size = call->get_payload_size();
    if (size == 0 || size % kIoAlignment != 0 || request.offset() % kIoAlignment != 0) {
      throw InvalidInputError("offset={} and size={} must be multiples of {}", request.offset(), size, kIoAlignment);
    }
    io::Disk& disk = store_.get_disks().get_disk(request.write().disk_index());
    auto write = [call, &disk, writer = find_or_create_writer(call->get_client(), request.write()),
                  offset = request.write().part_offset() + request.offset()](const std::shared_ptr<Buffer>& bytes) {
      writer->write(offset, bytes, [call, &disk](const std::exception_ptr& error) {
        if (error) return call->fail(error);
        pb::WriteFileReply reply;
        reply.set_bytes_per_second(disk.get_bytes_per_second());
        reply.set_backlog_seconds(static_cast<double>(disk.get_queued_bytes()) / reply.bytes_per_second());
        call->reply(reply);
      });
    };
    const auto on_buffer = [self = shared_from_this(), call, request, write](Buffer buffer) {
      call->receive_payload(std::move(buffer), [self, call, request, write](Buffer payload) {
        self->post(
            request.write().disk_index(), call,
            [write, bytes = std::make_shared<Buffer>(std::move(payload))](const std::stop_token&) { write(bytes); });
      });
    };
    memory_->request(size, on_buffer, select_client_call(call, request.write().work_class()));
  }

  void handle_finish(const Call& call) {
    const auto request = net::parse_message<pb::FinishFileRequest>(call->get_body());
    // The checksums of a file of 256 GiB.
    constexpr std::size_t kMaxPayloadSize = 65 * kMiB;
    if (call->get_payload_size() > kMaxPayloadSize) {
      throw InvalidInputError("checksum file size={} exceeds the limit of {}", call->get_payload_size(),
                              kMaxPayloadSize);
    }
    // The caller has lost the first reply.
    if (is_committed(request.write().write_id())) return call->reply(pb::EmptyReply());
    const std::shared_ptr<ReplicaWriter> writer = find_or_create_writer(call->get_client(), request.write());
    call->receive_payload(
        allocate_heap_buffer(call->get_payload_size()),
        [self = shared_from_this(), call, writer, finished = request.write()](Buffer checksums) {
          if (finished.has_part_offset()) checksums = self->add_part(finished, checksums.get_bytes());
          if (!checksums) return call->reply(pb::EmptyReply());
          self->remove_writes([&](const pb::ReplicaWrite& write) { return write.write_id() == finished.write_id(); });
          writer->finish(std::make_shared<Buffer>(std::move(checksums)),
                         [self, call, write_id = finished.write_id()](const std::exception_ptr& error) {
                           if (!error) self->record_commit(write_id);
                           error ? call->fail(error) : call->reply(pb::EmptyReply());
                         });
        });
  }

  void handle_abort(const Call& call) {
    const auto request = net::parse_message<pb::AbortFileRequest>(call->get_body());
    check_write_owner(call->get_client(), request.write_id());
    abort_writes([&](const pb::ReplicaWrite& write) { return write.write_id() == request.write_id(); });
    call->reply(pb::EmptyReply());
  }

  void handle_read(const Call& call) {
    auto request = net::parse_message<pb::ReadFileRequest>(call->get_body());
    record::validate_record_size(request.record_size());
    if (request.size() > kMaxTransferSize) {
      throw InvalidInputError("size={} exceeds the limit of {} bytes", request.size(), kMaxTransferSize);
    }
    if (request.file_size() > std::uint64_t{std::numeric_limits<std::int64_t>::max()}) {
      throw InvalidInputError("file_size={} exceeds the largest file size", request.file_size());
    }
    read_permissions_.admit_read(call->get_client(), request);
    // Validates the index.
    store_.get_directory(request.replica().disk_index());
    if (!call->get_client().is_administrator()) {
      request.clear_work_class();
      request.clear_is_urgent();
    }
    if (request.work_class().job_key() == 0 && request.size() <= kMaxLookupSize) {
      request.mutable_work_class()->set_kind(pb::WorkClass::lookup);
      return request_read_buffer(call, request, /*gate=*/nullptr);
    }
    SlowDiskGate& gate = read_gates_[request.replica().disk_index()][find_root_index(request)];
    gate.submit_read(get_buffer_size(request),
                     std::bind_front(&Handlers::request_read_buffer, shared_from_this(), call, request, &gate));
  }

  std::set<std::uint64_t> list_unfinished_dataset_ids() {
    const MutexLock lock(mutex_);
    std::set<std::uint64_t> dataset_ids;
    for (const auto& entry : unfinished_files_) dataset_ids.insert(entry.second.write.dataset_id());
    return dataset_ids;
  }

  void abort_writes(const std::function<bool(const pb::ReplicaWrite&)>& predicate) {
    for (const auto& writer : remove_writes(predicate)) writer->cancel();
  }

  void shut_down() {
    for (std::deque<SlowDiskGate>& gates : read_gates_) std::ranges::for_each(gates, &SlowDiskGate::clear);
    for (const auto& memory : lookup_memories_) memory->clear();
    memory_->clear();
    for (ThreadPool& threads : disk_threads_) threads.shut_down();
    abort_writes([](const pb::ReplicaWrite&) { return true; });
  }

 private:
  struct UnfinishedFile {
    pb::ReplicaWrite write;
    std::shared_ptr<ReplicaWriter> writer;
    Clock::time_point last_request_time;
    std::string client_name;
    // The finished parts by offset, if several workers write the file.
    std::map<std::uint64_t, pb::ChecksumFile> parts = {};
  };

  // Runs `function` on a thread of the disk. An exception fails the call, as does the lack of a thread: the callbacks
  // of TransferMemory, SlowDiskGate and the disks must not throw.
  void post(std::uint32_t disk_index, const Call& call, ThreadPool::Function function) {
    try {
      disk_threads_[disk_index].post([call, function = std::move(function)](const std::stop_token& stop) {
        try {
          function(stop);
        } catch (const std::exception&) {
          call->fail(std::current_exception());
        }
      });
    } catch (const std::exception&) {
      call->fail(std::current_exception());
    }
  }

  // Returns the number of import roots for a managed file.
  std::size_t find_root_index(const pb::ReadFileRequest& request) const {
    return store_.get_import_calls().find_root_index(request.replica().imported().path());
  }

  const std::shared_ptr<TransferMemory>& get_lookup_memory(const pb::ReadFileRequest& request) const {
    const std::size_t root_index = find_root_index(request);
    const bool is_in_root = root_index < store_.get_import_calls().get_roots().size();
    return lookup_memories_[root_index + (is_in_root ? 0 : request.replica().disk_index())];
  }

  // `gate` has started the read, or is null for a lookup.
  void request_read_buffer(const Call& call, const pb::ReadFileRequest& request, SlowDiskGate* gate) {
    const std::size_t size = get_buffer_size(request);
    // Its last copy is destroyed when the read has ended in any way.
    const std::shared_ptr<SlowDiskGate> admission(gate, [self = shared_from_this(), size](SlowDiskGate* used_gate) {
      if (used_gate != nullptr) used_gate->finish_read(size);
    });
    const auto on_buffer = [self = shared_from_this(), call, request, admission](Buffer buffer) {
      self->post(request.replica().disk_index(), call,
                 [=, shared_buffer = std::make_shared<Buffer>(std::move(buffer))](const std::stop_token&) {
                   self->start_read(call, request, std::move(*shared_buffer), admission);
                 });
    };
    try {
      (gate != nullptr ? memory_ : get_lookup_memory(request))
          ->request(size, on_buffer, select_client_call(call, request.work_class()));
    } catch (const Error&) {
      call->fail(std::current_exception());
    }
  }

  void start_read(const Call& call, const pb::ReadFileRequest& request, Buffer buffer,
                  const std::shared_ptr<SlowDiskGate>& admission) {
    const ScopedWorkClass scope(convert_work_class(request.work_class()));
    const auto on_complete = [self = shared_from_this(), call, request, admission](const PendingRead& read) {
      self->post(request.replica().disk_index(), call, [self, call, request, read](const std::stop_token& stop) {
        self->finish_read(call, request, read, stop);
      });
    };
    readers_.get_reader(request).read_bytes({request.offset(), request.size()}, std::move(buffer),
                                            request.is_urgent() ? ReadMode::kSubstitute : ReadMode::kVerified,
                                            on_complete);
  }

  void finish_read(const Call& call, const pb::ReadFileRequest& request, PendingRead read,
                   const std::stop_token& stop) {
    pb::ReadFileReply reply;
    try {
      RecordBlock block = read.wait(stop);
      read_permissions_.recheck_read(call->get_client(), request);
      const auto buffer = std::make_shared<const Buffer>(std::move(block.buffer));
      call->reply(reply, slice_buffer(buffer, block.records));
      if (request.replica().has_imported()) return;
      store_.get_read_observers().notify_observers(
          {request.dataset_id(), request.file_id(), request.offset(), block.records, buffer});
    } catch (const record::InvalidRecordError& error) {
      reply.set_invalid_record(error.what());
      call->reply(reply);
    } catch (const BadReplicaError&) {
      // A reader remembers a bad checksum file, which a repair may replace.
      readers_.clear();
      throw;
    } catch (const std::system_error&) {
      // It also remembers that the read of its checksum file got no thread.
      readers_.clear();
      throw;
    }
  }

  // Returns the checksums of the whole file if this was its last part, and otherwise an empty buffer.
  Buffer add_part(const pb::ReplicaWrite& write, Bytes part_checksums) {
    const MutexLock lock(mutex_);
    const auto file = unfinished_files_.find(write.write_id());
    if (file == unfinished_files_.end()) throw IoError("write_id={} has been aborted", format_id(write.write_id()));
    file->second.parts[write.part_offset()] = parse_checksums(part_checksums, write.file_id());
    pb::ChecksumFile checksums = create_checksums(write.file_id());
    for (const auto& [offset, part] : file->second.parts) {
      if (offset != checksums.size()) return {};
      checksums.mutable_block_crcs()->MergeFrom(part.block_crcs());
      checksums.set_size(offset + part.size());
    }
    return checksums.size() == write.expected_size() ? serialize_checksums(checksums) : Buffer();
  }

  void record_commit(std::uint64_t write_id) {
    const MutexLock lock(mutex_);
    committed_write_ids_.push_back(write_id);
    if (committed_write_ids_.size() > kMaxUnfinishedFileCount) committed_write_ids_.pop_front();
  }

  bool is_committed(std::uint64_t write_id) {
    const MutexLock lock(mutex_);
    return std::ranges::count(committed_write_ids_, write_id) > 0;
  }

  // Only the event loop adds files, so the result holds until the calling handler returns.
  void check_write_owner(const net::ClientIdentity& client, std::uint64_t write_id) {
    const MutexLock lock(mutex_);
    if (!unfinished_files_.contains(write_id) || unfinished_files_.at(write_id).client_name == client.name) return;
    throw net::PermissionError("client {} has not begun write_id={}", client.name, format_id(write_id));
  }

  std::shared_ptr<ReplicaWriter> find_or_create_writer(const net::ClientIdentity& client, pb::ReplicaWrite write) {
    check_write_signature(client, write);
    check_write_owner(client, write.write_id());
    if (!client.is_administrator()) write.clear_work_class();
    if (!client.is_administrator() && write.has_part_offset()) {
      throw net::PermissionError("client {} cannot write a file in parts", client.name);
    }
    if (!client.is_administrator() && store_.is_published(write.dataset_id())) {
      throw net::PermissionError("client {} cannot write to dataset_id={}, which is published", client.name,
                                 format_id(write.dataset_id()));
    }
    const Clock::time_point now = Clock::now();
    const MutexLock lock(mutex_);
    if (!unfinished_files_.contains(write.write_id())) {
      std::erase_if(unfinished_files_,
                    [&](const auto& entry) { return now - entry.second.last_request_time > kIdleWriteTimeout; });
      if (unfinished_files_.size() >= kMaxUnfinishedFileCount) {
        throw UnavailableError("the worker has reached its limit of {} unfinished files", kMaxUnfinishedFileCount);
      }
      unfinished_files_.emplace(write.write_id(),
                                UnfinishedFile{write, create_local_writer(store_, write), now, client.name});
    }
    UnfinishedFile& file = unfinished_files_.at(write.write_id());
    file.last_request_time = now;
    return file.writer;
  }

  std::vector<std::shared_ptr<ReplicaWriter>> remove_writes(
      const std::function<bool(const pb::ReplicaWrite&)>& predicate) {
    std::vector<std::shared_ptr<ReplicaWriter>> writers;
    const MutexLock lock(mutex_);
    std::erase_if(unfinished_files_, [&](const auto& entry) {
      if (!predicate(entry.second.write)) return false;
      writers.push_back(entry.second.writer);
      return true;
    });
    return writers;
  }

  FileStore& store_;
  ReadPermissions read_permissions_;
  ReaderCache readers_;
  const std::shared_ptr<TransferMemory> memory_;
  // One for each import root, and then one for each disk.
  std::vector<std::shared_ptr<TransferMemory>> lookup_memories_;
  std::atomic<bool> has_memory_shortage_ = false;
  // By disk index and find_root_index().
  std::deque<std::deque<SlowDiskGate>> read_gates_;
  std::deque<ThreadPool> disk_threads_;
  Mutex mutex_;
  // By write ID.
  std::map<std::uint64_t, UnfinishedFile> unfinished_files_ GUARDED_BY(mutex_);
  // The latest ones.
  std::deque<std::uint64_t> committed_write_ids_ GUARDED_BY(mutex_);
};

PeerService::PeerService(net::Transport& transport, FileStore& store, const std::shared_ptr<MemoryArena>& arena)
    : handlers_(std::make_shared<Handlers>(store, arena)) {
  using enum net::ClientRole;
  methods_.emplace_back(transport, kProbeMethodId, std::bind_front(&Handlers::handle_probe, handlers_), kReader);
  methods_.emplace_back(transport, kWriteFileMethodId, std::bind_front(&Handlers::handle_write, handlers_), kWriter);
  methods_.emplace_back(transport, kFinishFileMethodId, std::bind_front(&Handlers::handle_finish, handlers_), kWriter);
  methods_.emplace_back(transport, kAbortFileMethodId, std::bind_front(&Handlers::handle_abort, handlers_), kWriter);
  methods_.emplace_back(transport, kReadFileMethodId, std::bind_front(&Handlers::handle_read, handlers_), kReader);
}

PeerService::~PeerService() {
  methods_.clear();
  handlers_->shut_down();
}

void PeerService::set_active_leases(const pb::ActiveLeases& leases) { handlers_->set_active_leases(leases); }

void PeerService::handle_leader_message() { handlers_->handle_leader_message(); }

bool PeerService::take_memory_shortage() { return handlers_->take_memory_shortage(); }

std::set<std::uint64_t> PeerService::list_unfinished_dataset_ids() const {
  return handlers_->list_unfinished_dataset_ids();
}

void PeerService::abort_writes(std::uint64_t dataset_id) {
  handlers_->abort_writes([&](const pb::ReplicaWrite& write) { return write.dataset_id() == dataset_id; });
}

}  // namespace pipesort::storage
