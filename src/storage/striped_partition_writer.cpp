#include "storage/striped_partition_writer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "storage/file_store.h"
#include "util/random_id.h"

namespace pipesort::storage {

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
  std::unique_ptr<FileWriter> writer;
  std::optional<std::size_t> local_disk_index;
  std::size_t stripe_count = 0;
  // Index in Partition.files, once it has a stripe.
  std::uint32_t file_index = 0;
};

StripedPartitionWriter::StripedPartitionWriter(const StorageContext& context, const Options& options,
                                               std::shared_ptr<BufferPool> pool,
                                               const std::vector<StripeCandidate>& candidates)
    : context_(context), options_(options), pool_(std::move(pool)) {
  partition_.set_stripe_record_count(options.stripe_record_count);
  add_candidates(candidates);
}

StripedPartitionWriter::~StripedPartitionWriter() = default;

Buffer StripedPartitionWriter::acquire(const std::stop_token& stop) {
  Buffer buffer = pool_->acquire(stop);
  buffer.resize(options_.stripe_record_count * options_.record_size);
  return buffer;
}

void StripedPartitionWriter::submit(Buffer stripe, KnownCrcs block_crcs) {
  Candidate& candidate = choose_candidate(stripe.size());
  if (candidate.stripe_count++ == 0) {
    candidate.file_index = files_.size();
    files_.push_back(candidate.writer.get());
  }
  partition_.add_stripe_file_indexes(candidate.file_index);
  candidate.writer->append(std::move(stripe), block_crcs);
}

// DiskSet picks the local disk, because it knows the reads that each still has to do. Among that disk's candidates and
// the purely remote ones, the shortest queue wins. A candidate that has lost a replica is the last resort, because its
// file has to be copied again before the commit.
StripedPartitionWriter::Candidate& StripedPartitionWriter::choose_candidate(std::size_t stripe_size) {
  const std::size_t preferred_disk_index = context_.store->get_disks().choose_write_disk(stripe_size);
  const std::lock_guard lock(mutex_);
  if (candidates_.empty()) throw IoError("dataset_id={} has no output candidate", format_id(options_.dataset_id));
  std::vector<std::tuple<bool, bool, bool, double, std::size_t>> costs;
  for (const auto& candidate : candidates_) {
    const double seconds = candidate->writer->estimate_write_seconds(stripe_size);
    const bool is_on_other_disk = candidate->local_disk_index.value_or(preferred_disk_index) != preferred_disk_index;
    costs.emplace_back(std::isinf(seconds), candidate->writer->has_failed_replica(), is_on_other_disk, seconds,
                       candidate->stripe_count);
  }
  return *candidates_[std::ranges::min_element(costs) - costs.begin()];
}

void StripedPartitionWriter::add_candidates(const std::vector<StripeCandidate>& candidates) {
  const std::lock_guard lock(mutex_);
  for (const StripeCandidate& targets : candidates) {
    if (std::ranges::any_of(candidates_, [&](const auto& existing) { return existing->targets == targets; })) continue;
    const DataFileInfo file{
        .dataset_id = options_.dataset_id, .file_id = generate_random_id(), .record_size = options_.record_size};
    Candidate candidate{.targets = targets, .writer = std::make_unique<FileWriter>(context_, file, targets)};
    for (const ReplicaTarget& target : targets) {
      if (context_.is_local(target.worker)) candidate.local_disk_index = target.disk_index;
      if (dropped_workers_.contains(target.worker)) candidate.writer->drop_worker(target.worker);
    }
    candidates_.push_back(std::make_unique<Candidate>(std::move(candidate)));
  }
}

void StripedPartitionWriter::drop_worker(const std::string& worker) {
  const std::lock_guard lock(mutex_);
  if (!dropped_workers_.insert(worker).second) return;
  for (const auto& candidate : candidates_) candidate->writer->drop_worker(worker);
}

pb::Partition StripedPartitionWriter::finish(const std::stop_token& stop) {
  for (FileWriter* file : files_) file->start_finish();
  for (FileWriter* file : files_) *partition_.add_files() = file->finish(stop);
  return std::move(partition_);
}

}  // namespace pipesort::storage
