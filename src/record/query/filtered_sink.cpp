#include "record/query/filtered_sink.h"

#include "record/key_values.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMinWriteBytes = 256 * kKiB;

}  // namespace

void FilteredSink::write(Bytes records) {
  while (!records.empty()) {
    try {
      filter_.filter_batch(filter_.take_batch(records), tally_.input.record_count, batch_, &tally_);
    } catch (const InvalidKeyError& error) {
      throw InvalidInputError("{} {}", describe_record_(error.get_ordinal()), error.what());
    }
    pending_records_.insert(pending_records_.end(), batch_.records.begin(), batch_.records.end());
    if (pending_records_.size() < kMinWriteBytes) continue;
    next_sink_.write(pending_records_);
    pending_records_.clear();
  }
}

void FilteredSink::finish() {
  tally_.prove_conservation();
  next_sink_.write(pending_records_);
  next_sink_.finish();
}

}  // namespace pipesort::record
