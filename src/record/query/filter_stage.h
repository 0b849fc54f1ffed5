#pragma once

#include <optional>
#include <vector>

#include "record/query/combiner.h"
#include "record/query/record_filter.h"

namespace pipesort::record {

// One thread's part of a sort's filter: input records go in, and the tagged records to sort come out. Not thread-safe.
class FilterStage {
 public:
  // `filter` must outlive the stage. `combiner_bytes` matters only with sums.
  FilterStage(const RecordFilter& filter, std::size_t combiner_bytes);

  // Filters records with consecutive ordinals, and adds them to `tally` unless that is null. Returns the number of
  // dropped records. With sums, the others may stay in the stage until flush(). Throws InvalidKeyError for an invalid
  // value on which the output depends.
  std::size_t add_records(Bytes records, std::uint64_t first_ordinal, FilterTally* tally, const TaggedRecordSink& sink);

  void flush(const TaggedRecordSink& sink) {
    if (combiner_) combiner_->flush(sink);
  }

 private:
  Bytes tag_kept_records();

  const RecordFilter& filter_;
  std::optional<Combiner> combiner_;
  FilteredBatch kept_;
  std::vector<std::byte> tagged_records_;
};

}  // namespace pipesort::record
