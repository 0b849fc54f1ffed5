#include "record/query/filter_stage.h"

#include "record/record_copy.h"

namespace pipesort::record {

FilterStage::FilterStage(const RecordFilter& filter, std::size_t combiner_bytes) : filter_(filter) {
  if (const Aggregation* aggregation = filter.get_aggregation()) combiner_.emplace(*aggregation, combiner_bytes);
}

std::size_t FilterStage::add_records(Bytes records, std::uint64_t first_ordinal, FilterTally* tally,
                                     const TaggedRecordSink& sink) {
  std::size_t dropped_count = 0;
  while (!records.empty()) {
    const Bytes batch = filter_.take_batch(records);
    filter_.filter_batch(batch, first_ordinal, kept_, tally);
    filter_.validate_kept_keys(batch, first_ordinal, kept_);
    const std::size_t record_count = batch.size() / filter_.get_input_record_size();
    first_ordinal += record_count;
    dropped_count += record_count - kept_.ordinals.size();
    if (combiner_) {
      const Tally weights = combiner_->add_records(kept_.records, kept_.ordinals, sink);
      if (tally != nullptr) tally->projected += weights;
    } else if (!kept_.ordinals.empty()) {
      sink(tag_kept_records());
    }
  }
  return dropped_count;
}

Bytes FilterStage::tag_kept_records() {
  const std::size_t record_size = filter_.get_output_schema().record_size();
  const std::size_t size = kept_.ordinals.size() * (record_size + kOrdinalSize);
  if (tagged_records_.size() < size) tagged_records_.resize(size);
  run_with_record_copier(record_size, [source = kept_.records.data(), destination = tagged_records_.data(),
                                       ordinals = std::span(kept_.ordinals)](auto copy_record) {
    for (std::size_t index = 0; index < ordinals.size(); ++index) {
      std::byte* const tagged_record = destination + index * (copy_record.size + kOrdinalSize);
      copy_record(tagged_record, source + index * copy_record.size);
      store_ordinal(tagged_record + copy_record.size, ordinals[index]);
    }
  });
  return Bytes(tagged_records_).first(size);
}

}  // namespace pipesort::record
