#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/groups/piece_table.h"
#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_admission.h"
#include "coordinator/sort/sort_reservation.h"

namespace pipesort::coordinator {

// Keeps a task running for each holder in progress.buckets(), and learns its pieces from that task. A holder whose task
// ends is removed, and never counts again, so a group has no piece twice. Changes take effect with the next commit of
// `progress`, which precedes the next exchange.
class BucketHolders {
 public:
  // The arguments must outlive the object.
  BucketHolders(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress)
      : context_(context), parameters_(parameters), progress_(progress) {}

  // Takes over the tasks that an earlier leader has started.
  void resume();
  // Returns whether the sort has buckets whose bounds are chosen.
  bool has_buckets() const { return !progress_.buckets().ranges().empty(); }
  // Returns whether some holder has yet to report pieces that count.
  bool is_awaiting_reports() const;
  // Returns the part of the input that the next round has to scan. No report may be awaited.
  double get_unscanned_fraction() const { return has_buckets() ? list_pieces().get_scanned_fraction() : 1; }

  // Returns plan::estimate_split_read_fraction() for the latest store that this leader has started, or a typical value.
  double get_split_read_fraction() const { return split_read_fraction_; }

  // Makes the receivers of `plan` scan-only that would become holders, but have too little memory for the steps of the
  // buckets. Discards the buckets instead if that holds for all.
  void exclude_small_receivers(pb::RoundPlan& plan);
  // Makes exactly `receivers` the holders, with new buckets if the present ones cannot finish the sort. Returns their
  // pieces. No report may be awaited. Throws RefusedError if a new holder has too little memory.
  PieceTable prepare_round(WorkerList receivers);
  // Counts the pieces of the distribution round in progress.round(), for the members that have a result.
  void add_round_pieces(const RoundMembers& members);
  // Returns whether an active member of progress.round() has lost its buckets.
  bool has_lost_holder(const RoundMembers& members) const;
  // Deletes all buckets, and frees their memory.
  void discard();
  // For a complete output, which a further fault may damage. Does so unless each holder also has space for a whole
  // partition with its protection, which is the most that the steps before the commit write there.
  void discard_if_space_is_short();

 private:
  void add_task(const pb::Holder& holder, std::function<pb::TaskSpec&()> build_spec);
  PieceTable list_pieces() const;
  void start_new_holders(WorkerList receivers);
  void handle_report(const std::string& worker, const pb::TaskReport& report);
  void remove_holders(const std::function<bool(const pb::Holder&)>& is_removed);
  // Returns null unless the holder has reported the round.
  const pb::HeldPieces* find_pieces(const pb::Holder& holder, std::uint64_t round_id) const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  // By store ID.
  std::map<std::uint64_t, pb::HolderReport> reports_;
  pb::RoundUpdate empty_update_;
  double split_read_fraction_ = 0.015;
};

}  // namespace pipesort::coordinator
