// Exports in the simulated cluster. PIPESORT_SIMULATION_LOG prints the events.

#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/simulation/fault_injector.h"
#include "coordinator/simulation/model_export_root.h"
#include "coordinator/store/catalog_restore.h"
#include "coordinator/store/job_history.h"
#include "util/error.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::array kExportNames = {"day", "night"};
constexpr std::array kExportedDatasetNames = {"first", "second", "empty"};

pb::JobRequest make_export_request(const std::string& dataset, const std::string& directory, bool replace = false) {
  pb::JobRequest request;
  request.mutable_export_()->set_name(dataset);
  request.mutable_export_()->set_directory(directory);
  request.mutable_export_()->set_replace(replace);
  return request;
}

pb::JobRequest make_unexport_request(const std::string& directory) {
  pb::JobRequest request;
  request.mutable_unexport()->set_directory(directory);
  if (directory == ".") request.mutable_unexport()->set_older_than_seconds(0);
  return request;
}

// Workers with `root_count` export roots among them, and the datasets of kExportedDatasetNames.
class ExportCluster {
 public:
  ExportCluster(std::uint64_t seed, std::size_t worker_count, std::size_t root_count)
      : cluster(seed, worker_count), roots(root_count) {
    for (ModelExportRoot& root : roots) root.on_deletion = std::bind_front(&ExportCluster::check_deletion, this);
    for (const auto& worker : cluster.world.workers) {
      worker->run_export_task =
          std::bind_front(&ModelExportRoot::run_task, &roots[worker->index % root_count], std::ref(cluster.world));
    }
    for (std::size_t index = 0; index < kExportedDatasetNames.size(); ++index) {
      cluster.run_job(make_generate_request(kExportedDatasetNames[index], index == 2 ? 0 : 20 + index,
                                            std::min<std::uint32_t>(2, worker_count)));
    }
    for (const auto& [id, manifest] : cluster.world.manifests)
      contents[manifest.header().name()] = cluster.world.read_dataset(manifest);
  }

  std::vector<pb::ExportGeneration> list_generations() const {
    std::vector<pb::ExportGeneration> generations;
    for (auto entry = cluster.store.entries.lower_bound(std::string(kExportPrefix));
         entry != cluster.store.entries.end() && entry->first.starts_with(kExportPrefix); ++entry) {
      generations.push_back(parse_catalog_entry<pb::ExportGeneration>(*entry));
    }
    return generations;
  }

  // Returns the marker that a consumer who follows the manual accepts, after checking the records.
  std::optional<pb::ExportMarker> read_export(const std::string& name) const {
    std::map<std::uint64_t, std::vector<const ModelExportRoot::Generation*>> generations_by_attempt;
    for (const ModelExportRoot& root : roots) {
      if (!root.links.contains(name)) continue;
      const ModelExportRoot::Generation& generation = root.generations.at(root.links.at(name));
      generations_by_attempt[generation.marker.value().attempt()].push_back(&generation);
    }
    if (generations_by_attempt.empty()) return std::nullopt;
    const auto& generations = generations_by_attempt.rbegin()->second;
    std::map<std::string, Records> files;
    for (const auto* generation : generations) files.insert(generation->files.begin(), generation->files.end());
    const pb::ExportMarker& marker = *generations.front()->marker;
    if (files.size() != marker.file_count()) return std::nullopt;
    Records records;
    for (const auto& entry : files) records.insert(records.end(), entry.second.begin(), entry.second.end());
    if (records != contents.at(marker.dataset())) throw InvariantViolation("a complete export has other records");
    return marker;
  }

  // Waits until no cleanup is left, and checks that the roots hold exactly what the catalog lists.
  void wait_for_cleanups() {
    cluster.run_until("no cleanup is left", [this] {
      return std::ranges::all_of(list_generations(), [](const pb::ExportGeneration& generation) {
        return generation.state() == pb::ExportGeneration::published;
      });
    });
    for (const ModelExportRoot& root : roots) {
      for (const auto& [id, generation] : root.generations) {
        // A root that has missed a step keeps an empty directory.
        const bool has_link = root.links.contains(generation.name) && root.links.at(generation.name) == id;
        if (!has_link && !generation.files.empty()) throw InvariantViolation("exported files have no link");
        if (std::ranges::count(list_generations(), id, &pb::ExportGeneration::id) == 0)
          throw InvariantViolation("a generation has outlived its record");
      }
    }
  }

  void restore_catalog(const catalog::CatalogEntries& backup) {
    cluster.stop_leader(/*outage_seconds=*/1);
    cluster.store.entries = prepare_restored_catalog(backup, /*new_catalog_id=*/7, /*unix_ms=*/1);
    cluster.run_for(2 * kFailureTimeoutSeconds);
  }

  SimulatedCluster cluster;
  std::vector<ModelExportRoot> roots;
  // By the name of the dataset.
  std::map<std::string, Records> contents;

 private:
  void check_deletion(std::uint64_t id) const {
    for (const pb::ExportGeneration& generation : list_generations()) {
      const bool is_dead =
          generation.state() == pb::ExportGeneration::abandoned || generation.state() == pb::ExportGeneration::removed;
      if (generation.id() == id && !is_dead) throw InvariantViolation("a generation without a tombstone is deleted");
    }
  }
};

// Clients export, replace, remove and cancel, while workers, roots and leaders fail.
class ExportHistory {
 public:
  explicit ExportHistory(std::uint64_t seed) : exports_(seed, 1 + seed % 4, 1 + seed / 4 % (1 + seed % 4)) {}

  Counters run() {
    const std::size_t fault_percent = world_.choose(20);
    for (const double end_seconds = world_.seconds + 40; world_.seconds < end_seconds; cluster_.step()) {
      injector_.step(fault_percent);
      ModelExportRoot& root = exports_.roots[world_.choose(exports_.roots.size())];
      if (world_.choose_percent(root.is_mounted ? fault_percent / 6 : 20)) root.is_mounted = !root.is_mounted;
      if (world_.choose_percent(12)) send_request();
      for (const char* name : kExportNames) exports_.read_export(name);
    }
    injector_.heal_all();
    for (ModelExportRoot& root : exports_.roots) root.is_mounted = true;
    cluster_.run_until("all jobs end", [this] {
      return std::ranges::all_of(cluster_.get_leader().list_jobs().jobs(), is_terminal_state, &pb::JobStatus::state);
    });
    exports_.wait_for_cleanups();
    for (const char* name : kExportNames) check_last_job(name);
    cluster_.run_for(2 * kFailureTimeoutSeconds);
    if (cluster_.run_job(make_unexport_request(".")).state() != pb::JobStatus::succeeded)
      throw InvariantViolation("an unexport without faults has failed");
    exports_.wait_for_cleanups();
    if (!exports_.list_generations().empty()) throw InvariantViolation("an export has outlived its removal");
    return cluster_.counters;
  }

 private:
  void send_request() {
    const std::string name = kExportNames[world_.choose(kExportNames.size())];
    const std::size_t choice = world_.choose(10);
    pb::JobRequest request =
        choice < 2 ? make_unexport_request(choice == 0 && world_.choose_percent(50) ? "." : name)
                   : make_export_request(kExportedDatasetNames[world_.choose(kExportedDatasetNames.size())], name,
                                         /*replace=*/world_.choose_percent(80));
    request.set_job_id(fmt::format("job{}", job_ids_.size()));
    request.set_priority(static_cast<int>(world_.choose(2)));
    request.set_deadline_seconds(0.01 * static_cast<double>(world_.choose(2)));
    try {
      cluster_.call_leader([&](Coordinator& leader) {
        if (choice >= 8 && !job_ids_.empty()) {
          leader.cancel_job(job_ids_[world_.choose(job_ids_.size()) / 2 + job_ids_.size() / 2]);
        } else {
          job_ids_.push_back(request.job_id());
          leader.submit_job(request);
        }
      });
    } catch (const Error&) {
      ++cluster_.counters["request_rejected"];
    }
  }

  // The export is that of the last export to succeed, unless an unexport has removed it since.
  void check_last_job(const std::string& name) {
    std::map<std::uint64_t, const pb::JobStatus*> jobs_by_end;
    for (const std::string& job_id : job_ids_) {
      if (const pb::JobRecord* job = cluster_.store.find_job(job_id)) jobs_by_end[job->end_sequence()] = &job->status();
    }
    std::set<std::string> expected_job_ids = {""};
    for (const auto& [sequence, job] : jobs_by_end) {
      const bool has_succeeded = job->state() == pb::JobStatus::succeeded;
      const std::string& removed = job->request().unexport().directory();
      if (job->request().export_().directory() == name && has_succeeded) expected_job_ids = {job->job_id()};
      if (removed != name && removed != ".") continue;
      // A removal by age succeeds without any worker, and one that has failed may have committed its tombstones.
      if (has_succeeded && (removed == name || std::ranges::count(job->export_directories(), name) > 0))
        expected_job_ids.clear();
      if (job->state() != pb::JobStatus::cancelled) expected_job_ids.insert("");
    }
    const std::optional<pb::ExportMarker> marker = exports_.read_export(name);
    const auto has_link = [&](const ModelExportRoot& root) { return root.links.contains(name); };
    if (!expected_job_ids.contains(marker ? marker->requested_job_id() : "") ||
        (!marker && std::ranges::any_of(exports_.roots, has_link)) ||
        std::ranges::count(exports_.list_generations(), name, &pb::ExportGeneration::directory) != (marker ? 1 : 0)) {
      throw InvariantViolation(fmt::format("export {} is that of job [{}], expected one of [{}]", name,
                                           marker ? marker->job_id() : "", fmt::join(expected_job_ids, ", ")));
    }
    ++cluster_.counters[marker ? "export_checked" : "absence_checked"];
  }

  ExportCluster exports_;
  SimulatedCluster& cluster_ = exports_.cluster;
  World& world_ = cluster_.world;
  FaultInjector injector_{cluster_, /*only_faulty_index=*/std::nullopt};
  std::vector<std::string> job_ids_;
};

TEST(ExportHistoryTest, ConsumersSeeOnlyTheLastSuccessfulExport) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no test sets variables.
  const char* const first_seed_text = std::getenv("PIPESORT_SIMULATION_FIRST_SEED");
  const char* const seed_count_text = std::getenv("PIPESORT_SIMULATION_SEED_COUNT");
  // NOLINTEND(concurrency-mt-unsafe)
  const std::uint64_t first_seed = first_seed_text == nullptr ? 0 : std::stoull(first_seed_text);
  // One for every ten histories of sorts.
  const std::uint64_t seed_count = seed_count_text == nullptr ? 1000 : (std::stoull(seed_count_text) + 9) / 10;
  Counters counters;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      for (const auto& [kind, count] : ExportHistory(seed).run()) counters[kind] += count;
    } catch (const std::exception& error) {
      FAIL() << "seed=" << seed << ": " << error.what();
    }
  }
  for (const auto& [kind, count] : counters) fmt::print("{}={} ", kind, count);
  for (const char* kind : {"export_checked", "absence_checked", "export_root_skipped", "unexport_deferred",
                           "task_retried", "job_cancelled", "commit_interrupted"}) {
    EXPECT_GT(counters[kind], 0) << kind;
  }
}

class ExportRestoreTest : public testing::Test {
 protected:
  void run_job(const pb::JobRequest& request) {
    const pb::JobStatus status = exports_.cluster.run_job(request);
    ASSERT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  }

  ExportCluster exports_{/*seed=*/1, /*worker_count=*/3, /*root_count=*/3};
};

TEST_F(ExportRestoreTest, ExportThatWasUnfinishedInTheBackupStaysAndCanBeReplaced) {
  SimulatedCluster& cluster = exports_.cluster;
  const std::string job_id = cluster.get_leader().submit_job(make_export_request("first", "night")).job_id();
  cluster.run_until("the attempt is committed", [&] { return !exports_.list_generations().empty(); });
  const catalog::CatalogEntries backup = cluster.store.entries;
  ASSERT_EQ(cluster.wait_for_job(job_id).state(), pb::JobStatus::succeeded);
  exports_.restore_catalog(backup);
  exports_.wait_for_cleanups();
  EXPECT_EQ(exports_.read_export("night").value().dataset(), "first");
  run_job(make_export_request("second", "night", /*replace=*/true));
  exports_.wait_for_cleanups();
  EXPECT_EQ(exports_.read_export("night").value().dataset(), "second");
}

TEST_F(ExportRestoreTest, ExportThatIsNewerThanTheBackupIsAlsoRemovedFromAWorkerThatWasDown) {
  const catalog::CatalogEntries backup = exports_.cluster.store.entries;
  run_job(make_export_request("first", "night"));
  exports_.cluster.stop_worker(2);
  exports_.restore_catalog(backup);
  run_job(make_unexport_request("night"));
  EXPECT_FALSE(exports_.roots[2].generations.empty());
  exports_.cluster.restart_worker(2);
  exports_.wait_for_cleanups();
  EXPECT_TRUE(exports_.roots[2].generations.empty());
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
