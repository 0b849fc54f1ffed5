#include "storage/partition/striped_partition_writer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

std::uint64_t get_unit_bytes(const pb::ParityPlan& plan) { return plan.unit_record_count() * plan.record_size(); }

// Returns the same bytes in a heap buffer that is laid out like that of a stripe with unaligned units.
Buffer add_capacity_for_copy(const Buffer& bytes) {
  Buffer buffer = allocate_heap_buffer(2 * round_up(bytes.size(), kIoAlignment));
  buffer.resize(bytes.size());
  std::ranges::copy(bytes.get_bytes(), buffer.data());
  return buffer;
}

}  // namespace

std::vector<StripeCandidate> get_stripe_candidates(
    const google::protobuf::RepeatedPtrField<pb::OutputCandidate>& candidates,
    const google::protobuf::RepeatedPtrField<pb::RoundMember>& members) {
  std::vector<StripeCandidate> resolved_candidates;
  for (const pb::OutputCandidate& candidate : candidates) {
    StripeCandidate& targets = resolved_candidates.emplace_back();
    for (const pb::OutputTarget& target : candidate.targets()) {
      if (std::cmp_greater_equal(target.member_index(), members.size())) {
        throw InvalidInputError("member_index={} is not below member_count={}", target.member_index(), members.size());
      }
      const pb::RoundMember& member = members[static_cast<int>(target.member_index())];
      targets.push_back({member.worker(), member.address(), target.disk_index()});
    }
  }
  return resolved_candidates;
}

struct StripedPartitionWriter::Candidate {
  StripeCandidate targets;
  std::uint64_t file_id = 0;
  std::unique_ptr<FileWriter> writer;
  // Null for a plain file.
  std::unique_ptr<FileCompressor> compressor;
  // Of the parity of its stripes.
  std::uint32_t layout_index = 0;
  std::optional<std::size_t> local_disk_index;
  std::size_t stripe_count = 0;
  // Index in Partition.files, once it has a stripe.
  std::uint32_t file_index = 0;
};

StripedPartitionWriter::StripedPartitionWriter(const StorageContext& context, const Options& options,
                                               std::shared_ptr<BufferPool> pool,
                                               const std::vector<StripeCandidate>& candidates)
    : context_(context),
      options_(options),
      buffer_bytes_(get_stripe_buffer_bytes(options.record_size, options.stripe_record_count,
                                            options.parity ? options.parity->unit_record_count() : 0)),
      pool_(std::move(pool)) {
  partition_.set_stripe_record_count(options.stripe_record_count);
  if (options.parity) {
    parity_sender_.emplace(context, *options.parity);
    segments_.emplace(*options.parity, options.stripe_record_count);
  }
  add_candidates(candidates);
}

StripedPartitionWriter::~StripedPartitionWriter() = default;

Buffer StripedPartitionWriter::acquire(const std::stop_token& stop) {
  Buffer buffer = pool_->acquire(stop);
  buffer.resize(options_.stripe_record_count * options_.record_size);
  return buffer;
}

void StripedPartitionWriter::submit(Buffer stripe, KnownCrcs block_crcs) {
  if (stripe.capacity() < buffer_bytes_ || stripe.size() > options_.stripe_record_count * options_.record_size) {
    throw CorruptionError(
        "a buffer with size={} and capacity={} does not match stripe_record_count={} and buffer_bytes={}",
        stripe.size(), stripe.capacity(), options_.stripe_record_count, buffer_bytes_);
  }
  if (segments_ && segments_->add_stripe(parity_sender_->get_position_window())) start_new_files();
  Candidate& candidate = choose_candidate(stripe.size());
  candidate.writer->check_replicas();
  if (candidate.stripe_count++ == 0) {
    candidate.file_index = files_.size();
    candidate.layout_index = segments_ ? segments_->get_layout_index() : 0;
    files_.push_back(&candidate);
  }
  partition_.add_stripe_file_indexes(candidate.file_index);
  if (candidate.compressor) {
    stripe = candidate.compressor->compress(std::move(stripe), block_crcs);
    block_crcs = candidate.compressor->get_block_crcs();
  }
  if (stripe.size() > 0) write_stored_bytes(candidate, std::move(stripe), block_crcs);
}

void StripedPartitionWriter::write_stored_bytes(Candidate& candidate, Buffer bytes, KnownCrcs block_crcs) {
  // The buffer is released when both the file and the accumulators have the bytes, and not before this call ends.
  const auto owner = verifier_.add_stripe(std::move(bytes), block_crcs);
  if (parity_sender_) send_parity_units(candidate, owner, block_crcs);
  append_to_file(*candidate.writer, owner, block_crcs);
}

void StripedPartitionWriter::start_finishing_files() {
  while (finishing_count_ < files_.size()) {
    Candidate& candidate = *files_[finishing_count_++];
    if (candidate.compressor) {
      Buffer rest = candidate.compressor->finish();
      if (parity_sender_ && get_unit_bytes(*options_.parity) % kIoAlignment != 0) rest = add_capacity_for_copy(rest);
      write_stored_bytes(candidate, std::move(rest), candidate.compressor->get_block_crcs());
    }
    candidate.writer->start_finish();
  }
}

void StripedPartitionWriter::append_to_file(FileWriter& file, const std::shared_ptr<const Buffer>& stripe,
                                            KnownCrcs block_crcs) {
  StripeVerifier::StripeCopy queued{.prefix = file.get_unqueued_bytes()};
  Buffer file_bytes = slice_buffer(stripe, {stripe->data(), round_up(stripe->size(), kIoAlignment)});
  file_bytes.resize(stripe->size());
  file.append(std::move(file_bytes), block_crcs);
  queued.suffix = file.get_unqueued_bytes();
  queued.bytes = {stripe->data(), queued.prefix.size() + stripe->size() - queued.suffix.size()};
  verifier_.add_copy(std::move(queued));
}

void StripedPartitionWriter::start_new_files() {
  start_finishing_files();
  const MutexLock lock(mutex_);
  for (auto& candidate : std::exchange(candidates_, {})) {
    // The state of a peer's disk is not known here, and each further attempt would cost a stripe.
    if (candidate->local_disk_index || !candidate->writer->has_failed_replica()) {
      candidates_.push_back(create_candidate(candidate->targets));
    }
    retired_candidates_.push_back(std::move(candidate));
  }
}

void StripedPartitionWriter::send_parity_units(const Candidate& candidate, const std::shared_ptr<const Buffer>& stripe,
                                               KnownCrcs block_crcs) {
  const std::uint64_t unit_bytes = get_unit_bytes(*options_.parity);
  const std::uint64_t offset = candidate.writer->get_size();
  // The checksums in a parity file do not cover a unit's index, so no reader could detect a wrong one.
  if (offset % unit_bytes != 0) {
    throw CorruptionError("a stripe at offset={} does not start a parity unit of unit_bytes={}", offset, unit_bytes);
  }
  MutableBytes units = stripe->get_bytes();
  if (unit_bytes % kIoAlignment != 0) {
    units = {stripe->data() + round_up(stripe->size(), kIoAlignment), stripe->size()};
    std::ranges::copy(stripe->get_bytes(), units.begin());
    verifier_.add_copy({.bytes = units});
  }
  parity_sender_->send_units({candidate.file_id, candidate.targets.front().worker, candidate.layout_index,
                              candidate.compressor ? 0 : segments_->count_layout_units(), segments_->get_position()},
                             offset / unit_bytes, stripe, units, block_crcs);
}

// DiskSet picks the local disk, because it knows the reads that each still has to do. Among that disk's candidates and
// the purely remote ones, the shortest queue wins. A candidate that has lost a replica is the last resort, because its
// file has to be copied again before the commit.
StripedPartitionWriter::Candidate& StripedPartitionWriter::choose_candidate(std::size_t stripe_size) {
  const std::size_t preferred_disk_index = context_.store->get_disks().choose_write_disk(stripe_size);
  const MutexLock lock(mutex_);
  if (candidates_.empty()) throw IoError("dataset_id={} has no output candidate", format_id(options_.dataset_id));
  remote_credit_ = std::min(2.0, remote_credit_ + remote_fraction_);
  std::vector<std::tuple<bool, bool, bool, double, std::size_t>> costs;
  for (const auto& candidate : candidates_) {
    const double seconds = candidate->writer->estimate_write_seconds(stripe_size);
    const bool is_avoided =
        candidate->local_disk_index ? candidate->local_disk_index != preferred_disk_index : remote_credit_ < 1;
    costs.emplace_back(std::isinf(seconds), candidate->writer->has_failed_replica(), is_avoided, seconds,
                       candidate->stripe_count);
  }
  Candidate& candidate = *candidates_[std::ranges::min_element(costs) - costs.begin()];
  if (!candidate.local_disk_index) --remote_credit_;
  return candidate;
}

void StripedPartitionWriter::add_candidates(const std::vector<StripeCandidate>& candidates, double remote_fraction) {
  const MutexLock lock(mutex_);
  remote_fraction_ = remote_fraction;
  for (const StripeCandidate& targets : candidates) {
    const auto has_targets = [&](const auto& existing) { return existing->targets == targets; };
    if (std::ranges::any_of(candidates_, has_targets) || std::ranges::any_of(retired_candidates_, has_targets))
      continue;
    candidates_.push_back(create_candidate(targets));
  }
}

std::unique_ptr<StripedPartitionWriter::Candidate> StripedPartitionWriter::create_candidate(
    const StripeCandidate& targets) {
  const DataFileInfo file{
      .dataset_id = options_.dataset_id, .file_id = generate_random_id(), .record_size = options_.record_size};
  Redundancy redundancy = targets.size() > 1 ? Redundancy::kReplicas : Redundancy::kNone;
  if (options_.parity) redundancy = Redundancy::kParity;
  Candidate candidate{.targets = targets,
                      .file_id = file.file_id,
                      .writer = std::make_unique<FileWriter>(context_, file, targets, redundancy)};
  if (options_.compression_thread_count > 0) {
    candidate.compressor = std::make_unique<FileCompressor>(
        FileCompressor::Options{options_.record_size, options_.parity ? get_unit_bytes(*options_.parity) : kIoAlignment,
                                &compression_threads_});
  }
  for (const ReplicaTarget& target : targets) {
    if (context_.is_local(target.worker)) candidate.local_disk_index = target.disk_index;
    if (dropped_workers_.contains(target.worker)) candidate.writer->drop_worker(target.worker);
  }
  return std::make_unique<Candidate>(std::move(candidate));
}

void StripedPartitionWriter::drop_worker(const std::string& worker) {
  const MutexLock lock(mutex_);
  if (!dropped_workers_.insert(worker).second) return;
  for (const auto& candidate : candidates_) candidate->writer->drop_worker(worker);
  for (const auto& candidate : retired_candidates_) candidate->writer->drop_worker(worker);
  if (parity_sender_) parity_sender_->drop_worker(worker);
}

pb::Partition StripedPartitionWriter::finish(const std::stop_token& stop) {
  start_finishing_files();
  for (const Candidate* candidate : files_) {
    pb::DataFile& file = *partition_.add_files() = candidate->writer->finish(stop);
    if (candidate->compressor) candidate->compressor->describe_file(file);
  }
  if (parity_sender_) parity_sender_->wait_until_sent(stop);
  verifier_.verify_all_stripes();
  return std::move(partition_);
}

}  // namespace pipesort::storage
