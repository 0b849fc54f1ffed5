#include "plan/sort_shape.h"

#include <algorithm>

#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// One exbibyte, which leaves a margin in 64-bit byte counts.
constexpr double kMaxOutputBytes = 0x1p60;

}  // namespace

void SortShape::validate() const {
  record::validate_record_size(record_size);
  if (input_replica_count == 0 || output_replica_count == 0) {
    throw InvalidInputError("input_replica_count={} and output_replica_count={} must be at least 1",
                            input_replica_count, output_replica_count);
  }
  if (!(presorted_fraction >= 0 && presorted_fraction <= 1)) {
    throw InvalidInputError("presorted_fraction={} must be in [0, 1]", presorted_fraction);
  }
  if (!pb::ExchangeRoute_IsValid(exchange_route)) {
    throw InvalidInputError("exchange_route={} is not a known route", static_cast<int>(exchange_route));
  }
  if (record_count > record::kMaxRecordCount || get_bytes() * output_replica_count > kMaxOutputBytes) {
    throw InvalidInputError(
        "record_count={} with record_size={} and output_replica_count={} exceeds the limit of {} records or {:.0f} "
        "bytes",
        record_count, record_size, output_replica_count, record::kMaxRecordCount, kMaxOutputBytes);
  }
}

std::uint32_t choose_default_replica_count(std::uint32_t input_replica_count, std::size_t failure_domain_count) {
  return std::max(input_replica_count, failure_domain_count > 1 ? 2U : 1U);
}

}  // namespace pipesort::plan
