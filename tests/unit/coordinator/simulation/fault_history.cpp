#include "coordinator/simulation/fault_history.h"

#include <algorithm>

#include "coordinator/simulation/fault_injector.h"
#include "coordinator/store/job_history.h"
#include "storage/parity/topology.h"
#include "util/error.h"
#include "util/job_reference.h"
#include "util/request_lists.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr const char* kMainJobId = "main";
constexpr double kMaxHistorySeconds = 600;
constexpr std::size_t kSmallDatasetCount = 3;
constexpr std::size_t kMinParityWorkerCount = 3;

std::size_t choose_worker_count(std::uint64_t seed, ClusterSize size) {
  return size == ClusterSize::kSmall ? 1 + mix_bits(seed) % 6 : storage::kMaxRingDomainCount + 1 + mix_bits(seed) % 20;
}

class FaultHistory {
 public:
  FaultHistory(std::uint64_t seed, pb::ExchangeRoute route, ClusterSize size)
      : has_several_rings_(size == ClusterSize::kSeveralRings),
        has_reserve_(seed % 4 >= 2),
        main_request_(make_sort_request(kMainJobId, "input", "output")),
        cluster_(seed, choose_worker_count(seed, size), make_short_timeouts(),
                 seed % 3 == 0 ? kSlowDiskBytesPerSecond : kFastDiskBytesPerSecond),
        world_(cluster_.world),
        replica_count_(has_several_rings_ ? 2 : std::min(world_.workers.size(), 1 + world_.choose(3))),
        has_one_faulty_worker_(replica_count_ > 1 && world_.choose_percent(40)),
        injector_(cluster_,
                  has_one_faulty_worker_ ? std::optional(world_.choose(world_.workers.size())) : std::nullopt) {
    // With the smaller reserve, the main job is often a large one.
    if (has_reserve_) cluster_.set_worker_memory(kReserveMemoryBytes / (seed % 4 == 2 ? 1 : 3));
    main_request_.mutable_sort()->set_exchange_route(route);
    main_request_.mutable_sort()->set_parity(choose_parity());
    if (world_.workers.size() > kMinParityWorkerCount && world_.choose_percent(25)) {
      cluster_.get_worker(1).failure_domain = cluster_.get_worker(0).failure_domain;
      cluster_.restart_worker(1);
      cluster_.run_for(1);
    }
    if (route == pb::ExchangeRoute::grouped && world_.workers.size() >= 4 && world_.choose_percent(60)) assign_racks();
  }

  Counters run() {
    const std::uint64_t record_count = world_.choose(has_several_rings_ ? 400 : world_.choose_percent(10) ? 4 : 100);
    const bool has_parity = has_several_rings_ || (replica_count_ > 1 && choose_parity());
    pb::JobRequest request = make_generate_request("input", record_count, has_parity ? 0 : replica_count_);
    request.mutable_generate()->set_parity(has_parity);
    cluster_.run_job(request);
    if (world_.choose_percent(35)) add_history();
    for (std::size_t index = 0; has_reserve_ && index < kSmallDatasetCount; ++index) {
      cluster_.run_job(make_generate_request(fmt::format("small{}", index), 1 + world_.choose(8),
                                             std::min(replica_count_, count_failure_domains())));
    }
    run_main_job();
    injector_.heal_all();
    check_outcomes();
    check_parity_repair();
    check_cleanup();
    cluster_.counters.merge(world_.path_counts);
    return cluster_.counters;
  }

 private:
  // Each rack is a merge group.
  void assign_racks() {
    const std::size_t rack_count = has_several_rings_ ? 2 + world_.choose(7) : 2;
    for (const auto& worker : world_.workers) {
      // The first two workers may share their failure domain.
      worker->rack = fmt::format("rack{}", worker->index / 2 % rack_count);
      cluster_.restart_worker(worker->index);
    }
    cluster_.run_for(1);
  }

  bool choose_parity() { return world_.workers.size() >= kMinParityWorkerCount && world_.choose_percent(40); }

  // Adds a sorted dataset to the inputs of the main job, which may also keep groups whole, or that dataset's bounds.
  void add_history() {
    const bool has_parity = replica_count_ > 1 && choose_parity();
    cluster_.run_job(make_generate_request("unsorted", 1 + world_.choose(100), /*replica_count=*/1));
    pb::JobRequest request = make_grouped_sort_request("", "unsorted", "history");
    request.mutable_sort()->set_parity(has_parity);
    request.mutable_sort()->set_replica_count(has_parity ? 0 : std::min(replica_count_, count_failure_domains()));
    if (cluster_.run_job(request).state() != pb::JobStatus::succeeded)
      throw InvariantViolation("a sort without faults has failed");
    pb::SortRequest& sort = *main_request_.mutable_sort();
    append_request_value("history", *sort.mutable_input(), *sort.mutable_inputs());
    if (world_.choose_percent(50)) sort.mutable_inputs()->SwapElements(0, 1);
    *sort.mutable_key() = request.sort().key();
    sort.set_group_prefix(world_.choose_percent(30) ? 1 : 0);
    if (world_.choose_percent(30)) sort.set_partition_like("history");
  }

  std::uint32_t count_failure_domains() const {
    std::set<std::string> domains;
    for (const auto& worker : world_.workers) domains.insert(worker->failure_domain);
    return domains.size();
  }

  // The client resubmits the job until it sees the result, while faults and other clients interfere.
  void run_main_job() {
    const std::size_t fault_percent = 3 + world_.choose(25);
    const std::size_t request_percent = world_.choose_percent(50) ? 0 : 15;
    const double fault_end_seconds = world_.seconds + 15;
    for (bool is_finished = false; !is_finished; cluster_.step()) {
      if (world_.seconds > kMaxHistorySeconds) throw InvariantViolation("the main job does not end");
      injector_.step(world_.seconds < fault_end_seconds ? fault_percent : 0);
      if (is_submitted_ && world_.seconds < fault_end_seconds && world_.choose_percent(request_percent)) send_request();
      if (world_.seconds < fault_end_seconds && has_reserve_ && world_.choose_percent(20)) submit_small_sort();
      renew_lease();
      cluster_.call_leader([&](Coordinator& leader) {
        if (!is_submitted_) leader.submit_job(main_request_);
        is_submitted_ = true;
        is_finished = leader.is_job_finished(kMainJobId);
      });
    }
  }

  // The sorts of one name wait for each other, and those of different names compete for the reserve.
  void submit_small_sort() {
    const std::string name = fmt::format("small{}", world_.choose(kSmallDatasetCount));
    pb::JobRequest request = make_sort_request("", name, name);
    request.mutable_sort()->set_replace(true);
    request.set_priority(static_cast<int>(world_.choose(3)));
    request.set_deadline_seconds(0.01 * static_cast<double>(world_.choose(2)));
    cluster_.call_leader([&](Coordinator& leader) { leader.submit_job(request); });
  }

  void send_request() {
    try {
      cluster_.call_leader([this](Coordinator& leader) { send_request_to(leader); });
    } catch (const Error&) {
      ++cluster_.counters["request_rejected"];
    }
  }

  void send_request_to(Coordinator& leader) {
    const std::string name = std::array{"input", "output", "other"}[world_.choose(3)];
    const std::string job_id = fmt::format("job{}", world_.choose(3));
    switch (world_.choose(9)) {
      case 0: {
        pb::JobRequest request = make_sort_request(job_id, name, world_.choose_percent(50) ? "output" : "other");
        request.mutable_sort()->set_replace(world_.choose_percent(50));
        request.set_priority(static_cast<int>(world_.choose(3)));
        request.set_deadline_seconds(static_cast<double>(world_.choose(2)));
        leader.submit_job(request);
        break;
      }
      case 1: {
        const bool has_parity = choose_parity();
        pb::JobRequest request = make_generate_request(name, world_.choose(40), has_parity ? 0 : 1);
        request.mutable_generate()->set_parity(has_parity);
        request.mutable_generate()->set_replace(true);
        leader.submit_job(request);
        break;
      }
      case 2:
        return put_dataset(leader, name);
      case 3:
        check_status(leader.cancel_job(world_.choose_percent(40) ? kMainJobId : job_id));
        break;
      case 4:
        leader.remove_dataset(name);
        break;
      case 5:
        if (lease_) return release_lease(leader);
        lease_ = leader.acquire_lease(name);
        cluster_.store.leased_dataset_ids = {lease_->manifest().header().dataset_id()};
        break;
      case 6:
        if (has_one_faulty_worker_) break;
        return leader.set_node_draining(cluster_.get_worker(world_.choose(world_.workers.size())).name,
                                        world_.choose_percent(70));
      case 7:
        return check_status(leader.submit_job(main_request_));
      default:
        leader.list_datasets();
        leader.list_nodes();
        for (const pb::JobList list = leader.list_jobs(); const pb::JobStatus& status : list.jobs())
          check_status(status);
    }
  }

  void put_dataset(Coordinator& leader, const std::string& name) {
    pb::JobRequest request;
    request.mutable_put()->set_name(name);
    request.mutable_put()->set_record_size(kRecordSize);
    request.mutable_put()->set_parity(choose_parity());
    request.mutable_put()->set_replace(world_.choose_percent(50));
    const std::string job_id = leader.submit_job(request).job_id();
    const pb::PutCommitRequest commit = cluster_.upload_files(job_id, {3, 5, 2});
    const bool has_client_died = world_.choose_percent(25);
    if (!has_client_died) leader.commit_put(job_id, commit);
  }

  void renew_lease() {
    if (lease_) cluster_.call_leader([this](Coordinator& leader) { leader.renew_lease(lease_->lease_id()); });
  }

  void release_lease(Coordinator& leader) {
    cluster_.store.leased_dataset_ids.clear();
    const std::uint64_t lease_id = std::exchange(lease_, std::nullopt)->lease_id();
    const bool has_client_died = world_.choose_percent(50);
    if (!has_client_died) leader.release_lease(lease_id);
  }

  void check_status(const pb::JobStatus& status) const {
    // The key of the record. All jobs have one owner.
    const pb::JobRecord* record =
        cluster_.store.find_job(status.attempt() == 1 ? status.job_id() : format_job_reference(status));
    if (record == nullptr || (is_terminal_state(status.state()) && status.state() != record->status().state())) {
      throw InvariantViolation("P1: a client saw a state that the catalog does not have");
    }
    if (!(status.progress() >= 0 && status.progress() <= 1 && status.remaining_seconds() >= 0)) {
      throw InvariantViolation("progress or remaining time is out of range");
    }
  }

  void wait_for_all_jobs() {
    cluster_.run_until("all jobs end", [this] {
      const pb::JobList list = cluster_.get_leader().list_jobs();
      return std::ranges::all_of(list.jobs(), is_terminal_state, &pb::JobStatus::state);
    });
  }

  void check_outcomes() {
    cluster_.run_until("there is a leader", [] { return true; });
    if (lease_) release_lease(cluster_.get_leader());
    wait_for_all_jobs();
    for (const pb::JobList list = cluster_.get_leader().list_jobs(); const pb::JobStatus& status : list.jobs()) {
      check_status(status);
      const std::string& message = status.error().message();
      const bool has_failed_proof = message.find("proof failed") != std::string::npos;
      cluster_.counters["proof_failed"] += has_failed_proof ? 1 : 0;
      const bool is_unexplained =
          (has_failed_proof && !injector_.has_injected("dropped_record")) ||
          (status.counters().contains("no_progress_timeout") && !injector_.has_injected("hang")) ||
          (has_one_faulty_worker_ && status.job_id() == kMainJobId && status.state() == pb::JobStatus::failed &&
           status.error().code() != static_cast<std::uint32_t>(ErrorCode::kRefused));
      if (is_unexplained) throw InvariantViolation(fmt::format("job {} failed: {}", status.job_id(), message));
    }
    const pb::JobStatus::State state = cluster_.get_leader().get_job_status(kMainJobId).state();
    ++cluster_
          .counters[(has_one_faulty_worker_ ? "one_faulty_worker_main_" : "main_") + pb::JobStatus::State_Name(state)];
  }

  // After a successful repair, each file with parity can be rebuilt without its own domain and any other.
  void check_parity_repair() {
    const auto has_parity = [](const auto& entry) { return entry.second.header().parity_count() > 0; };
    if (std::ranges::none_of(world_.manifests, has_parity)) return;
    // A worker that is still restarting would miss the confirmation that finds its corrupt files.
    cluster_.run_for(2 * kFailureTimeoutSeconds);
    pb::JobRequest request;
    request.mutable_repair();
    if (cluster_.run_job(request).state() != pb::JobStatus::succeeded) return;
    for (const auto& [dataset_id, manifest] : world_.manifests) {
      if (manifest.header().parity_count() == 0 ||
          cluster_.store.entries.contains(make_catalog_key(kRetiredPrefix, dataset_id)))
        continue;
      for (const auto& worker : world_.workers) check_survival(manifest, worker->failure_domain);
      ++cluster_.counters["parity_repair_checked"];
    }
  }

  void check_survival(const pb::Manifest& manifest, const std::string& lost_domain) const {
    for (const pb::Partition& partition : manifest.partitions()) {
      for (const pb::DataFile& file : partition.files()) {
        const std::string& domain = world_.get_worker(file.replicas(0).worker()).failure_domain;
        const auto is_readable = [&](const pb::DataFile& other) {
          return std::ranges::any_of(other.replicas(), [&](const pb::Replica& replica) {
            const ModelWorker& holder = world_.get_worker(replica.worker());
            return holder.failure_domain != lost_domain && holder.failure_domain != domain &&
                   holder.can_read(replica.disk_index(), manifest.header().dataset_id(), other.id());
          });
        };
        if (!can_rebuild_file(manifest, file, is_readable)) {
          throw InvariantViolation("a repaired file would not survive two lost domains");
        }
      }
    }
  }

  void check_cleanup() {
    cluster_.get_leader().expire_datasets("", 0, 0, /*dry_run=*/false);
    cluster_.run_until("no file, task or manifest is left", [this] {
      return world_.manifests.empty() && std::ranges::all_of(world_.workers, [](const auto& worker) {
               return worker->count_files() + worker->count_tasks() == 0;
             });
    });
  }

  const bool has_several_rings_;
  const bool has_reserve_;
  pb::JobRequest main_request_;
  SimulatedCluster cluster_;
  World& world_;
  const std::uint32_t replica_count_;
  // Faults hit only the coordinator and one worker, whose files all have another replica or parity, so the sort must
  // succeed.
  const bool has_one_faulty_worker_;
  FaultInjector injector_;
  bool is_submitted_ = false;
  std::optional<pb::ReadLease> lease_;
};

}  // namespace

Counters run_fault_history(std::uint64_t seed, pb::ExchangeRoute route, ClusterSize size) {
  return FaultHistory(seed, route, size).run();
}

}  // namespace pipesort::coordinator::simulation
