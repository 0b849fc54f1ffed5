#include "coordinator/simulation/simulated_cluster.h"

#include <algorithm>
#include <cstdlib>

#include "util/error.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::size_t kDiskCount = 2;
constexpr double kMaxWaitSeconds = 600;
// NOLINTNEXTLINE(concurrency-mt-unsafe): read before main.
const bool kPrintsEvents = std::getenv("PIPESORT_SIMULATION_LOG") != nullptr;

}  // namespace

CoordinatorOptions make_short_timeouts() {
  return {.failure_timeout_seconds = kFailureTimeoutSeconds,
          .input_wait_seconds = 6,
          .no_progress_timeout_seconds = 30,
          .repair_delay_seconds = 4,
          .lease_ttl_seconds = 5};
}

pb::JobRequest make_generate_request(const std::string& name, std::uint64_t record_count, std::uint32_t replica_count) {
  pb::JobRequest request;
  request.mutable_generate()->set_name(name);
  request.mutable_generate()->set_record_count(record_count);
  request.mutable_generate()->set_record_size(kRecordSize);
  request.mutable_generate()->set_seed(record_count);
  request.mutable_generate()->set_replica_count(replica_count);
  return request;
}

pb::JobRequest make_sort_request(const std::string& job_id, const std::string& input, const std::string& output) {
  pb::JobRequest request;
  request.set_job_id(job_id);
  request.mutable_sort()->set_input(input);
  request.mutable_sort()->set_output(output);
  return request;
}

pb::JobRequest make_grouped_sort_request(const std::string& job_id, const std::string& input,
                                         const std::string& output) {
  pb::JobRequest request = make_sort_request(job_id, input, output);
  request.mutable_sort()->add_key()->set_length(1);
  request.mutable_sort()->set_group_prefix(1);
  return request;
}

SimulatedCluster::SimulatedCluster(std::uint64_t seed, std::size_t worker_count, const CoordinatorOptions& options,
                                   double disk_bytes_per_second)
    : world(seed),
      store(world,
            [this](const ModelWorker& worker) {
              return worker.incarnation != 0 && links_[worker.index].registered_incarnation == worker.incarnation;
            }),
      options_(options),
      links_(worker_count) {
  world.disk_bytes_per_second = disk_bytes_per_second;
  for (std::size_t index = 0; index < worker_count; ++index) {
    world.workers.emplace_back(std::make_unique<ModelWorker>(world, index, kDiskCount))->start_process();
  }
  run_until("all workers register", [&] { return counters["worker_registered"] >= worker_count; });
}

void SimulatedCluster::step() {
  world.seconds += kStepSeconds;
  if (!leader_ && world.seconds >= election_seconds_) {
    try {
      leader_ = std::make_unique<Coordinator>(store, *this, ++leader_revision_, options_);
    } catch (const catalog::LeadershipLost&) {
      ++counters["commit_interrupted"];
    }
  }
  for (int substep = 0; substep < kSubstepCount; ++substep) {
    for (const std::unique_ptr<ModelWorker>& worker : world.workers) worker->run_rounds();
  }
  for (std::size_t index = 0; index < links_.size(); ++index) step_worker(get_worker(index), links_[index]);
  call_leader([this](Coordinator& leader) {
    leader.update_cluster_delay(leader_delay_seconds);
    leader.handle_tick();
  });
}

void SimulatedCluster::step_worker(ModelWorker& worker, Link& link) {
  // A message waits for the next step now and then, but never twice.
  const bool is_delayed = static_cast<std::int64_t>(world.seconds / kStepSeconds) % 2 == 0 && world.choose_percent(30);
  if (worker.is_executing()) {
    for (; !is_delayed && !link.to_worker.empty(); link.to_worker.pop_front())
      worker.handle_message(link.to_worker.front());
    if (link.is_closed && link.to_worker.empty()) break_connection(worker.index, /*is_reset=*/false);
    worker.run_dataset_tasks();
    if (link.connection == 0 && leader_ && !link.is_partitioned) {
      link.connection = ++last_connection_;
      link.to_leader.push_back(worker.make_registration());
    } else if (link.connection != 0) {
      if (std::optional<pb::WorkerMessage> heartbeat = worker.make_heartbeat())
        link.to_leader.push_back(std::move(*heartbeat));
    }
  }
  if (!is_delayed) deliver_to_leader(link);
}

void SimulatedCluster::deliver_to_leader(Link& link) {
  while (!link.is_closed && !link.to_leader.empty()) {
    const pb::WorkerMessage message = std::move(link.to_leader.front());
    link.to_leader.pop_front();
    if (message.has_registration()) link.registered_incarnation = message.registration().incarnation();
    call_leader([&](Coordinator& leader) { leader.handle_worker_message(link.connection, message); });
  }
}

void SimulatedCluster::run_for(double seconds) {
  for (const double end_seconds = world.seconds + seconds; world.seconds < end_seconds;) step();
}

void SimulatedCluster::run_until(const std::string& description, const std::function<bool()>& predicate) {
  for (const double end_seconds = world.seconds + kMaxWaitSeconds; !leader_ || !predicate(); step()) {
    if (world.seconds > end_seconds) throw InvariantViolation("timeout while waiting until " + description);
  }
}

pb::JobStatus SimulatedCluster::wait_for_job(const std::string& job_id) {
  run_until("job " + job_id + " ends", [&] { return leader_->is_job_finished(job_id); });
  return leader_->get_job_status(job_id);
}

pb::JobStatus SimulatedCluster::run_job(const pb::JobRequest& request) {
  return wait_for_job(leader_->submit_job(request).job_id());
}

pb::PutCommitRequest SimulatedCluster::upload_files(const std::string& job_id,
                                                    const std::vector<std::uint64_t>& record_counts) {
  pb::PutAllocationRequest request;
  request.mutable_record_counts()->Add(record_counts.begin(), record_counts.end());
  const pb::PutAllocation allocation = leader_->allocate_put_files(job_id, request);
  pb::PutCommitRequest commit;
  record::Tally tally;
  for (const pb::DataFile& allocated : allocation.files()) {
    Records& records = world.file_contents[allocated.id()];
    while (records.size() < allocated.record_count()) records.push_back(make_record(allocated.id(), records.size()));
    tally += get_file_tally(records);
    pb::DataFile& file = *commit.add_files() = allocated;
    file.clear_replicas();
    for (const pb::Replica& replica : allocated.replicas()) {
      ModelWorker& holder = world.get_worker(replica.worker());
      if (holder.is_executing() && holder.write_file(replica.disk_index(), allocation.dataset_id(), file.id())) {
        *file.add_replicas() = replica;
      }
    }
  }
  *commit.mutable_tally() = tally.to_message();
  return commit;
}

bool SimulatedCluster::call_leader(const std::function<void(Coordinator&)>& action) {
  if (!leader_) return false;
  try {
    action(*leader_);
    return true;
  } catch (const catalog::LeadershipLost&) {
    ++counters["commit_interrupted"];
    stop_leader(kStepSeconds * static_cast<double>(world.choose(8)));
    return false;
  }
}

void SimulatedCluster::stop_leader(double outage_seconds) {
  log_event("", "leader_stopped", "");
  leader_.reset();
  election_seconds_ = world.seconds + outage_seconds;
  for (Link& link : links_) {
    link.is_closed = link.connection != 0;
    link.registered_incarnation = 0;
  }
}

void SimulatedCluster::stop_worker(std::size_t index) {
  get_worker(index).stop_process();
  break_connection(index, /*is_reset=*/world.choose_percent(70));
}

void SimulatedCluster::stop_workers_together(const std::vector<std::size_t>& indexes) {
  for (const std::size_t index : indexes) {
    links_[index].to_leader.push_back(get_worker(index).make_heartbeat(/*is_forced=*/true).value());
    deliver_to_leader(links_[index]);
    stop_worker(index);
  }
}

void SimulatedCluster::restart_worker(std::size_t index) {
  stop_worker(index);
  get_worker(index).start_process();
}

void SimulatedCluster::set_worker_memory(std::uint64_t memory_bytes) {
  for (const auto& worker : world.workers) {
    worker->memory_bytes = memory_bytes;
    restart_worker(worker->index);
  }
  run_for(kFailureTimeoutSeconds);
}

void SimulatedCluster::break_connection(std::size_t index, bool is_reset) {
  Link& link = links_[index];
  if (is_reset && leader_ && link.connection != 0) leader_->handle_connection_closed(link.connection);
  link = {.is_partitioned = link.is_partitioned, .registered_incarnation = link.registered_incarnation};
}

void SimulatedCluster::set_control_partition(std::size_t index, bool is_partitioned) {
  if (is_partitioned) break_connection(index, /*is_reset=*/false);
  links_[index].is_partitioned = is_partitioned;
}

SimulatedCluster::Link* SimulatedCluster::find_link(ConnectionId connection) {
  const auto link = std::ranges::find(links_, connection, &Link::connection);
  return link == links_.end() || link->is_closed ? nullptr : &*link;
}

void SimulatedCluster::send_message(ConnectionId connection, const pb::CoordinatorMessage& message) {
  if (Link* link = find_link(connection)) link->to_worker.push_back(message);
}

void SimulatedCluster::close_connection(ConnectionId connection) {
  if (Link* link = find_link(connection)) link->is_closed = true;
}

void SimulatedCluster::log_event(const std::string& job_id, const std::string& kind, const std::string& message) {
  ++counters[kind];
  if (kPrintsEvents) fmt::print("{:7.2f} {} {} {}\n", world.seconds, job_id, kind, message);
}

}  // namespace pipesort::coordinator::simulation
