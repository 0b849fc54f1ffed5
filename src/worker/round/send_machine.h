#pragma once

#include <set>

#include "exchange/marker.h"
#include "record/query/kept_tally.h"
#include "sort/partition/reread_schedule.h"
#include "worker/round/presorted_ledger.h"
#include "worker/round/source_policy.h"

namespace pipesort::worker {

// What the partitioning of one read has found.
struct ChunkOutcome {
  // Of a first read: the tally of all its records, and their CRC-32 if it has a cut and no block checksums.
  record::Tally tally;
  std::optional<std::uint32_t> crc;
  record::KeptTally kept_tally;
  // Includes those that the filter has dropped.
  std::uint64_t sent_record_count = 0;
  // The records at the end of a local read that follow a corrupt block. The other fields do not cover them.
  std::uint64_t damaged_record_count = 0;
};

// The sending half of a member's round: which chunk to read, fetch or partition next, and which marker to send. It does
// no I/O. Not thread-safe.
//
// Each disk works through the steps in order, and may take reads of the lead steps. A read that would be late, is
// overdue or has failed is fetched from another source. Of a read and its fetch, only the first to end is used.
// A marker covers a step once every disk is past it and its reads are finished.
class SendMachine {
 public:
  // `input` must outlive the machine.
  SendMachine(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes);

  // Call it before the ranges arrive, if the member owns presorted files.
  void set_presorted_index(PresortedIndex index) { presorted_index_.emplace(std::move(index)); }
  // Call it once, with the first update that has the ranges.
  void set_ranges(const pb::RoundUpdate& update);
  // The steps that the member's own receiver has completed. They pace the second reads.
  void set_completed_step_count(std::uint32_t count);
  // Applies to the first reads that are taken from now on.
  void set_schedule(const sort::RereadSchedule& schedule) { schedule_ = schedule; }
  double get_withheld_fraction() const { return schedule_.get_withheld_fraction(); }

  SourcePolicy& get_policy() { return policy_; }
  const SourcePolicy& get_policy() const { return policy_; }
  // Like SourcePolicy::advance_time().
  void advance_time(double seconds, std::span<const double> disk_rates);

  // The coordinator sends the parity groups of the member's files only on request. Returns whether the file can be
  // fetched now, and otherwise makes that request.
  bool prepare_fetch(std::size_t file_index);
  bool needs_parity_groups() const { return needs_parity_groups_ && !has_parity_groups_; }
  void set_has_parity_groups() { has_parity_groups_ = true; }

  // take_read() requires has_read(), and take_fetch() requires has_fetch(). The end_ functions return whether the
  // records are to be sent; if not, the caller releases their buffer.
  bool has_read(std::size_t disk_index) const;
  ChunkRead take_read(std::size_t disk_index);
  // A read that has not succeeded is fetched, so its file needs another source.
  bool end_local_read(const ChunkRead& read, bool has_succeeded);
  bool has_fetch() const { return find_fetch(has_parity_groups_) != nullptr; }
  ChunkRead take_fetch();
  bool end_fetch(const ChunkRead& read);
  // The records of `chunk` are in memory, because they were read for a rebuild. Takes the first reads that they cover.
  std::vector<ChunkRead> take_served_reads(const Chunk& chunk);
  // Returns whether the records of a read that was taken may be sent now.
  bool may_send(const ChunkRead& read) const { return has_ranges_ && read.step <= open_step_ + lead_step_count_; }
  // The read's records are in pages, except the damaged ones, which are fetched. Call it before the read's buffer is
  // used again.
  void finish_read(ChunkRead read, const ChunkOutcome& outcome);

  // The caller sends the partly filled pages, and then the marker.
  bool has_marker() const { return find_marker() > marker_; }
  exchange::Marker take_marker();
  // The last marker has been taken.
  bool is_finished() const { return marker_ == exchange::kAllSteps; }

  // Returns the bytes that writes should be placed around. Before the merge those are only the first reads, which all
  // disks should finish together. With lead steps they are only the reads in those, because the disks with the most to
  // read change every few steps.
  std::uint64_t get_upcoming_read_bytes(std::size_t disk_index) const;
  // Returns the bytes of the reads that are due before the next marker, and have not started. Receivers serve the
  // senders with the most first, so a member that only scans in a distribution round returns the maximum.
  std::uint64_t get_remaining_bytes() const;
  // Returns, for each disk, the bytes of the first reads that it has not started.
  std::vector<double> list_first_read_bytes() const;
  void fill_progress(pb::RoundProgress& progress) const;
  void fill_result(pb::RoundResult& result) const;

 private:
  struct DiskState {
    // The disk takes reads up to this step.
    std::uint32_t step = 0;
    // Steps of the reads that are taken and not finished.
    std::multiset<std::uint32_t> running_steps;
  };

  // A read that is taken, and whose records are not in memory yet.
  struct OpenRead {
    ChunkRead read;
    bool has_failed = false;
    bool is_being_fetched = false;
  };

  void start_read(ChunkRead& read, bool may_withhold);
  // Returns the most urgent read to fetch: an open one, or the next of a disk.
  const ChunkRead* find_fetch(bool may_use_parity) const;
  std::size_t& get_free_buffer_count(const ChunkRead& read);
  bool has_read_up_to(std::size_t disk_index, std::uint32_t step) const;
  bool has_due_read(std::size_t disk_index) const;
  void advance_steps();
  exchange::Marker find_marker() const;

  const InputLayout& input_;
  ChunkQueue queue_;
  // Until the ranges arrive.
  std::optional<PresortedIndex> presorted_index_;
  std::vector<DiskState> disks_;
  SourcePolicy policy_;
  // By ID.
  std::map<std::uint64_t, OpenRead> open_reads_;
  std::uint64_t last_read_id_ = 0;
  std::size_t free_fetch_buffer_count_;
  // Shares have as many buffers of their own, from memory that is idle in step 0, so that neither kind delays the
  // other.
  std::size_t free_share_buffer_count_;
  bool needs_parity_groups_ = false;
  bool has_parity_groups_ = false;
  sort::RereadSchedule schedule_;
  bool has_ranges_ = false;
  std::uint32_t last_step_ = 0;
  std::uint32_t lead_step_count_ = 0;
  std::uint32_t completed_step_count_ = 0;
  // The latest step whose records may be sent. It never decreases.
  std::uint32_t open_step_ = 0;
  exchange::Marker marker_ = 0;

  record::Tally tally_;
  record::KeptTally kept_tally_;
  std::map<std::uint32_t, record::Tally> tallies_by_input_;
  std::uint64_t coverage_ = 0;
  PresortedLedger presorted_ledger_;
  // Of the finished reads that an earlier round has tallied.
  std::uint64_t pretallied_record_count_ = 0;
  std::uint64_t shared_read_bytes_ = 0;
  std::uint64_t fetched_bytes_ = 0;
  std::uint64_t reread_record_count_ = 0;
  // Of the reads after step 0, presorted ones included.
  std::uint64_t late_record_count_ = 0;
};

}  // namespace pipesort::worker
