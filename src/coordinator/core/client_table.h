#pragma once

#include <map>

#include "coordinator/core/membership.h"
#include "net/security/client_identity.h"

namespace pipesort::coordinator {

// The names of the client tokens that have been used or revoked. Tokens are created without the coordinator.
class ClientTable {
 public:
  ClientTable(TermState& term, Membership& membership, const std::vector<pb::ClientStatus>& records);
  // Takes its entries out of `entries`.
  ClientTable(TermState& term, Membership& membership, catalog::CatalogEntries& entries)
      : ClientTable(term, membership, take_catalog_entries<pb::ClientStatus>(entries, kClientPrefix)) {}

  // Stages the first use of a token. Throws AuthenticationError if it has been revoked.
  void stage_use(const net::ClientIdentity& client);
  // Revokes the tokens with `name` that were created until now, by this clock or by that of `caller_unix_ms`. Workers
  // learn of it after the commit. Throws InvalidInputError.
  pb::ClientStatus stage_revocation(const std::string& name, std::int64_t caller_unix_ms);

  // For a new catalog whose workers have had another one, with revocations that it lacks. Revokes all tokens.
  void stage_catalog_loss();

  // Adds the revocations that a worker has learned from other catalogs, such as the right one after a start under a
  // wrong catalog_prefix. Returns whether this catalog lacked any.
  bool stage_reported_revocations(const pb::Revocations& revocations);

  bool is_catalog_restored() const;
  // Whether the catalog was restored or follows a lost one. Both leave a revocation of all names.
  bool has_previous_catalog() const { return clients_.contains(net::kAllClientNames); }
  pb::ClientList list_clients() const;

 private:
  void check_creation_time(const net::ClientIdentity& client);
  pb::ClientStatus stage_revocation_until(const std::string& name, std::int64_t unix_ms);
  void stage_revoked_time(const std::string& name, std::int64_t unix_ms);
  void stage_announcement();
  net::RevocationTimes list_revocations() const;

  TermState& term_;
  Membership& membership_;
  std::map<std::string, pb::ClientStatus> clients_;
};

}  // namespace pipesort::coordinator
