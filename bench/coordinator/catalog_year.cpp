// Usage: catalog_year NIGHT_COUNT [CREDENTIALS_DIRECTORY BACKUP_FILE]
//
// Synthesizes the manifests of nightly sorts of 40 TB on 400 machines, and prints what they cost the coordinator. It
// can also write them as a backup, which `pipesort catalog restore` loads into a real etcd.
#include <malloc.h>

#include <random>

#include "catalog/catalog_backup.h"
#include "coordinator/core/dataset.h"
#include "coordinator/health/protection.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/stored_manifest.h"
#include "plan/parity_settings.h"
#include "storage/parity/topology.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/parallel.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kWorkerCount = 400;
constexpr std::uint32_t kDiskCount = 4;
constexpr std::uint64_t kRecordCount = 400'000'000'000;
constexpr std::uint64_t kUnitRecordCount = 331'776;
constexpr int kKeyIndexesPerPartition = 8;
constexpr std::size_t kThreadCount = 6;

std::string format_worker_name(std::uint32_t index) { return fmt::format("sort{:03}.ledger.example.com", index); }

// Stripes go to random disks, and a fifth of the units skip a holder. Both make the result compress worse than that of
// an undisturbed sort.
class NightBuilder {
 public:
  NightBuilder(const pb::ParityPlan& plan, std::size_t night_index) : plan_(plan), random_(night_index) {
    pb::DatasetHeader& header = *manifest_.mutable_header();
    header.set_name(fmt::format("sorted-{}", night_index));
    header.set_dataset_id(random_());
    header.set_record_size(plan.record_size());
    header.set_replica_count(1);
    header.set_parity_count(2);
    header.set_parity_unit_record_count(kUnitRecordCount);
  }

  pb::Manifest build() && {
    for (std::uint32_t index = 0; index < kWorkerCount; ++index) add_partition(index);
    for (std::uint32_t layout_index = 0; layout_index < plan_.layout_count(); ++layout_index) {
      const storage::ParityTopology topology(plan_, layout_index);
      for (std::uint32_t index = 0; index < kWorkerCount; ++index) add_segment(topology, layout_index, index);
    }
    for (auto& [key, group] : groups_) {
      int row_count = 0;
      for (const pb::ParityColumn& column : group.columns())
        row_count = std::max(row_count, column.file_numbers_size());
      for (pb::ParityColumn& column : *group.mutable_columns()) {
        column.mutable_file_numbers()->Resize(row_count, 0);
        column.mutable_unit_indexes()->Resize(row_count, 0);
      }
      for (pb::DataFile& file : *group.mutable_files()) file.set_record_count(row_count * kUnitRecordCount);
      *manifest_.add_parity_groups() = std::move(group);
    }
    return std::move(manifest_);
  }

 private:
  void fill_file(pb::DataFile& file, std::uint32_t worker_index, std::uint32_t disk_index) {
    file.set_id(random_());
    file.add_replicas()->set_worker(format_worker_name(worker_index));
    file.mutable_replicas(0)->set_disk_index(disk_index);
  }

  void add_partition(std::uint32_t worker_index) {
    pb::Partition& partition = *manifest_.add_partitions();
    partition.set_stripe_record_count(kUnitRecordCount);
    for (int rank = 0; rank < kKeyIndexesPerPartition; ++rank) {
      pb::KeyIndex& index = *partition.add_key_indexes();
      index.set_record_count(kRecordCount / kWorkerCount / kKeyIndexesPerPartition);
      index.set_first_record(rank * index.record_count());
      std::generate_n(std::back_inserter(*index.mutable_first_key()), 10, std::ref(random_));
      fill_file(*index.mutable_file(), worker_index, random_() % kDiskCount);
    }
  }

  void add_segment(const storage::ParityTopology& topology, std::uint32_t layout_index, std::uint32_t worker_index) {
    pb::Partition& partition = *manifest_.mutable_partitions(static_cast<int>(worker_index));
    const int first_file_index = partition.files_size();
    for (std::uint32_t index = 0; index < kDiskCount; ++index) fill_file(*partition.add_files(), worker_index, index);
    for (const std::uint32_t index : {worker_index, topology.get_role(worker_index)->partner_index.value()}) {
      fill_file(*groups_[{worker_index, layout_index}].add_files(), index, random_() % kDiskCount);
    }
    const std::vector<std::uint32_t> holders = topology.list_accumulators(worker_index);
    std::vector<pb::ParityColumn*> columns(holders.size());
    std::ranges::transform(holders, columns.begin(), [&](std::uint32_t index) {
      return groups_[{index, layout_index}].add_columns();
    });
    std::size_t turn = 0;
    for (std::uint64_t count = 0; count < plan_.segment_record_count(); count += kUnitRecordCount) {
      const int file_index = first_file_index + static_cast<int>(random_() % kDiskCount);
      partition.add_stripe_file_indexes(file_index);
      pb::DataFile& file = *partition.mutable_files(file_index);
      turn += random_() % 5 == 0 ? 2 : 1;
      pb::ParityColumn& column = *columns[turn % columns.size()];
      const auto rank = std::ranges::find(column.file_ids(), file.id()) - column.file_ids().begin();
      if (rank == column.file_ids_size()) column.add_file_ids(file.id());
      column.add_file_numbers(rank + 1);
      column.add_unit_indexes(file.record_count() / kUnitRecordCount);
      file.set_record_count(file.record_count() + kUnitRecordCount);
    }
  }

  const pb::ParityPlan& plan_;
  std::mt19937_64 random_;
  pb::Manifest manifest_;
  // By holder index and layout index.
  std::map<std::pair<std::uint32_t, std::uint32_t>, pb::ParityGroup> groups_;
};

pb::ParityPlan add_workers(WorkerMap& workers) {
  pb::ParityPlan plan;
  plan.set_record_size(100);
  plan.set_unit_record_count(kUnitRecordCount);
  for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
    WorkerInfo& worker = workers[format_worker_name(index)];
    worker.name = worker.failure_domain = format_worker_name(index);
    worker.is_live = true;
    worker.disks.resize(kDiskCount);
    pb::ParityMember& member = *plan.add_members();
    member.set_domain_index(index);
    member.add_disk_indexes(0);
  }
  plan::choose_parity_segments(kRecordCount, plan);
  return plan;
}

void print_costs(const catalog::CatalogEntries::value_type& entry, const WorkerMap& workers) {
  const auto get_heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const auto measure = [](std::string_view name, const auto& function) {
    const Stopwatch stopwatch;
    auto result = function();
    fmt::print("{}_seconds={:.4f}\n", name, stopwatch.get_seconds());
    return result;
  };
  const std::size_t earlier_heap_bytes = get_heap_bytes();
  const auto dataset = measure("load", [&] { return std::make_unique<Dataset>(unpack_manifest(entry)); });
  fmt::print("heap_bytes={}\nmanifest_bytes={}\nstored_bytes={}\n", get_heap_bytes() - earlier_heap_bytes,
             dataset->get_manifest()->ByteSizeLong(), entry.second.size());
  measure("pack", [&] { return pack_manifest(*dataset->get_manifest()); });
  const storage::ParityIndex index(dataset->get_manifest());
  fmt::print("tolerance={}\n",
             measure("tolerance", [&] { return Protection(index, workers).get_dataset_tolerance(); }));
}

void run_benchmark(std::span<char*> arguments) {
  WorkerMap workers;
  const pb::ParityPlan plan = add_workers(workers);
  catalog::CatalogEntries entries;
  Mutex mutex;
  run_in_parallel(std::max(1, std::atoi(arguments[0])), kThreadCount, [&](std::size_t index, const std::stop_token&) {
    const pb::Manifest manifest = NightBuilder(plan, index).build();
    std::string value = pack_manifest(manifest).SerializeAsString();
    const MutexLock lock(mutex);
    entries[make_catalog_key(kDatasetPrefix, manifest.header().dataset_id())] = std::move(value);
  });
  print_costs(*entries.begin(), workers);
  if (arguments.size() == 1) return;
  for (const auto& [name, worker] : workers) {
    pb::WorkerRecord record;
    record.set_name(name);
    record.set_failure_domain(name);
    record.set_is_live(true);
    entries[make_catalog_key(kWorkerPrefix, name)] = record.SerializeAsString();
  }
  entries[kCatalogHeaderKey] = make_catalog_header(/*catalog_id=*/1).SerializeAsString();
  catalog::write_backup_file(arguments[2], catalog::CatalogCipher(net::load_credentials(arguments[1])), entries);
}

}  // namespace
}  // namespace pipesort::coordinator

int main(int argc, char** argv) {
  if (argc != 2 && argc != 4) {
    fmt::print(stderr, "usage: catalog_year NIGHT_COUNT [CREDENTIALS_DIRECTORY BACKUP_FILE]\n");
    return 2;
  }
  pipesort::coordinator::run_benchmark({argv + 1, argv + argc});
}
