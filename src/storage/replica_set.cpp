#include "storage/replica_set.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "storage/work_class_message.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::storage {

ReplicaSet::ReplicaSet(const StorageContext& context, const DataFileInfo& file,
                       const std::vector<ReplicaTarget>& targets, Redundancy redundancy, const pb::FilePart& part)
    : file_id_(file.file_id), redundancy_(redundancy) {
  if (targets.empty()) throw UnavailableError("file_id={} has no target on a live worker", format_id(file_id_));
  for (const ReplicaTarget& target : targets) {
    pb::ReplicaWrite write;
    write.set_write_id(part.size() > 0 ? part.write_id() : generate_random_id());
    if (part.size() > 0) write.set_part_offset(part.offset());
    write.set_dataset_id(file.dataset_id);
    write.set_file_id(file.file_id);
    write.set_disk_index(target.disk_index);
    write.set_signature(target.signature);
    write.set_expected_size(file.get_stored_size());
    write.set_is_redundant(redundancy != Redundancy::kNone);
    *write.mutable_work_class() = make_work_class_message();
    members_.push_back({.target = target,
                        .writer = context.is_local(target.worker)
                                      ? create_local_writer(*context.store, write)
                                      : create_remote_writer(context, target.address, write)});
  }
}

void ReplicaSet::write(std::uint64_t offset, const std::shared_ptr<const Buffer>& bytes) {
  for (Member& member : members_) {
    {
      const MutexLock lock(mutex_);
      if (redundancy_ != Redundancy::kParity) throw_if_all_failed();
      if (member.state != State::kWriting) continue;
      ++member.pending_write_count;
    }
    member.writer->write(offset, bytes, [self = shared_from_this(), &member](const std::exception_ptr& error) {
      if (error) return self->drop_replica(member, error);
      {
        const MutexLock lock(self->mutex_);
        --member.pending_write_count;
      }
      self->finish_if_ready(member);
    });
  }
}

void ReplicaSet::start_finish(std::shared_ptr<const Buffer> checksums) {
  {
    const MutexLock lock(mutex_);
    checksums_ = std::move(checksums);
  }
  for (Member& member : members_) finish_if_ready(member);
}

void ReplicaSet::finish_if_ready(Member& member) {
  std::shared_ptr<const Buffer> checksums;
  {
    const MutexLock lock(mutex_);
    if (!checksums_ || member.state != State::kWriting || member.pending_write_count > 0) return;
    member.state = State::kSyncing;
    checksums = checksums_;
  }
  member.writer->finish(std::move(checksums), [self = shared_from_this(), &member](const std::exception_ptr& error) {
    if (error) return self->drop_replica(member, error);
    const MutexLock lock(self->mutex_);
    if (member.state == State::kSyncing) member.state = State::kSynced;
    self->state_changed_.notify_all();
  });
}

std::vector<pb::Replica> ReplicaSet::wait_until_finished(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  const auto is_finished = [](const Member& member) { return member.state >= State::kSynced; };
  wait_until(state_changed_, lock, stop, [&]() REQUIRES(mutex_) { return std::ranges::all_of(members_, is_finished); });
  if (redundancy_ != Redundancy::kParity) throw_if_all_failed();
  std::vector<pb::Replica> replicas;
  for (const Member& member : members_) {
    if (member.state != State::kSynced) continue;
    pb::Replica& replica = replicas.emplace_back();
    replica.set_worker(member.target.worker);
    replica.set_disk_index(member.target.disk_index);
  }
  return replicas;
}

void ReplicaSet::drop_worker(const std::string& worker) {
  for (Member& member : members_) {
    if (member.target.worker == worker) mark_failed(member, "the worker was lost");
  }
}

void ReplicaSet::cancel() {
  for (Member& member : members_) mark_failed(member, "the write was cancelled");
}

bool ReplicaSet::has_failed_replica() const {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(members_, [](const Member& member) { return member.state == State::kFailed; });
}

void ReplicaSet::check_replicas() const {
  const MutexLock lock(mutex_);
  throw_if_all_failed();
}

double ReplicaSet::estimate_write_seconds(std::size_t size) const {
  const MutexLock lock(mutex_);
  std::optional<double> seconds;
  for (const Member& member : members_) {
    if (member.state == State::kFailed) continue;
    seconds = std::max(seconds.value_or(0), member.writer->estimate_write_seconds(size));
  }
  return seconds.value_or(std::numeric_limits<double>::infinity());
}

bool ReplicaSet::mark_failed(Member& member, const std::string& reason) {
  {
    const MutexLock lock(mutex_);
    if (member.state >= State::kSynced) return false;
    member.state = State::kFailed;
    member.failure = reason;
    state_changed_.notify_all();
  }
  member.writer->cancel();
  return true;
}

void ReplicaSet::drop_replica(Member& member, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    if (!mark_failed(member, exception.what())) return;
    spdlog::warn("replica_dropped file_id={} worker={} disk_index={} error={}", format_id(file_id_),
                 quote_log_value(member.target.worker), member.target.disk_index, quote_log_value(exception.what()));
  }
}

void ReplicaSet::throw_if_all_failed() const {
  std::vector<std::string> failures;
  for (const Member& member : members_) {
    if (member.state != State::kFailed) return;
    failures.push_back(
        fmt::format("worker={} disk_index={}: {}", member.target.worker, member.target.disk_index, member.failure));
  }
  throw IoError("cannot write any replica of file_id={}: {}", format_id(file_id_), fmt::join(failures, "; "));
}

}  // namespace pipesort::storage
