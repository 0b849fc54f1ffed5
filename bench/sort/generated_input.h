#pragma once

#include <array>

#include "record/generator.h"
#include "sort/merge/run_store.h"

namespace pipesort::sort {

// Adds the records of `options` to `store`, and returns their tally. `batch_record_count` must divide their number.
inline record::Tally add_generated_records(RunStore& store, const record::GeneratorOptions& options,
                                           std::size_t batch_record_count) {
  const record::RecordGenerator generator(options);
  std::vector<std::byte> records(batch_record_count * options.record_size);
  std::vector<std::byte> tagged(batch_record_count * (options.record_size + record::kOrdinalSize));
  record::Tally tally;
  while (tally.record_count < options.record_count) {
    generator.generate(tally.record_count, records);
    record::tag_records(records, options.record_size, tally.record_count, tagged.data());
    tally.add_consecutive(records, options.record_size, tally.record_count);
    store.add_batch(std::array{Bytes(tagged)}, {});
  }
  return tally;
}

}  // namespace pipesort::sort
