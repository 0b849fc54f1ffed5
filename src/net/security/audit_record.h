#pragma once

#include <string>
#include <string_view>

#include "net/security/client_identity.h"

namespace pipesort::net {

// One event of the audit log, which docs/security.md describes. Not thread-safe.
class AuditRecord {
 public:
  // `client` is null if it has not authenticated. `host` is its address.
  AuditRecord(const ClientIdentity* client, std::string_view host, std::string_view action);

  // `value` must contain no keys or records.
  void add_field(std::string_view name, std::string_view value);

  // Precedes a change, whose outcome a crash would leave unlogged.
  void log_attempt() const;

  // Only the first call of either logs the event.
  void log_success();
  void log_failure(const std::exception& error);

 private:
  void log_outcome(std::string_view outcome);

  std::string fields_;
  bool is_logged_ = false;
};

// Returns whether `error` is an AuthenticationError or a PermissionError.
bool is_access_denied(const std::exception& error);

}  // namespace pipesort::net
