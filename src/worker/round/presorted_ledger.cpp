#include "worker/round/presorted_ledger.h"

namespace pipesort::worker {

void PresortedLedger::add_read(std::uint32_t step, std::uint32_t input_index, std::uint64_t first_ordinal,
                               const record::Tally& tally) {
  if (tally.record_count == 0) return;
  steps_[step].ordinals.add_interval(first_ordinal, first_ordinal + tally.record_count);
  steps_[step].input_tallies[input_index] += tally;
}

pb::PresortedScan PresortedLedger::sum_steps(std::uint32_t step_count) const {
  pb::PresortedScan sum;
  for (auto step = steps_.begin(); step != steps_.lower_bound(step_count); ++step) {
    pb::PresortedScan scan;
    const std::vector<std::uint64_t> bounds = step->second.ordinals.list_bounds();
    scan.mutable_ordinal_bounds()->Assign(bounds.begin(), bounds.end());
    for (const auto& [index, tally] : step->second.input_tallies)
      (*scan.mutable_input_tallies())[index] = tally.to_message();
    sort::add_presorted_scans(std::array{&scan}, sum);
  }
  return sum;
}

}  // namespace pipesort::worker
