#include "net/security/audit_record.h"

#include <utility>

#include "util/logging.h"

namespace pipesort::net {

AuditRecord::AuditRecord(const ClientIdentity* client, std::string_view host, std::string_view action) {
  add_field("client", client != nullptr ? client->name : "");
  add_field("role", client != nullptr ? get_role_name(client->role) : "");
  add_field("address", host);
  add_field("action", action);
}

void AuditRecord::add_field(std::string_view name, std::string_view value) {
  fields_ += fmt::format(" {}={}", name, quote_log_value(value));
}

void AuditRecord::log_attempt() const { log_at_any_level("audit_attempt" + fields_); }

void AuditRecord::log_success() { log_outcome("ok"); }

void AuditRecord::log_failure(const std::exception& error) {
  add_field("error", error.what());
  log_outcome(is_access_denied(error) ? "denied" : "error");
}

void AuditRecord::log_outcome(std::string_view outcome) {
  if (std::exchange(is_logged_, true)) return;
  add_field("outcome", outcome);
  log_at_any_level("audit" + fields_);
}

bool is_access_denied(const std::exception& error) {
  return dynamic_cast<const AuthenticationError*>(&error) != nullptr ||
         dynamic_cast<const PermissionError*>(&error) != nullptr;
}

}  // namespace pipesort::net
