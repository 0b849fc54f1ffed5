#include "client/dataset_reading.h"

#include "client/api_client.h"
#include "util/logging.h"

namespace pipesort::client {
namespace {

constexpr double kRenewalsPerTtl = 4;

}  // namespace

Lease::Lease(ApiClient& api, const std::string& name, const std::stop_token& stop)
    : api_(api), stop_(stop), lease_(api.acquire_lease(name, stop)) {}

Lease::~Lease() {
  try {
    api_.release_lease(lease_.lease_id(), stop_);
  } catch (const Error& error) {
    spdlog::warn("lease_not_released error={}", quote_log_value(error.what()));
  }
}

std::optional<storage::WorkerAddresses> Lease::renew(const std::stop_token& stop) const {
  try {
    return api_.renew_lease(lease_.lease_id(), stop).worker_addresses();
  } catch (const Error& error) {
    if (!stop.stop_requested()) spdlog::warn("lease_not_renewed error={}", quote_log_value(error.what()));
    return std::nullopt;
  }
}

Seconds Lease::get_renewal_interval() const { return Seconds(lease_.ttl_seconds() / kRenewalsPerTtl); }

void verify_checksum(const std::string& subject, const record::Tally& actual, const pb::Tally& expected_message) {
  const record::Tally expected = record::Tally::from_message(expected_message);
  if (actual.record_count == expected.record_count && actual.checksum == expected.checksum) return;
  throw CorruptionError("{} has record_count={} checksum={}, but the manifest has record_count={} checksum={}", subject,
                        actual.record_count, actual.format_checksum(), expected.record_count,
                        expected.format_checksum());
}

void verify_partition_checksum(const pb::Manifest& manifest, int partition_index, const record::Tally& actual) {
  const pb::Tally& expected = manifest.partitions(partition_index).tally();
  // Only some jobs record a checksum for each partition.
  if (record::Tally::from_message(expected).checksum == 0) return;
  verify_checksum(fmt::format("partition {} of dataset {}", partition_index, manifest.header().name()), actual,
                  expected);
}

}  // namespace pipesort::client
