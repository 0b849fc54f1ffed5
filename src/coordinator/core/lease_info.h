#pragma once

#include <string>

#include "proto/access.pb.h"

namespace pipesort::coordinator {

// What the API needs to authorize, sign and audit the use of a read lease.
struct LeaseInfo {
  // Empty for an administrator.
  std::string client_name;
  std::string dataset_name;
  pb::LeaseGrant grant;
};

}  // namespace pipesort::coordinator
