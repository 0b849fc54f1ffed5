#include "client/pinned_dataset.h"

#include <algorithm>

#include "storage/parity/sources.h"
#include "util/random_id.h"

namespace pipesort::client {
namespace {

bool has_equal_entries(const storage::WorkerAddresses& first, const storage::WorkerAddresses& second) {
  return first.size() == second.size() && std::all_of(first.begin(), first.end(), [&](const auto& entry) {
           return second.contains(entry.first) && second.at(entry.first) == entry.second;
         });
}

}  // namespace

PinnedDataset::PinnedDataset(ApiClient& api, storage::StorageContext context, std::string name,
                             std::optional<std::uint64_t> dataset_id, const std::stop_token& stop)
    : api_(api),
      context_(std::move(context)),
      name_(std::move(name)),
      sources_(acquire_sources(dataset_id, stop)),
      manifest_(sources_->manifest) {}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::acquire_sources(std::optional<std::uint64_t> dataset_id,
                                                                             const std::stop_token& stop) const {
  std::shared_ptr<const Lease> lease;
  try {
    lease = std::make_shared<const Lease>(api_, name_, stop);
  } catch (const NotFoundError&) {
    if (!dataset_id) throw;
    throw StaleDatasetError("dataset {} with dataset_id={} has been removed", name_, format_id(*dataset_id));
  }
  const pb::ReadLease& message = lease->get_message();
  if (dataset_id && message.manifest().header().dataset_id() != *dataset_id) {
    throw StaleDatasetError("dataset {} with dataset_id={} has been replaced", name_, format_id(*dataset_id));
  }
  return make_sources(lease, lease->share_manifest(), message.worker_addresses());
}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::make_sources(
    std::shared_ptr<const Lease> lease, std::shared_ptr<const pb::Manifest> manifest,
    const storage::WorkerAddresses& addresses) const {
  auto parity = manifest->parity_groups().empty()
                    ? nullptr
                    : std::make_shared<storage::ParitySources>(context_, manifest, addresses);
  return std::make_shared<const Sources>(Sources{std::move(lease), std::move(manifest), addresses, std::move(parity)});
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
  const storage::PartitionReader::Options options{.dataset_id = manifest_->header().dataset_id(),
                                                  .record_size = manifest_->header().record_size(),
                                                  .first_record = first_record,
                                                  .record_count = record_count,
                                                  .memory_bytes = memory_bytes,
                                                  .parity = sources->parity,
                                                  .decoding_threads = &get_decoding_threads()};
  return std::make_unique<storage::PartitionReader>(context_, options, sources->manifest->partitions(partition_index),
                                                    sources->addresses, stop);
}

void PinnedDataset::record_read(const std::string& local_user, std::uint64_t byte_count) const {
  get_sources()->lease->record_read(local_user, byte_count);
}

std::shared_ptr<const PinnedDataset::Sources> PinnedDataset::try_renew(bool needs_manifest,
                                                                       const std::stop_token& stop) {
  const std::shared_ptr<const Sources> sources = get_sources();
  pb::LeaseUpdate update;
  update.set_placement_version(sources->manifest->header().placement_version());
  update.set_needs_manifest(needs_manifest);
  std::optional<pb::ReadLease> answer = sources->lease->renew(stop, update);
  if (!answer) return nullptr;
  const std::shared_ptr<const pb::Manifest> manifest(answer->release_manifest());
  const storage::WorkerAddresses& addresses = answer->worker_addresses();
  const bool is_unchanged = !manifest && has_equal_entries(addresses, sources->addresses);
  std::shared_ptr<const Sources> renewed =
      is_unchanged ? sources->copy_with_zero_age()
                   : make_sources(sources->lease, manifest ? manifest : sources->manifest, addresses);
  set_sources(renewed);
  return renewed;
}

std::shared_ptr<const pb::Manifest> PinnedDataset::fetch_manifest(const std::stop_token& stop) {
  if (const auto renewed = try_renew(/*needs_manifest=*/false, stop)) return renewed->manifest;
  const std::shared_ptr<const Sources> acquired = acquire_sources(manifest_->header().dataset_id(), stop);
  set_sources(acquired);
  return acquired->manifest;
}

bool PinnedDataset::try_acquire(const std::stop_token& stop) {
  try {
    set_sources(acquire_sources(manifest_->header().dataset_id(), stop));
    return true;
  } catch (const Error&) {
    return false;
  }
}

void PinnedDataset::renew_if_due(const std::stop_token& stop) {
  const std::shared_ptr<const Sources> sources = get_sources();
  const Lease& lease = *sources->lease;
  if (sources->age.get_seconds() < lease.get_renewal_interval().count() && !lease.has_new_user()) return;
  if (try_renew(/*needs_manifest=*/false, stop) || try_acquire(stop)) return;
  // The next attempt follows after another interval.
  set_sources(sources->copy_with_zero_age());
}

void PinnedDataset::refresh(const std::stop_token& stop) {
  const Clock::time_point call_time = Clock::now();
  const MutexLock lock(refresh_mutex_);
  if (refresh_start_time_ > call_time) return;
  refresh_start_time_ = Clock::now();
  if (!try_renew(/*needs_manifest=*/true, stop)) try_acquire(stop);
}

}  // namespace pipesort::client
