#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/store/catalog.h"
#include "proto/access.pb.h"

namespace pipesort::coordinator {

// proto/access.proto describes the values.
inline constexpr std::string_view kTokenPrefix = "token/";
inline constexpr const char* kDatedTokensKey = "dated_tokens";

inline std::string make_token_key(const std::string& name, std::int64_t token_id) {
  return fmt::format("{}{}/{}", kTokenPrefix, name, token_id);
}

// A listing shows a name as valid if its newest token is dated after its revocation, so that order must not depend on
// the clock.
inline void set_revocation_time(pb::ClientStatus& status, std::int64_t unix_ms) {
  status.set_revoked_unix_ms(std::max({unix_ms, status.created_unix_ms(), status.revoked_unix_ms()}));
}

}  // namespace pipesort::coordinator
