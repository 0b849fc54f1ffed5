#pragma once

#include <vector>

#include "record/tally.h"
#include "sort/merge/output_sink.h"
#include "sort/runs/merge_limit.h"
#include "sort/runs/record_sorter.h"

namespace pipesort::sort {

// Keeps the first or the last record of each key in a sequence of sorted slices. The sorter's encoding decides which
// keys are equal. The proof's comparator confirms that for each dropped record, and that the one that is kept comes
// first or last; otherwise the functions throw ProofError. See journal/unique-keys.md.
class UniqueFilter {
 public:
  // The records of one slice that remain.
  struct Selection {
    // A tagged record of an earlier slice, which precedes `records`. May be empty.
    std::vector<std::byte> carried_record;
    RecordPointers records;
    record::Tally dropped_tally;
    // As pb::DroppedRecords.content_tally.
    record::Tally content_tally;
    // With sums: those of the tagged `records` that stand for several partial totals.
    std::vector<std::byte> added_totals;
  };

  // `format` must outlive the filter. options.mode must not be keep_all.
  UniqueFilter(const record::SortKeyFormat& format, UniqueOptions options)
      : format_(format), options_(std::move(options)) {}

  // Keeps one of the tagged `sorted_records` for each key, and overwrites them with the result. Thread-safe.
  Selection select(std::span<const std::byte*> sorted_records) const;

  // Compares `selection` with those of the earlier slices, and holds its last record back for the later ones. Returns
  // the number of its records. Call it for one slice at a time, in their order.
  std::size_t join(Selection& selection);

  // Leaves the record that is held back to a later range: it is neither returned nor counted as dropped.
  void discard_held_record();

  // Returns the record that is held back, unless it is dropped. A finite `limit` replaces the upper bound of the
  // range. Call it once, after all slices.
  Selection finish(const MergeLimit& limit);

  pb::UniqueMode get_mode() const { return options_.mode; }
  bool has_sums() const { return options_.aggregation != nullptr; }
  const pb::DroppedRecords& get_dropped_records() const { return dropped_; }

 private:
  std::uint64_t get_ordinal(const std::byte* record) const {
    return record::load_ordinal(record + format_.get_record_size());
  }
  Selection add_partial_totals(std::span<const std::byte*> sorted_records) const;
  record::Tally tally_contents_if_needed(RecordPointers records) const;
  bool has_same_key(const std::byte* earlier, const std::byte* later) const;
  void hold_record(const std::byte* record) { held_record_.assign(record, record + format_.get_tagged_size()); }
  void release_held_record(std::string_view bound, Selection& selection);
  void tally_records(RecordPointers records, record::Tally& tally) const;

  const record::SortKeyFormat& format_;
  const UniqueOptions options_;
  std::vector<std::byte> held_record_;
  record::Tally dropped_tally_;
  record::Tally content_tally_;
  pb::DroppedRecords dropped_;
};

}  // namespace pipesort::sort
