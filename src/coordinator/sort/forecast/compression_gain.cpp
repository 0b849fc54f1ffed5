#include "coordinator/sort/forecast/compression_gain.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::coordinator {
namespace {

// Above it, two evaluations of the model are not worth delaying the commit.
constexpr double kMaxUsefulSizeFraction = 0.98;

}  // namespace

std::optional<pb::CompressionGain> estimate_compression_gain(SortParameters parameters, const RoundMembers& members,
                                                             WorkerList workers, const SpaceLedger& ledger,
                                                             const std::string& job_id) {
  double record_count = 0;
  double stored_count = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const auto& result = members.get_result(index);
    if (!result || result->compressed_fraction() == 0) continue;
    for (const pb::FinishedRange& range : result->finished_ranges()) {
      const auto count = static_cast<double>(range.partition().tally().record_count());
      record_count += count;
      stored_count += count * result->compressed_fraction();
    }
  }
  if (stored_count == 0 || workers.empty()) return std::nullopt;
  pb::CompressionGain gain;
  gain.set_size_fraction(stored_count / record_count);
  gain.set_time_fraction(1);
  if (gain.size_fraction() > kMaxUsefulSizeFraction) return gain;
  const auto predict_seconds = [&] {
    return plan_admission(parameters, workers, ledger, job_id, /*finished_record_count=*/0).model.prediction.seconds();
  };
  try {
    parameters.compression_ratio = std::clamp(record_count / stored_count, 1.0, plan::kMaxCompressionRatio);
    const double plain_seconds = predict_seconds();
    parameters.shape.input_compression_ratio = parameters.compression_ratio;
    parameters.shape.compresses_output = true;
    gain.set_time_fraction(predict_seconds() / plain_seconds);
    return gain;
  } catch (const Error&) {
    // Too few workers are left for the sort's protection or memory.
    return std::nullopt;
  }
}

}  // namespace pipesort::coordinator
