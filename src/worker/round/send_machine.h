#pragma once

#include <set>

#include "exchange/marker.h"
#include "record/tally.h"
#include "sort/partition/reread_schedule.h"
#include "worker/round/chunk_queue.h"

namespace pipesort::worker {

// What the partitioning of one read has found.
struct ChunkOutcome {
  // Of a first read: the tally of all its records, and their CRC-32 if it has a cut and no block checksums.
  record::Tally tally;
  std::optional<std::uint32_t> crc;
  std::uint64_t sent_record_count = 0;
};

struct OwnerRequest {
  std::uint32_t owner_index = 0;
  // Complete but for the disk's rate.
  pb::StealRequest request;
};

// The sending half of a member's round: which chunk to read, steal or partition next, and which marker to send. It does
// no I/O. Not thread-safe.
//
// Each disk works through the steps in order. In each it takes its own reads, and then steals until all owners refuse.
// Then it may take reads of the lead steps.
// A marker covers a step once every disk is past it and its reads are finished. A stolen chunk is covered by its
// thief's marker, which is not sent yet.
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

  // Returns whether take_read() or take_steal_requests() has something for the disk.
  bool has_disk_work(std::size_t disk_index) const;
  std::optional<ChunkRead> take_read(std::size_t disk_index);
  // The records of `chunk` are in memory, because they were read for a rebuild. Takes the first reads that they cover.
  std::vector<ChunkRead> take_served_reads(const Chunk& chunk);
  // Returns whether the records of a read that was taken may be sent now.
  bool may_send(const ChunkRead& read) const { return has_ranges_ && read.step <= open_step_ + lead_step_count_; }
  // The read's records are in pages. Call it before the read's buffer is used again.
  void finish_read(const ChunkRead& read, const ChunkOutcome& outcome);

  // Each request must be answered by finish_steal(). An empty response stands for an owner that has left the round.
  std::vector<OwnerRequest> take_steal_requests(std::size_t disk_index);
  void finish_steal(std::size_t disk_index, const OwnerRequest& request, const pb::StealResponse& response);
  pb::StealResponse serve_steal(const pb::StealRequest& request, std::span<const double> disk_rates);

  // The caller sends the partly filled pages, and then the marker.
  bool has_marker() const { return find_marker() > marker_; }
  exchange::Marker take_marker();
  // The last marker has been taken.
  bool is_finished() const { return marker_ == exchange::kAllSteps; }

  const ChunkQueue& get_queue() const { return queue_; }
  // Returns the bytes that writes should be placed around. With lead steps that is only the reads in those, because the
  // disks with the most to read change every few steps.
  std::uint64_t get_upcoming_read_bytes(std::size_t disk_index) const;
  void fill_progress(pb::RoundProgress& progress) const;
  void fill_result(pb::RoundResult& result) const;

 private:
  struct DiskState {
    // The disk steals for no earlier step. It takes its own reads up to this one.
    std::uint32_t step = 0;
    // The IDs of the other members' files of which a replica lies on the disk, by owner.
    std::map<std::uint32_t, std::vector<std::uint64_t>> file_ids_by_owner;
    // Owners that may have a chunk for `step`, and are not being asked.
    std::set<std::uint32_t> candidate_indexes;
    std::size_t request_count = 0;
    // Steps of the reads that are taken and not finished.
    std::multiset<std::uint32_t> running_steps;
  };

  static void enter_step(DiskState& disk, std::uint32_t step);
  bool has_read(std::size_t disk_index) const;
  void start_read(ChunkRead& read, bool may_withhold);
  bool has_read_up_to(std::size_t disk_index, std::uint32_t step) const;
  bool has_steal_candidates(std::size_t disk_index) const;
  void advance_steps();
  exchange::Marker find_marker() const;

  const InputLayout& input_;
  ChunkQueue queue_;
  // Until the ranges arrive.
  std::optional<PresortedIndex> presorted_index_;
  std::vector<DiskState> disks_;
  sort::RereadSchedule schedule_;
  bool has_ranges_ = false;
  std::uint32_t last_step_ = 0;
  std::uint32_t lead_step_count_ = 0;
  std::uint32_t completed_step_count_ = 0;
  // The latest step whose records may be sent. It never decreases.
  std::uint32_t open_step_ = 0;
  exchange::Marker marker_ = 0;

  record::Tally tally_;
  std::map<std::uint32_t, record::Tally> tallies_by_input_;
  std::uint64_t coverage_ = 0;
  std::uint64_t shared_read_bytes_ = 0;
  std::uint64_t stolen_chunk_count_ = 0;
  std::uint64_t reread_record_count_ = 0;
  // Of the reads after step 0, presorted ones included.
  std::uint64_t late_record_count_ = 0;
};

}  // namespace pipesort::worker
