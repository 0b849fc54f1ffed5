#include "coordinator/core/membership.h"

#include <algorithm>
#include <utility>

#include "coordinator/core/worker_identities.h"
#include "coordinator/health/slow_parts.h"
#include "io/disk/disk_limits.h"
#include "storage/files/damage_log.h"
#include "util/name.h"
#include "util/overload.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxWorkerCount = 16384;
constexpr std::size_t kMaxSupersededCount = 8;
constexpr std::size_t kMaxFormerDiskCount = 256;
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

// Returns the ID that the worker has stored for itself.
std::optional<std::uint64_t> find_membership_id(const pb::Registration& registration) {
  const pb::WorkerNames& names = registration.worker_names();
  const auto index = static_cast<int>(std::ranges::find(names.names(), registration.worker()) - names.names().begin());
  if (index >= std::min(names.names_size(), names.membership_ids_size())) return std::nullopt;
  return names.membership_ids(index);
}

}  // namespace

Membership::Membership(TermState& term, const std::vector<pb::WorkerRecord>& records,
                       const std::vector<pb::WorkerRecord>& removed_records)
    : term_(term) {
  for (const pb::WorkerRecord& record : removed_records)
    removed_workers_.emplace(record.name(), record.membership_id());
  for (const pb::WorkerRecord& record : records) {
    WorkerInfo& worker = workers_[record.name()];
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
    sessions_[record.name()].membership_id = record.membership_id();
    sessions_[record.name()].former_disk_ids.assign(record.former_disk_ids().begin(), record.former_disk_ids().end());
    sessions_[record.name()].superseded_incarnations.assign(record.superseded_incarnations().begin(),
                                                            record.superseded_incarnations().end());
    for (const pb::DamagedFile& file : record.damaged_files()) {
      worker.bad_file_ids.insert(file.file_id());
      worker.damaged_files[file.file_id()] = file;
      sessions_[record.name()].unreported_damage_ids.insert(file.file_id());
    }
    if (record.is_live()) awaited_names_.insert(record.name());
    if (record.is_live() || record.is_missing()) missing_names_.insert(record.name());
  }
}

void Membership::erase_missing_worker(const std::string& name) {
  missing_names_.erase(name);
  if (confirmation_count_ <= missing_names_.size()) return;
  for (const std::string& missing_name : std::exchange(missing_names_, {})) {
    if (!is_awaited(missing_name)) changed_names_.insert(missing_name);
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

std::optional<std::string> Membership::find_successor_prefix(const pb::Registration& registration) const {
  const auto known = std::ranges::find(registration.known_leaders(), term_.catalog_id, &pb::StoredLeader::catalog_id);
  if (known == registration.known_leaders().end() || known->successor_prefix().empty() ||
      known->successor_prefix() == term_.options.catalog_prefix) {
    return std::nullopt;
  }
  return known->successor_prefix();
}

void Membership::require_current_prefix() const {
  if (!has_any_registration_ && !prefix_refusal_.empty()) throw UnavailableError("{}", prefix_refusal_);
}

const WorkerInfo& Membership::register_worker(ConnectionId connection, const pb::Registration& registration) {
  const std::string& name = registration.worker();
  validate_name("worker name", name);
  if (registration.incarnation() == 0 || registration.disks_size() > io::kMaxDiskCount) {
    throw InvalidInputError("worker {} has incarnation={} and disk_count={}, expected nonzero and at most {}", name,
                            registration.incarnation(), registration.disks_size(), io::kMaxDiskCount);
  }
  if (!workers_.contains(name) && workers_.size() >= kMaxWorkerCount) {
    throw RefusedError("worker {} would exceed max_worker_count={}", name, kMaxWorkerCount);
  }
  if (const std::optional<std::string> prefix = find_successor_prefix(registration)) {
    prefix_refusal_ = fmt::format(
        "worker {} has left catalog_prefix={} for a catalog that was restored under catalog_prefix={}: configure that "
        "on this coordinator, or back this catalog up and restore it under a new prefix",
        name, term_.options.catalog_prefix, *prefix);
    throw RefusedError("{}", prefix_refusal_);
  }
  if (!std::exchange(has_any_registration_, true)) {
    for (const std::string& awaited : awaited_names_) sessions_.at(awaited).received_seconds = term_.get_seconds();
  }
  if (is_awaited(name) || (workers_.contains(name) && workers_.at(name).is_live)) check_name_conflict(registration);
  if (workers_.contains(name) && workers_.at(name).incarnation == 0) ++confirmation_count_;
  erase_missing_worker(name);
  Session& session = sessions_[name];
  if (!workers_.contains(name)) {
    // A worker that is newer than a backup keeps its ID. Each new worker increments the version, so no other ID
    // repeats.
    const std::optional<std::uint64_t> stored_id = find_membership_id(registration);
    const bool keeps_id = stored_id && !removed_workers_.contains({name, *stored_id});
    session.membership_id = keeps_id ? *stored_id : term_.catalog_id ^ term_.catalog_version;
  }
  close_connection(session);
  session.connection = connection;
  session.refused_incarnation = 0;
  session.has_current_names = false;
  session.has_standby = registration.has_standby();
  session.received_seconds = term_.get_seconds();

  WorkerInfo& worker = workers_[name];
  workers_by_connection_[connection] = &worker;
  const std::string previous_record = make_record(worker, awaited_names_.erase(name) > 0).SerializeAsString();
  if (is_other_machine(worker, registration)) {
    worker.displaced_address = worker.address;
    term_.record_event("", "worker_displaced",
                       fmt::format("worker {} at address={} has none of the disks that it had at address={}", name,
                                   registration.address(), worker.address));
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
  replace_incarnation(worker, registration.incarnation());
  update_disks(worker, registration.disks());
  if (make_record(worker, false).SerializeAsString() != previous_record) changed_names_.insert(name);
  ++version_;
  pb::CoordinatorMessage response = permissions_;
  send(name, response);
  return worker;
}

// Disks that have never seen a leader, at the worker's address, are the new disks of the same machine.
bool Membership::is_other_machine(const WorkerInfo& worker, const pb::Registration& registration) const {
  return std::ranges::any_of(worker.disks, &pb::DiskStatus::disk_id) && !has_common_disk(worker, registration) &&
         registration.incarnation() != worker.incarnation &&
         (registration.address() != worker.address ||
          (!registration.known_leaders().empty() && !has_disks_newer_than_backup(registration)));
}

// Such disks know the worker's membership from a previous catalog, and no worker of this one has ever had them. They
// may be those of any other member that they list.
bool Membership::has_disks_newer_than_backup(const pb::Registration& registration) const {
  if (std::ranges::count(registration.known_leaders(), term_.catalog_id, &pb::StoredLeader::catalog_id) > 0)
    return false;
  if (find_membership_id(registration) != sessions_.at(registration.worker()).membership_id) return false;
  const pb::WorkerNames& names = registration.worker_names();
  for (int index = 0; index < std::min(names.names_size(), names.membership_ids_size()); ++index) {
    const auto member = workers_.find(names.names(index));
    if (member == workers_.end() || member->second.disks.empty() ||
        sessions_.at(member->first).membership_id != names.membership_ids(index)) {
      return false;
    }
  }
  return std::ranges::none_of(workers_, [&](const auto& entry) {
    const std::deque<std::uint64_t>& former_ids = sessions_.at(entry.first).former_disk_ids;
    return has_common_disk(entry.second, registration) ||
           std::ranges::any_of(registration.disks(), [&](const pb::DiskStatus& disk) {
             return std::ranges::count(former_ids, disk.disk_id()) > 0;
           });
  });
}

// A restart has the address or a disk of the live worker, but so may a second machine. It is therefore accepted only
// after the connection has closed, or has missed several heartbeats, as that of a crashed machine does.
void Membership::check_name_conflict(const pb::Registration& registration) {
  const std::string& name = registration.worker();
  if (std::ranges::count(sessions_.at(name).superseded_incarnations, registration.incarnation()) > 0) {
    throw RefusedError("worker {} at address={} has incarnation={}, but another process with this name is live", name,
                       registration.address(), format_id(registration.incarnation()));
  }
  const WorkerInfo& connected = workers_.at(name);
  // The records of releases up to 0.4.1 have no disk IDs.
  const bool has_unknown_disks = is_awaited(name) && std::ranges::none_of(connected.disks, &pb::DiskStatus::disk_id);
  if (has_common_disk(connected, registration) || has_unknown_disks || registration.address() == connected.address) {
    Session& session = sessions_.at(name);
    const bool is_silent = term_.get_seconds() - session.received_seconds >= get_timeout_seconds(session) / 2;
    if (!is_connected(name) || is_silent || registration.incarnation() == connected.incarnation) return;
    session.refused_incarnation = registration.incarnation();
  }
  throw RefusedError(
      "the worker at address={} has name={}, which the live worker at address={} uses: set a unique name",
      registration.address(), name, connected.address);
}

void Membership::Session::supersede_incarnation(std::uint64_t incarnation) {
  superseded_incarnations.push_back(incarnation);
  if (superseded_incarnations.size() > kMaxSupersededCount) superseded_incarnations.pop_front();
}

void Membership::replace_incarnation(WorkerInfo& worker, std::uint64_t incarnation) {
  Session& session = sessions_.at(worker.name);
  std::erase(session.superseded_incarnations, incarnation);
  const std::uint64_t previous = std::exchange(worker.incarnation, incarnation);
  const std::string description =
      fmt::format("worker {} at address={} has incarnation={}", worker.name, worker.address, format_id(incarnation));
  if (previous == 0 || previous == incarnation) {
    term_.record_event("", previous == 0 ? "worker_registered" : "worker_reconnected", description);
    return;
  }
  term_.record_event("", "worker_restarted", description);
  session.supersede_incarnation(previous);
  // An operator may have repaired the disks. The inventory decides about the damaged files.
  std::erase_if(worker.bad_file_ids, [&](std::uint64_t file_id) { return !worker.damaged_files.contains(file_id); });
  worker.import_failures.clear();
  worker.usage.Clear();
  worker.load = {};
}

void Membership::apply_heartbeat(ConnectionId connection, const pb::Heartbeat& heartbeat) {
  WorkerInfo& worker = *workers_by_connection_.at(connection);
  Session& session = sessions_.at(worker.name);
  session.received_seconds = term_.get_seconds();
  if (session.refused_incarnation != 0) {
    session.supersede_incarnation(std::exchange(session.refused_incarnation, 0));
    changed_names_.insert(worker.name);
  }
  // The comparison also rejects NaN.
  session.delay_seconds = heartbeat.delay_seconds() > 0 ? heartbeat.delay_seconds() : 0;
  if (!heartbeat.disks().empty()) update_disks(worker, heartbeat.disks());
  if (heartbeat.has_hardware()) worker.hardware = heartbeat.hardware();
  if (heartbeat.has_load()) worker.load.add_report(heartbeat.load(), heartbeat.usage());
  if (heartbeat.has_usage()) {
    worker.usage = heartbeat.usage();
    worker.usage_seconds = term_.get_seconds();
    uplink_rate_corrector_.raise_rates(workers_, worker.usage_seconds);
  }
}

void Membership::update_disks(WorkerInfo& worker, const google::protobuf::RepeatedPtrField<pb::DiskStatus>& disks) {
  for (const pb::DiskStatus& disk : worker.disks) {
    if (disk.disk_id() == 0 || std::ranges::count(disks, disk.disk_id(), &pb::DiskStatus::disk_id) > 0) continue;
    std::deque<std::uint64_t>& former_ids = sessions_.at(worker.name).former_disk_ids;
    std::erase(former_ids, disk.disk_id());
    former_ids.push_back(disk.disk_id());
    if (former_ids.size() > kMaxFormerDiskCount) former_ids.pop_front();
  }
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
    ++version_;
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
    if (workers_.at(name).is_live) delays.push_back(session.delay_seconds);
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
    if (workers_.at(name).is_live) received_seconds = std::max(received_seconds, session.received_seconds);
  }
  const double timeout_count = (term_.get_seconds() - received_seconds) / term_.options.failure_timeout_seconds;
  return timeout_count >= kMinIsolationTimeoutFactor && timeout_count < kMaxTimeoutFactor - 1;
}

std::vector<std::string> Membership::detect_failures() {
  const double now = term_.get_seconds();
  if (!has_any_registration_ && now < kMaxTimeoutFactor * term_.options.failure_timeout_seconds) return {};
  if (may_be_isolated()) isolation_seconds_ = now;
  std::vector<std::string> lost_names;
  for (auto& [name, session] : sessions_) {
    const double timeout_seconds = get_timeout_seconds(session);
    if (now - session.received_seconds < timeout_seconds) continue;
    if (session.has_standby && session.connection != 0 &&
        now - isolation_seconds_ < term_.options.failure_timeout_seconds) {
      continue;
    }
    if (!std::exchange(workers_.at(name).is_live, false) && awaited_names_.erase(name) == 0) continue;
    workers_.at(name).lost_seconds = now;
    close_connection(session);
    mark_changed(name);
    term_.record_event("", "worker_lost",
                       fmt::format("worker {} sent nothing for {:.3g} s, with failure_timeout={} s", name,
                                   timeout_seconds, term_.options.failure_timeout_seconds));
    lost_names.push_back(name);
  }
  return lost_names;
}

void Membership::mark_changed(const std::string& name) {
  changed_names_.insert(name);
  ++version_;
}

void Membership::stage_changed_records() {
  for (const std::string& name : std::exchange(changed_names_, {})) {
    const std::string key = make_catalog_key(kWorkerPrefix, name);
    if (const auto entry = workers_.find(name); entry != workers_.end()) {
      pb::WorkerRecord record = make_record(entry->second, is_awaited(name));
      record.set_membership_id(sessions_.at(name).membership_id);
      record.set_is_missing(!record.is_live() && missing_names_.contains(name));
      const std::deque<std::uint64_t>& former_ids = sessions_.at(name).former_disk_ids;
      record.mutable_former_disk_ids()->Add(former_ids.begin(), former_ids.end());
      const std::deque<std::uint64_t>& superseded = sessions_.at(name).superseded_incarnations;
      record.mutable_superseded_incarnations()->Add(superseded.begin(), superseded.end());
      for (const auto& [file_id, file] : entry->second.damaged_files) {
        if (entry->second.has_bad_blocks(file_id)) *record.add_damaged_files() = file;
      }
      term_.catalog.put(key, record);
    } else {
      term_.catalog.erase(key);
    }
  }
}

void Membership::announce_worker_names() {
  if (!std::ranges::equal(workers_, announced_names_, {}, &WorkerMap::value_type::first)) {
    announced_names_.clear();
    for (auto& [name, session] : sessions_) {
      announced_names_.push_back(name);
      session.has_current_names = false;
    }
  }
  pb::CoordinatorMessage message;
  message.mutable_worker_names()->set_catalog_id(term_.catalog_id);
  message.mutable_worker_names()->mutable_names()->Add(announced_names_.begin(), announced_names_.end());
  for (const auto& [name, session] : sessions_)
    message.mutable_worker_names()->add_membership_ids(session.membership_id);
  for (auto& [name, session] : sessions_) {
    if (!std::exchange(session.has_current_names, true)) send(name, message);
  }
}

std::vector<Membership::MembershipKey> Membership::list_unknown_workers(const pb::WorkerNames& names) const {
  if (names.catalog_id() == term_.catalog_id) return {};
  std::vector<MembershipKey> keys;
  for (int index = 0; index < std::min(names.names_size(), names.membership_ids_size()); ++index) {
    MembershipKey key(names.names(index), names.membership_ids(index));
    if (!workers_.contains(key.first) && !removed_workers_.contains(key)) keys.push_back(std::move(key));
  }
  return keys;
}

void Membership::stage_removal(const MembershipKey& key) {
  removed_workers_.insert(key);
  pb::WorkerRecord record;
  record.set_name(key.first);
  record.set_membership_id(key.second);
  term_.catalog.put(make_catalog_key(kRemovedWorkerPrefix, key.first + "/" + format_id(key.second)), record);
}

void Membership::stage_foreign_workers(const pb::WorkerNames& names) {
  if (may_catalog_be_outdated()) return;
  for (const MembershipKey& key : list_unknown_workers(names)) stage_removal(key);
}

void Membership::adopt_workers(const pb::WorkerNames& names) {
  for (const auto& [name, membership_id] : list_unknown_workers(names)) {
    if (workers_.size() >= kMaxWorkerCount) return;
    workers_[name].name = name;
    sessions_[name].membership_id = membership_id;
    mark_changed(name);
    term_.record_event("", "worker_adopted",
                       fmt::format("worker {} was a member before the catalog was restored", name));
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
  for (const auto& [name, worker] : workers_) send(name, message);
}

void Membership::set_revocations(pb::Revocations revocations) {
  pb::CoordinatorMessage message;
  *message.mutable_revocations() = *permissions_.mutable_revocations() = std::move(revocations);
  for (const auto& [name, worker] : workers_) send(name, message);
}

void Membership::set_active_leases(pb::ActiveLeases leases) {
  pb::CoordinatorMessage message;
  *message.mutable_active_leases() = *permissions_.mutable_active_leases() = std::move(leases);
  for (const auto& [name, worker] : workers_) send(name, message);
}

void Membership::set_replica_bad(const std::string& name, std::uint64_t file_id, bool is_bad) {
  const auto entry = workers_.find(name);
  if (entry == workers_.end()) return;
  std::set<std::uint64_t>& bad_file_ids = entry->second.bad_file_ids;
  if (is_bad ? bad_file_ids.insert(file_id).second : bad_file_ids.erase(file_id) > 0) ++version_;
  if (is_bad) return;
  entry->second.import_failures.erase(file_id);
  if (entry->second.has_bad_blocks(file_id)) changed_names_.insert(name);
  entry->second.damaged_files.erase(file_id);
}

bool Membership::record_damage(const std::string& name, const pb::DamagedFile& file) {
  WorkerInfo& worker = get_worker(name);
  worker.bad_file_ids.insert(file.file_id());
  mark_changed(name);
  const auto [entry, is_new] = worker.damaged_files.try_emplace(file.file_id());
  // A worker with a full or read-only disk reports only the ranges that it has met since its start.
  entry->second = storage::merge_damaged_ranges(file, entry->second);
  return sessions_.at(name).unreported_damage_ids.erase(file.file_id()) > 0 || is_new;
}

void Membership::record_import_failure(const std::string& name, const pb::FileResult& result) {
  WorkerInfo& worker = get_worker(name);
  if (!worker.bad_file_ids.contains(result.file_id())) return;
  worker.import_failures[result.file_id()] = {result.failure(), result.is_damaged()};
}

WorkerInfo& Membership::get_worker(const std::string& name) {
  const auto entry = workers_.find(name);
  if (entry == workers_.end()) throw NotFoundError("worker {:?} is not known", name);
  return entry->second;
}

void Membership::set_slowness(const std::string& name, const std::optional<pb::Slowness>& slowness) {
  get_worker(name).slowness = slowness;
  mark_changed(name);
  if (slowness) {
    term_.record_event("", "worker_slow", fmt::format("worker {} {}", name, describe_slowness(*slowness)));
  } else {
    term_.record_event("", "worker_recovered", fmt::format("worker {} is no longer slow", name));
  }
}

void Membership::set_draining(const std::string& name, bool is_draining) {
  get_worker(name).is_draining = is_draining;
  if (!is_draining) get_worker(name).displaced_address.clear();
  mark_changed(name);
}

void Membership::forget_worker(const std::string& name) {
  if (get_worker(name).is_live || is_awaited(name)) {
    throw RefusedError("worker {} is not down: stop it, and wait for failure_timeout={} s", name,
                       term_.options.failure_timeout_seconds);
  }
  mark_changed(name);
  stage_removal({name, sessions_.at(name).membership_id});
  erase_missing_worker(name);
  sessions_.erase(name);
  workers_.erase(name);
  // Even if it registers again at once, the others must get the version of that commit.
  announced_names_.clear();
}

}  // namespace pipesort::coordinator
