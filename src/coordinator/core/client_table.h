#pragma once

#include <map>

#include "coordinator/core/membership.h"
#include "net/security/client_identity.h"

namespace pipesort::coordinator {

// The list of valid tokens, and the status of each client name. Each method commits its changes, and then sends the
// list to the workers.
class ClientTable {
 public:
  // Takes its entries out of `entries`. Stages the upgrade of a catalog of a release up to 0.5.0.
  ClientTable(TermState& term, Membership& membership, catalog::CatalogEntries& entries);

  // Lists a token with a new ID. Throws InvalidInputError.
  pb::CreatedToken create_token(const std::string& name, const pb::CreateTokenRequest& request);
  // Throws AuthenticationError unless the token is listed, or is a dated one that is listed now.
  void admit_client(const net::ClientIdentity& client);
  // Removes all tokens with `name` from the list. Throws InvalidInputError.
  pb::ClientStatus revoke_tokens(const std::string& name);

  pb::ClientList list_clients() const;

 private:
  void stage_upgrade();
  bool is_valid_dated_token(const net::ClientIdentity& client) const;
  void stage_token(const std::string& name, std::int64_t token_id);
  // Describes the client's name by this token, unless it has a newer one.
  void stage_status(const net::ClientIdentity& client, std::int64_t created_unix_ms);
  void announce_tokens();

  TermState& term_;
  Membership& membership_;
  net::TokenSet tokens_;
  pb::DatedTokenRange dated_tokens_;
  std::map<std::string, pb::ClientStatus> clients_;
};

}  // namespace pipesort::coordinator
