#include "client/dataset_reading.h"

#include "client/api_client.h"
#include "util/cpu_count.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::client {
namespace {

constexpr double kRenewalsPerTtl = 4;

}  // namespace

storage::CompressionThreads& get_decoding_threads() {
  // They decode faster than one thread can write the records.
  constexpr std::size_t kMaxThreadCount = 6;
  static storage::CompressionThreads threads(std::min(get_cpu_count(), kMaxThreadCount));
  return threads;
}

Lease::Lease(ApiClient& api, const std::string& name, const std::stop_token& stop)
    : api_(api), stop_(stop), lease_(std::make_shared<pb::ReadLease>(api.acquire_lease(name, stop))) {}

Lease::~Lease() { release(); }

void Lease::release() const {
  if (is_released_.exchange(true)) return;
  try {
    api_.release_lease(lease_->lease_id(), add_unreported_reads({}), stop_);
  } catch (const Error& error) {
    spdlog::warn("lease_not_released error={}", quote_log_value(error.what()));
    record_refusal(error);
  }
}

std::optional<pb::ReadLease> Lease::renew(const std::stop_token& stop, pb::LeaseUpdate update) const {
  try {
    update = add_unreported_reads(std::move(update));
    pb::ReadLease answer = api_.renew_lease(lease_->lease_id(), update, stop);
    const MutexLock lock(mutex_);
    for (const pb::ReadTotal& total : update.reads()) {
      reads_by_user_[total.local_user()].reported_byte_count = total.byte_count();
    }
    return answer;
  } catch (const Error& error) {
    if (!stop.stop_requested()) spdlog::warn("lease_not_renewed error={}", quote_log_value(error.what()));
    record_refusal(error);
    return std::nullopt;
  }
}

void Lease::record_refusal(const Error& error) const {
  const MutexLock lock(mutex_);
  if (error.get_code() == ErrorCode::kRefused) refusal_ = error.what();
}

void Lease::throw_if_refused() const {
  const MutexLock lock(mutex_);
  if (!refusal_.empty()) throw RefusedError("{}", refusal_);
}

void Lease::record_read(const std::string& local_user, std::uint64_t byte_count) const {
  const MutexLock lock(mutex_);
  has_new_user_ |= !reads_by_user_.contains(local_user);
  reads_by_user_[local_user].byte_count += byte_count;
}

bool Lease::has_new_user() const {
  const MutexLock lock(mutex_);
  return has_new_user_;
}

pb::LeaseUpdate Lease::add_unreported_reads(pb::LeaseUpdate update) const {
  const MutexLock lock(mutex_);
  has_new_user_ = false;
  for (const auto& [user, reads] : reads_by_user_) {
    if (reads.reported_byte_count == reads.byte_count) continue;
    pb::ReadTotal& total = *update.add_reads();
    total.set_local_user(user);
    total.set_record_count(divide_rounding_up(reads.byte_count, lease_->manifest().header().record_size()));
    total.set_byte_count(reads.byte_count);
  }
  return update;
}

Seconds Lease::get_renewal_interval() const { return Seconds(lease_->ttl_seconds() / kRenewalsPerTtl); }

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
