#include "client/mount/pinned_dataset.h"

#include "storage/parity/sources.h"
#include "util/random_id.h"

namespace pipesort::client {

PinnedDataset::PinnedDataset(ApiClient& api, storage::StorageContext context, std::string name,
                             std::uint64_t dataset_id, const std::stop_token& stop)
    : api_(api),
      context_(std::move(context)),
      name_(std::move(name)),
      dataset_id_(dataset_id),
      sources_(acquire_sources(stop)),
      manifest_(sources_->lease->get_message().manifest()) {}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::acquire_sources(const std::stop_token& stop) const {
  try {
    const auto lease = std::make_shared<const Lease>(api_, name_, stop);
    const pb::ReadLease& message = lease->get_message();
    if (message.manifest().header().dataset_id() == dataset_id_) return make_sources(lease, message.worker_addresses());
  } catch (const NotFoundError&) {
    throw StaleDatasetError("dataset {} with dataset_id={} has been removed", name_, format_id(dataset_id_));
  }
  throw StaleDatasetError("dataset {} with dataset_id={} has been replaced", name_, format_id(dataset_id_));
}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::make_sources(
    std::shared_ptr<const Lease> lease, const storage::WorkerAddresses& addresses) const {
  auto parity = storage::create_parity_sources(context_, lease->get_message().manifest(), addresses);
  return std::make_shared<const Sources>(Sources{std::move(lease), addresses, std::move(parity)});
}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::get_sources() const {
  const MutexLock lock(mutex_);
  return sources_;
}

// The old lease is released after the lock.
void PinnedDataset::set_sources(std::shared_ptr<const Sources> sources) {
  const MutexLock lock(mutex_);
  sources_.swap(sources);
}

std::unique_ptr<storage::PartitionReader> PinnedDataset::create_reader(int partition_index, std::uint64_t first_record,
                                                                       std::uint64_t record_count,
                                                                       std::size_t memory_bytes,
                                                                       const std::stop_token& stop) const {
  const std::shared_ptr<const Sources> sources = get_sources();
  const storage::PartitionReader::Options options{
      dataset_id_, manifest_.header().record_size(), first_record, record_count, memory_bytes, sources->parity};
  return std::make_unique<storage::PartitionReader>(
      context_, options, sources->lease->get_message().manifest().partitions(partition_index), sources->addresses,
      stop);
}

bool PinnedDataset::try_renew(const std::stop_token& stop) {
  const std::shared_ptr<const Lease> lease = get_sources()->lease;
  const std::optional<storage::WorkerAddresses> addresses = lease->renew(stop);
  if (addresses) set_sources(make_sources(lease, *addresses));
  return addresses.has_value();
}

bool PinnedDataset::try_acquire(const std::stop_token& stop) {
  try {
    set_sources(acquire_sources(stop));
    return true;
  } catch (const Error&) {
    return false;
  }
}

void PinnedDataset::renew_if_due(const std::stop_token& stop) {
  const std::shared_ptr<const Sources> sources = get_sources();
  if (sources->age.get_seconds() < sources->lease->get_renewal_interval().count()) return;
  if (try_renew(stop) || try_acquire(stop)) return;
  // The next attempt follows after another interval.
  set_sources(make_sources(sources->lease, sources->addresses));
}

void PinnedDataset::refresh(const std::stop_token& stop) {
  if (!try_acquire(stop)) try_renew(stop);
}

}  // namespace pipesort::client
