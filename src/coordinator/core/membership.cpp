#include "coordinator/core/membership.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/slow_parts.h"
#include "io/disk/disk_limits.h"
#include "util/name.h"
#include "util/overload.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxWorkerCount = 16384;
constexpr double kMinIsolationTimeoutFactor = 0.5;

pb::WorkerRecord make_record(const WorkerInfo& worker, bool is_awaited) {
  pb::WorkerRecord record;
  record.set_name(worker.name);
  record.set_address(worker.address);
  record.set_host(worker.host);
  record.set_version(worker.version);
  record.set_failure_domain(worker.failure_domain);
  record.set_rack(worker.rack);
  for (const pb::DiskStatus& disk : worker.disks) {
    record.add_disk_directories(disk.directory());
    record.add_disk_ids(disk.disk_id());
  }
  record.set_is_live(worker.is_live || is_awaited);
  record.set_is_draining(worker.is_draining);
  record.set_displaced_address(worker.displaced_address);
  if (worker.slowness) *record.mutable_slowness() = *worker.slowness;
  return record;
}

}  // namespace

Membership::Membership(TermState& term, const std::vector<pb::WorkerRecord>& records) : term_(term) {
  for (const pb::WorkerRecord& record : records) {
    WorkerInfo& worker = table_.workers[record.name()];
    worker.name = record.name();
    worker.address = record.address();
    worker.host = record.host();
    worker.version = record.version();
    worker.failure_domain = record.failure_domain();
    worker.rack = record.rack();
    worker.is_draining = record.is_draining();
    worker.displaced_address = record.displaced_address();
    if (record.has_slowness()) worker.slowness = record.slowness();
    for (const std::string& directory : record.disk_directories()) worker.disks.emplace_back().set_directory(directory);
    for (int index = 0; index < std::min(record.disk_ids_size(), record.disk_directories_size()); ++index) {
      worker.disks[index].set_disk_id(record.disk_ids(index));
    }
    sessions_.try_emplace(record.name());
    identities_.load_record(record);
    damage_.load_record(record);
    if (record.is_live()) awaited_names_.insert(record.name());
  }
}

bool Membership::is_connected(const std::string& name) const {
  const auto entry = sessions_.find(name);
  return entry != sessions_.end() && entry->second.connection != 0;
}

const WorkerInfo* Membership::find_worker(ConnectionId connection) const {
  const auto entry = workers_by_connection_.find(connection);
  return entry == workers_by_connection_.end() ? nullptr : entry->second;
}

const WorkerInfo& Membership::register_worker(ConnectionId connection, const pb::Registration& registration) {
  const std::string& name = registration.worker();
  validate_name("worker name", name);
  if (registration.incarnation() == 0 || registration.disks_size() > io::kMaxDiskCount) {
    throw InvalidInputError("worker {} has incarnation={} and disk_count={}, expected nonzero and at most {}", name,
                            registration.incarnation(), registration.disks_size(), io::kMaxDiskCount);
  }
  if (!table_.workers.contains(name) && table_.workers.size() >= kMaxWorkerCount) {
    throw RefusedError("worker {} would exceed max_worker_count={}", name, kMaxWorkerCount);
  }
  if (registered_names_.insert(name).second && registered_names_.size() == 1) {
    for (const std::string& awaited : awaited_names_) sessions_.at(awaited).received_seconds = term_.get_seconds();
  }
  Session& session = sessions_[name];
  WorkerInfo& worker = table_.workers[name];
  if (is_awaited(name) || worker.is_live) {
    const bool is_silent = term_.get_seconds() - session.received_seconds >= get_timeout_seconds(session) / 2;
    identities_.check_name_conflict(registration, /*is_responsive=*/is_connected(name) && !is_silent);
  }
  close_connection(session);
  session.connection = connection;
  session.has_standby = registration.has_standby();
  session.received_seconds = term_.get_seconds();
  workers_by_connection_[connection] = &worker;
  const std::string previous_record = make_record(worker, awaited_names_.erase(name) > 0).SerializeAsString();
  if (identities_.assign_name(worker, registration)) {
    damage_.clear_read_failures(name);
    worker.usage.Clear();
    worker.load = {};
  }
  worker.name = name;
  worker.address = registration.address();
  worker.host = registration.host();
  worker.version = registration.version();
  worker.failure_domain = registration.failure_domain();
  worker.rack = registration.rack();
  worker.process_id = registration.process_id();
  worker.hardware = registration.hardware();
  worker.is_live = true;
  update_disks(worker, registration.disks());
  if (make_record(worker, false).SerializeAsString() != previous_record) table_.changed_names.insert(name);
  ++table_.version;
  pb::CoordinatorMessage response = permissions_;
  send(name, response);
  return worker;
}

void Membership::apply_heartbeat(ConnectionId connection, const pb::Heartbeat& heartbeat) {
  WorkerInfo& worker = *workers_by_connection_.at(connection);
  Session& session = sessions_.at(worker.name);
  session.received_seconds = term_.get_seconds();
  identities_.handle_heartbeat(worker.name);
  // The comparison also rejects NaN.
  session.delay_seconds = heartbeat.delay_seconds() > 0 ? heartbeat.delay_seconds() : 0;
  if (!heartbeat.disks().empty()) update_disks(worker, heartbeat.disks());
  if (heartbeat.has_hardware()) worker.hardware = heartbeat.hardware();
  if (heartbeat.has_load()) worker.load.add_report(heartbeat.load(), heartbeat.usage());
  if (heartbeat.has_usage()) {
    worker.usage = heartbeat.usage();
    worker.usage_seconds = term_.get_seconds();
    uplink_rate_corrector_.raise_rates(table_.workers, worker.usage_seconds);
  }
}

void Membership::update_disks(WorkerInfo& worker, const google::protobuf::RepeatedPtrField<pb::DiskStatus>& disks) {
  worker.disks.resize(std::min(disks.size(), io::kMaxDiskCount));
  for (std::size_t index = 0; index < worker.disks.size(); ++index) {
    const bool was_usable = worker.is_disk_usable(index);
    const bool was_writable = worker.disks[index].write_failure().empty();
    const pb::DiskStatus& disk = worker.disks[index] = disks[static_cast<int>(index)];
    if (was_writable && !disk.write_failure().empty()) {
      term_.record_event("", "disk_read_only",
                         fmt::format("worker {} disk {}: {}", worker.name, index, disk.write_failure()));
    }
    if (was_usable == worker.is_disk_usable(index)) continue;
    ++table_.version;
    if (was_usable) {
      term_.record_event("", "disk_failed", fmt::format("worker {} disk {}: {}", worker.name, index, disk.failure()));
    }
  }
}

void Membership::remove_connection(ConnectionId connection) {
  const auto node = workers_by_connection_.extract(connection);
  if (node) sessions_.at(node.mapped()->name).connection = 0;
}

void Membership::close_connection(Session& session) {
  if (session.connection == 0) return;
  term_.environment.close_connection(session.connection);
  remove_connection(session.connection);
}

void Membership::discount_silence(double seconds) {
  for (auto& [name, session] : sessions_) {
    session.received_seconds = std::min(session.received_seconds + seconds, term_.get_seconds());
  }
}

double Membership::update_cluster_delay(double local_delay_seconds) {
  std::vector<double> delays;
  for (const auto& [name, session] : sessions_) {
    if (table_.workers.at(name).is_live) delays.push_back(session.delay_seconds);
  }
  cluster_delay_seconds_ = local_delay_seconds;
  if (delays.empty()) return cluster_delay_seconds_;
  const auto quartile = delays.begin() + (std::ssize(delays) - 1) * 3 / 4;
  std::ranges::nth_element(delays, quartile);
  cluster_delay_seconds_ = std::max(local_delay_seconds, *quartile);
  return cluster_delay_seconds_;
}

double Membership::get_timeout_seconds(const std::string& name) const {
  const auto entry = sessions_.find(name);
  return entry != sessions_.end() ? get_timeout_seconds(entry->second) : term_.options.failure_timeout_seconds;
}

double Membership::get_timeout_seconds(const Session& session) const {
  return extend_timeout(term_.options.failure_timeout_seconds, std::max(session.delay_seconds, cluster_delay_seconds_));
}

// A stall extends the time for which workers stay with a silent leader, and a leader that they cannot reach does not
// learn of it. It steps down only after one of them has tried a standby.
bool Membership::may_be_isolated() const {
  double received_seconds = 0;
  for (const auto& [name, session] : sessions_) {
    if (table_.workers.at(name).is_live) received_seconds = std::max(received_seconds, session.received_seconds);
  }
  const double timeout_count = (term_.get_seconds() - received_seconds) / term_.options.failure_timeout_seconds;
  return timeout_count >= kMinIsolationTimeoutFactor && timeout_count < kMaxTimeoutFactor - 1;
}

std::vector<std::string> Membership::detect_failures() {
  const double now = term_.get_seconds();
  if (!has_any_registration() && now < kMaxTimeoutFactor * term_.options.failure_timeout_seconds) return {};
  if (may_be_isolated()) isolation_seconds_ = now;
  std::vector<std::string> lost_names;
  for (auto& [name, session] : sessions_) {
    const double timeout_seconds = get_timeout_seconds(session);
    if (now - session.received_seconds < timeout_seconds) continue;
    if (session.has_standby && session.connection != 0 &&
        now - isolation_seconds_ < term_.options.failure_timeout_seconds) {
      continue;
    }
    if (!std::exchange(table_.workers.at(name).is_live, false) && awaited_names_.erase(name) == 0) continue;
    table_.workers.at(name).lost_seconds = now;
    close_connection(session);
    table_.mark_changed(name);
    term_.record_event("", "worker_lost",
                       fmt::format("worker {} sent nothing for {:.3g} s, with failure_timeout={} s", name,
                                   timeout_seconds, term_.options.failure_timeout_seconds));
    lost_names.push_back(name);
  }
  return lost_names;
}

void Membership::stage_changed_records() {
  for (const std::string& name : std::exchange(table_.changed_names, {})) {
    const std::string key = make_catalog_key(kWorkerPrefix, name);
    if (const auto entry = table_.workers.find(name); entry != table_.workers.end()) {
      pb::WorkerRecord record = make_record(entry->second, is_awaited(name));
      identities_.fill_record(record);
      damage_.fill_record(record);
      term_.catalog.put(key, record);
    } else {
      term_.catalog.erase(key);
    }
  }
}

void Membership::send(const std::string& name, pb::CoordinatorMessage& message) {
  if (!is_connected(name)) return;
  message.set_leader_revision(term_.leader_revision);
  message.set_catalog_id(term_.catalog_id);
  message.set_catalog_version(term_.catalog_version);
  message.set_failure_timeout_ms(static_cast<std::uint32_t>(term_.options.failure_timeout_seconds * 1000));
  term_.environment.send_message(sessions_.at(name).connection, message);
}

void Membership::stage_catalog_version() {
  const std::uint64_t version = term_.catalog_version + 1;
  pb::CatalogHeader header = make_catalog_header(term_.catalog_id, version);
  header.mutable_term_starts()->Add(term_.term_starts.begin(), term_.term_starts.end());
  term_.catalog.put(kCatalogHeaderKey, header);
  term_.catalog.run_after_commit([this, version] { term_.catalog_version = std::max(term_.catalog_version, version); });
}

void Membership::announce_catalog_version() {
  pb::CoordinatorMessage message;
  for (const auto& [name, worker] : table_.workers) send(name, message);
}

void Membership::set_listed_tokens(pb::ListedTokens tokens) {
  pb::CoordinatorMessage message;
  *message.mutable_listed_tokens() = *permissions_.mutable_listed_tokens() = std::move(tokens);
  for (const auto& [name, worker] : table_.workers) send(name, message);
}

void Membership::set_active_leases(pb::ActiveLeases leases) {
  pb::CoordinatorMessage message;
  *message.mutable_active_leases() = *permissions_.mutable_active_leases() = std::move(leases);
  for (const auto& [name, worker] : table_.workers) send(name, message);
}

void Membership::set_slowness(const std::string& name, const std::optional<pb::Slowness>& slowness) {
  table_.get_worker(name).slowness = slowness;
  table_.mark_changed(name);
  if (slowness) {
    term_.record_event("", "worker_slow", fmt::format("worker {} {}", name, describe_slowness(*slowness)));
  } else {
    term_.record_event("", "worker_recovered", fmt::format("worker {} is no longer slow", name));
  }
}

void Membership::set_draining(const std::string& name, bool is_draining) {
  table_.get_worker(name).is_draining = is_draining;
  if (!is_draining) table_.get_worker(name).displaced_address.clear();
  table_.mark_changed(name);
}

void Membership::forget_worker(const std::string& name) {
  if (table_.get_worker(name).is_live || is_awaited(name)) {
    throw RefusedError("worker {} is not down: stop it, and wait for failure_timeout={} s", name,
                       term_.options.failure_timeout_seconds);
  }
  table_.mark_changed(name);
  identities_.forget_worker(name);
  sessions_.erase(name);
  table_.workers.erase(name);
}

}  // namespace pipesort::coordinator
