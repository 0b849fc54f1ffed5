#include "coordinator/core/client_table.h"

#include "coordinator/store/token_records.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

// Above the ID of any dated token.
constexpr std::uint64_t kMinRandomTokenId = std::uint64_t{1} << 62;

// Up to release 0.5.0, the record with this name had the time of the latest restore or loss of the catalog.
constexpr const char* kAllClientNames = "*";

}  // namespace

ClientTable::ClientTable(TermState& term, Membership& membership, catalog::CatalogEntries& entries)
    : term_(term), membership_(membership) {
  for (const pb::ClientStatus& status : take_catalog_entries<pb::ClientStatus>(entries, kClientPrefix))
    clients_[status.name()] = status;
  for (const pb::ListedToken& token : take_catalog_entries<pb::ListedToken>(entries, kTokenPrefix))
    tokens_.emplace(token.name(), token.token_id());
  const auto all_clients = clients_.extract(kAllClientNames);
  if (const auto entry = entries.find(kDatedTokensKey); entry != entries.end()) {
    dated_tokens_ = parse_catalog_entry<pb::DatedTokenRange>(*entry);
  } else {
    if (all_clients) dated_tokens_.set_min_token_id(all_clients.mapped().revoked_unix_ms());
    stage_upgrade();
  }
  announce_tokens();
}

// The catalog knows only the newest used token of each name, so the range has to stand for all others. A catalog that
// no worker has joined is new, and may have replaced one with revocations.
void ClientTable::stage_upgrade() {
  const bool is_new = membership_.get_workers().empty();
  const std::int64_t unix_ms = term_.environment.get_unix_ms();
  if (!is_new) dated_tokens_.set_max_token_id(unix_ms);
  term_.catalog.put(kDatedTokensKey, dated_tokens_);
  for (auto& [name, status] : clients_) {
    status.set_revoked_unix_ms(std::max(status.revoked_unix_ms(), dated_tokens_.min_token_id()));
    const std::int64_t token_id = status.created_unix_ms();
    if (is_new) set_revocation_time(status, unix_ms);
    if (token_id > status.revoked_unix_ms() && std::ranges::count(status.postdated_unix_ms(), token_id) == 0)
      stage_token(name, token_id);
    term_.catalog.put(make_catalog_key(kClientPrefix, name), status);
  }
}

pb::CreatedToken ClientTable::create_token(const std::string& name, const pb::CreateTokenRequest& request) {
  const std::optional<net::ClientRole> role = net::parse_client_role(request.role());
  if (!role) throw InvalidInputError("role={:?} is not one of monitor, reader and writer", request.role());
  // The leader chooses it, so that a delayed or repeated request cannot list a revoked token again.
  const auto token_id =
      static_cast<std::int64_t>(kMinRandomTokenId + term_.environment.generate_id() % kMinRandomTokenId);
  net::ClientIdentity client{.name = name, .role = *role, .token_id = token_id};
  client.limits.read_prefixes.assign(request.read_prefixes().begin(), request.read_prefixes().end());
  client.limits.write_prefixes.assign(request.write_prefixes().begin(), request.write_prefixes().end());
  if (request.has_max_priority()) client.limits.max_priority = request.max_priority();
  pb::CreatedToken token;
  token.set_claims(net::format_claims(name, *role, token_id, client.limits));
  const pb::ClientStatus& status = clients_[name];
  stage_token(name, token_id);
  stage_status(client,
               std::max({term_.environment.get_unix_ms(), status.created_unix_ms() + 1, status.revoked_unix_ms() + 1}));
  term_.catalog.commit();
  announce_tokens();
  return token;
}

bool ClientTable::is_valid_dated_token(const net::ClientIdentity& client) const {
  if (client.token_id <= dated_tokens_.min_token_id() || client.token_id > dated_tokens_.max_token_id()) return false;
  const auto entry = clients_.find(client.name);
  return entry == clients_.end() || (client.token_id > entry->second.revoked_unix_ms() &&
                                     std::ranges::count(entry->second.postdated_unix_ms(), client.token_id) == 0);
}

void ClientTable::admit_client(const net::ClientIdentity& client) {
  if (client.is_listed(tokens_)) return;
  if (!is_valid_dated_token(client)) throw client.make_revocation_error();
  stage_token(client.name, client.token_id);
  stage_status(client, /*created_unix_ms=*/client.token_id);
  term_.catalog.commit();
  announce_tokens();
}

void ClientTable::stage_token(const std::string& name, std::int64_t token_id) {
  tokens_.emplace(name, token_id);
  pb::ListedToken token;
  token.set_name(name);
  token.set_token_id(token_id);
  term_.catalog.put(make_token_key(name, token_id), token);
}

void ClientTable::stage_status(const net::ClientIdentity& client, std::int64_t created_unix_ms) {
  pb::ClientStatus& status = clients_[client.name];
  if (created_unix_ms <= status.created_unix_ms()) return;
  status.set_name(client.name);
  status.set_role(std::string(net::get_role_name(client.role)));
  status.set_created_unix_ms(created_unix_ms);
  const net::TokenLimits& limits = client.limits;
  status.clear_read_prefixes();
  status.clear_write_prefixes();
  // The prefixes in a token of release 0.4 can have any bytes.
  for (const std::string& prefix : limits.read_prefixes) status.add_read_prefixes(replace_invalid_utf8(prefix));
  for (const std::string& prefix : limits.write_prefixes) status.add_write_prefixes(replace_invalid_utf8(prefix));
  limits.max_priority ? status.set_max_priority(*limits.max_priority) : status.clear_max_priority();
  term_.catalog.put(make_catalog_key(kClientPrefix, client.name), status);
}

pb::ClientStatus ClientTable::revoke_tokens(const std::string& name) {
  net::validate_client_name(name);
  std::erase_if(tokens_, [&](const auto& token) {
    if (token.first == name) term_.catalog.erase(make_token_key(name, token.second));
    return token.first == name;
  });
  pb::ClientStatus& status = clients_[name];
  status.set_name(name);
  // That covers the dated tokens which are not listed yet, even if the clock has gone back.
  set_revocation_time(status, std::max(term_.environment.get_unix_ms(), dated_tokens_.max_token_id()));
  term_.catalog.put(make_catalog_key(kClientPrefix, name), status);
  membership_.stage_catalog_version();
  term_.catalog.commit();
  announce_tokens();
  return status;
}

void ClientTable::announce_tokens() {
  pb::ListedTokens list;
  for (const auto& [name, token_id] : tokens_) {
    pb::ListedToken& token = *list.add_tokens();
    token.set_name(name);
    token.set_token_id(token_id);
  }
  membership_.set_listed_tokens(std::move(list));
}

pb::ClientList ClientTable::list_clients() const {
  pb::ClientList list;
  for (const auto& [name, status] : clients_) *list.add_clients() = status;
  return list;
}

}  // namespace pipesort::coordinator
