#pragma once

#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <vector>

#include "proto/sort_round.pb.h"
#include "storage/file_writer.h"
#include "storage/parity/segment_schedule.h"
#include "storage/parity/sender.h"
#include "storage/partition/stripe_layout.h"
#include "storage/partition/stripe_verifier.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// The replicas of one file that a StripedPartitionWriter may create.
using StripeCandidate = std::vector<ReplicaTarget>;

// Resolves member indexes.
std::vector<StripeCandidate> get_stripe_candidates(
    const google::protobuf::RepeatedPtrField<pb::OutputCandidate>& candidates,
    const google::protobuf::RepeatedPtrField<pb::RoundMember>& members);

// Writes one partition as stripes, each to the candidate whose disks will finish their remaining work first.
// acquire(), add_candidates() and drop_worker() are thread-safe; submit() and finish() belong to one thread at a time.
class StripedPartitionWriter {
 public:
  struct Options {
    std::uint64_t dataset_id = 0;
    std::size_t record_size = 0;
    // Take it from choose_stripe_layout().
    std::uint64_t stripe_record_count = 0;
    // If set, each stripe is also sent to the parity accumulators of this plan, whose members need names and addresses.
    std::optional<pb::ParityPlan> parity;
    // Unless zero, the files are compressed, by this many threads. With parity, each open file then keeps up to a unit
    // on the heap.
    std::size_t compression_thread_count = 0;
  };

  // The buffers of `pool` need get_stripe_buffer_bytes(), whose error it throws. The caller may grow the pool at any
  // time.
  StripedPartitionWriter(const StorageContext& context, const Options& options, std::shared_ptr<BufferPool> pool,
                         const std::vector<StripeCandidate>& candidates);
  ~StripedPartitionWriter();

  // Waits for a buffer, whose size() is one stripe. Throws CancelledError.
  Buffer acquire(const std::stop_token& stop);

  // Queues the next stripe, without waiting. Only the last one may be shorter, and none may be empty. The buffer is
  // from acquire(). `block_crcs` is as in FileWriter::append(). Throws CorruptionError if an earlier stripe did not
  // match its `block_crcs` after its writes, and IoError once a file has lost all its replicas. With parity such a file
  // is an erasure instead, as long as another candidate is left.
  void submit(Buffer stripe, KnownCrcs block_crcs = {});

  // Starts to sync the files. Further stripes go to new ones, so the latest stripe may have been short.
  void start_new_files();

  // Adds the candidates that the writer has never had. Those without a local replica together get at most
  // `remote_fraction` of the further stripes.
  void add_candidates(const std::vector<StripeCandidate>& candidates, double remote_fraction = 1);

  // Fails the replicas on `worker` at once, instead of after the failure timeout.
  void drop_worker(const std::string& worker);

  // Syncs all files in parallel, and waits until the parity accumulators have all units. Returns the files, with their
  // synced replicas, and the stripe layout; the caller adds the tally and the keys. Throws like submit(), and
  // CancelledError.
  pb::Partition finish(const std::stop_token& stop);

 private:
  struct Candidate;

  std::unique_ptr<Candidate> create_candidate(const StripeCandidate& targets) REQUIRES(mutex_);
  Candidate& choose_candidate(std::size_t stripe_size);
  void write_stored_bytes(Candidate& candidate, Buffer bytes, KnownCrcs block_crcs);
  void start_finishing_files();
  void send_parity_units(const Candidate& candidate, const std::shared_ptr<const Buffer>& stripe, KnownCrcs block_crcs);
  void append_to_file(FileWriter& file, const std::shared_ptr<const Buffer>& stripe, KnownCrcs block_crcs);

  const StorageContext context_;
  const Options options_;
  const std::size_t buffer_bytes_;
  const std::shared_ptr<BufferPool> pool_;
  StripeVerifier verifier_;
  CompressionThreads compression_threads_{options_.compression_thread_count};
  Mutex mutex_;
  std::vector<std::unique_ptr<Candidate>> candidates_ GUARDED_BY(mutex_);
  // Those of earlier segments.
  std::vector<std::unique_ptr<Candidate>> retired_candidates_ GUARDED_BY(mutex_);
  std::set<std::string> dropped_workers_ GUARDED_BY(mutex_);
  double remote_fraction_ GUARDED_BY(mutex_) = 1;
  // The stripes that may go to candidates without a local replica now.
  double remote_credit_ GUARDED_BY(mutex_) = 0;
  std::optional<ParitySender> parity_sender_;
  std::optional<SegmentSchedule> segments_;
  // The candidates that have stripes, in the order of Partition.files.
  std::vector<Candidate*> files_;
  // The first of them, which get no further bytes.
  std::size_t finishing_count_ = 0;
  pb::Partition partition_;
};

}  // namespace pipesort::storage
