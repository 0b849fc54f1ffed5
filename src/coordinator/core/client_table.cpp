#include "coordinator/core/client_table.h"

#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

// A revocation also covers the tokens that are created until its time has come.
constexpr std::int64_t kMaxClockSkewMs = std::int64_t{24} * 3600 * 1000;

constexpr std::int64_t kClockToleranceMs = 2000;

// In place of the time of a restore. The workers must be able to return to their previous catalog, because the new one
// may stem from a mistyped catalog_prefix.
constexpr std::int64_t kNotRestoredUnixMs = -1;

pb::Revocations encode_revocations(const net::RevocationTimes& times) {
  pb::Revocations revocations;
  revocations.mutable_revoked_unix_ms()->insert(times.begin(), times.end());
  return revocations;
}

}  // namespace

ClientTable::ClientTable(TermState& term, Membership& membership, const std::vector<pb::ClientStatus>& records)
    : term_(term), membership_(membership) {
  for (const pb::ClientStatus& record : records) clients_[record.name()] = record;
  if (is_catalog_restored()) {
    // A restore by release 0.4.1 has set only revoked_unix_ms.
    const pb::ClientStatus& restore = clients_.at(net::kAllClientNames);
    membership_.mark_catalog_restored(std::max(restore.created_unix_ms(), restore.revoked_unix_ms()));
  }
  membership_.set_revocations(encode_revocations(list_revocations()));
}

// A token from a fast clock can be older than a revocation that precedes its creation time. Workers need not learn of
// it, since the leader has signed nothing for it.
void ClientTable::check_creation_time(const net::ClientIdentity& client) {
  pb::ClientStatus& status = clients_[client.name];
  status.set_name(client.name);
  if (std::ranges::count(status.postdated_unix_ms(), client.created_unix_ms) == 0) {
    const bool has_revocation = status.revoked_unix_ms() > 0 || has_previous_catalog();
    const std::int64_t max_unix_ms =
        std::max(term_.environment.get_unix_ms() + kClockToleranceMs, status.created_unix_ms());
    if (!has_revocation || client.created_unix_ms <= max_unix_ms) return;
    status.add_postdated_unix_ms(client.created_unix_ms);
    term_.catalog.put(make_catalog_key(kClientPrefix, client.name), status);
    term_.catalog.commit();
  }
  throw net::AuthenticationError(
      "the token of client {} is revoked, because its created_unix_ms={} was ahead of the leader's clock and the name "
      "has been revoked before; correct the clocks, and create a new token",
      client.name, client.created_unix_ms);
}

void ClientTable::stage_use(const net::ClientIdentity& client) {
  client.check_not_revoked(list_revocations());
  check_creation_time(client);
  pb::ClientStatus& status = clients_[client.name];
  if (client.created_unix_ms <= status.created_unix_ms()) return;
  status.set_role(std::string(net::get_role_name(client.role)));
  status.set_created_unix_ms(client.created_unix_ms);
  const net::TokenLimits& limits = client.limits;
  status.clear_read_prefixes();
  status.clear_write_prefixes();
  // The prefixes in a token of release 0.4 can have any bytes.
  for (const std::string& prefix : limits.read_prefixes) status.add_read_prefixes(replace_invalid_utf8(prefix));
  for (const std::string& prefix : limits.write_prefixes) status.add_write_prefixes(replace_invalid_utf8(prefix));
  limits.max_priority ? status.set_max_priority(*limits.max_priority) : status.clear_max_priority();
  term_.catalog.put(make_catalog_key(kClientPrefix, client.name), status);
}

pb::ClientStatus ClientTable::stage_revocation(const std::string& name, std::int64_t caller_unix_ms) {
  net::validate_client_name(name);
  const std::int64_t unix_ms = term_.environment.get_unix_ms();
  if (caller_unix_ms > unix_ms + kMaxClockSkewMs) {
    throw InvalidInputError("unix_ms={} is more than a day ahead of the leader's unix_ms={}", caller_unix_ms, unix_ms);
  }
  return stage_revocation_until(name, std::max(unix_ms, caller_unix_ms));
}

bool ClientTable::is_catalog_restored() const {
  return has_previous_catalog() && clients_.at(net::kAllClientNames).created_unix_ms() != kNotRestoredUnixMs;
}

void ClientTable::stage_catalog_loss() {
  clients_[net::kAllClientNames].set_created_unix_ms(kNotRestoredUnixMs);
  stage_revocation_until(net::kAllClientNames, term_.environment.get_unix_ms());
}

pb::ClientStatus ClientTable::stage_revocation_until(const std::string& name, std::int64_t unix_ms) {
  const pb::ClientStatus& status = clients_[name];
  stage_revoked_time(name, std::max({unix_ms, status.created_unix_ms(), status.revoked_unix_ms()}));
  stage_announcement();
  return status;
}

bool ClientTable::stage_reported_revocations(const pb::Revocations& revocations) {
  const auto get_revoked_unix_ms = [this](const std::string& name) -> std::int64_t {
    return clients_.contains(name) ? clients_.at(name).revoked_unix_ms() : 0;
  };
  bool has_changed = false;
  for (const auto& [name, unix_ms] : revocations.revoked_unix_ms()) {
    if (unix_ms <= std::max(get_revoked_unix_ms(name), get_revoked_unix_ms(net::kAllClientNames))) continue;
    stage_revoked_time(name, unix_ms);
    has_changed = true;
  }
  if (has_changed) stage_announcement();
  return has_changed;
}

void ClientTable::stage_revoked_time(const std::string& name, std::int64_t unix_ms) {
  pb::ClientStatus& status = clients_[name];
  status.set_name(name);
  status.set_revoked_unix_ms(unix_ms);
  term_.catalog.put(make_catalog_key(kClientPrefix, name), status);
}

void ClientTable::stage_announcement() {
  membership_.stage_catalog_version();
  term_.catalog.run_after_commit([this] { membership_.set_revocations(encode_revocations(list_revocations())); });
}

pb::ClientList ClientTable::list_clients() const {
  pb::ClientList list;
  const auto all = clients_.find(net::kAllClientNames);
  for (auto [name, status] : clients_) {
    if (name == net::kAllClientNames) continue;
    if (all != clients_.end())
      status.set_revoked_unix_ms(std::max(status.revoked_unix_ms(), all->second.revoked_unix_ms()));
    *list.add_clients() = status;
  }
  return list;
}

net::RevocationTimes ClientTable::list_revocations() const {
  net::RevocationTimes revocations;
  for (const auto& [name, status] : clients_) {
    if (status.revoked_unix_ms() > 0) revocations[name] = status.revoked_unix_ms();
  }
  return revocations;
}

}  // namespace pipesort::coordinator
