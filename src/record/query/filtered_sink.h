#pragma once

#include "record/query/record_filter.h"
#include "record/schema/record_sink.h"

namespace pipesort::record {

// Passes what a filter keeps on to another sink. finish() also proves the filter's tally.
class FilteredSink final : public RecordSink {
 public:
  // Returns the start of an error message for the record at this index of the sink's input.
  using RecordDescriber = std::function<std::string(std::uint64_t index)>;

  // `filter` and `next_sink` must outlive the object. An invalid value that the filter meets is an InvalidInputError.
  FilteredSink(const RecordFilter& filter, RecordSink& next_sink, RecordDescriber describe_record)
      : filter_(filter), next_sink_(next_sink), describe_record_(std::move(describe_record)) {}

  void write(Bytes records) override;
  void finish() override;

  const FilterTally& get_tally() const { return tally_; }

 private:
  const RecordFilter& filter_;
  RecordSink& next_sink_;
  const RecordDescriber describe_record_;
  FilteredBatch batch_;
  FilterTally tally_;
  // Kept records that next_sink_ has not received yet.
  std::vector<std::byte> pending_records_;
};

}  // namespace pipesort::record
