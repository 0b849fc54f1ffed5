#include "catalog/leadership.h"

#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/logging.h"

namespace pipesort::catalog {
namespace {

// Leaves time to try three endpoints before the lease expires.
Seconds get_request_timeout(std::chrono::seconds ttl) { return Seconds(ttl) / 4; }

constexpr int kRenewalsPerTtl = 10;

}  // namespace

Leadership::Leadership(const CatalogOptions& options, EtcdEntry leader_entry, Clock::time_point lease_start)
    : leader_entry_(std::move(leader_entry)),
      ttl_(options.election_timeout),
      client_(options.etcd, get_request_timeout(ttl_)),
      deadline_(lease_start + ttl_),
      renewal_thread_([this](const std::stop_token& stop) { renew_until_expired(stop); }) {}

Leadership::~Leadership() {
  renewal_thread_.request_stop();
  renewal_thread_.join();
  try {
    client_.revoke_lease(leader_entry_.lease_id);
  } catch (const Error& error) {
    spdlog::warn("lease_revocation_failed error={}", quote_log_value(error.what()));
  }
}

bool Leadership::is_valid() const {
  const MutexLock lock(mutex_);
  return Clock::now() < deadline_;
}

void Leadership::renew_until_expired(const std::stop_token& stop) {
  while (sleep_unless_stopped(Seconds(ttl_) / kRenewalsPerTtl, stop) && is_valid()) {
    wait_for_log_writes();
    const Clock::time_point start = Clock::now();
    try {
      // etcd 3.4 can report the renewal of a revoked lease as successful, so the key is checked too.
      const bool is_renewed = client_.renew_lease(leader_entry_.lease_id);
      const std::optional<EtcdEntry> entry = client_.get(leader_entry_.key);
      const bool is_leader = is_renewed && entry && entry->create_revision == leader_entry_.create_revision;
      const MutexLock lock(mutex_);
      // A late answer must not revive a term that another thread has begun to end.
      if (Clock::now() < deadline_) deadline_ = is_leader ? start + ttl_ : start;
    } catch (const Error& error) {
      spdlog::warn("lease_renewal_failed error={}", quote_log_value(error.what()));
    }
  }
}

LeaderElection::LeaderElection(CatalogOptions options, std::string identity)
    : options_(std::move(options)), identity_(std::move(identity)), client_(options_.etcd, options_.election_timeout) {}

std::unique_ptr<Leadership> LeaderElection::try_campaign() {
  const std::string key = options_.prefix + "leader";
  const std::optional<EtcdEntry> leader = client_.get(key);
  other_leader_ = leader && leader->value != identity_ ? std::optional(leader->value) : std::nullopt;
  if (leader) {
    const bool is_predecessor = last_lease_id_ == 0 && leader->value == identity_;
    if (!is_predecessor && leader->lease_id != last_lease_id_) return nullptr;
    client_.revoke_lease(leader->lease_id);
  }
  const Clock::time_point lease_start = Clock::now();
  last_lease_id_ = client_.create_lease(options_.election_timeout);
  EtcdEntry winner = client_.create(key, identity_, last_lease_id_);
  if (winner.lease_id != last_lease_id_) {
    other_leader_ = winner.value;
    return nullptr;
  }
  try {
    return std::make_unique<Leadership>(options_, std::move(winner), lease_start);
  } catch (const CertificateLoadError&) {
    // Otherwise this process would win each later election too.
    client_.revoke_lease(last_lease_id_);
    throw;
  }
}

}  // namespace pipesort::catalog
