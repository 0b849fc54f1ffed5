#pragma once

#include <sys/types.h>

#include "catalog/leadership.h"
#include "temporary_directory.h"

namespace pipesort::catalog {

// A real single-member etcd on loopback that requires client certificates.
class EtcdProcess {
 public:
  // Returns when etcd answers.
  EtcdProcess();
  ~EtcdProcess();

  // Returns the instance that the tests of this program share.
  static EtcdProcess& get_shared();

  // Returns options with a new, empty prefix.
  CatalogOptions make_options() const;

  void send_signal(int signal_number) const;

 private:
  const TemporaryDirectory directory_;
  const EtcdOptions options_;
  pid_t process_id_ = 0;
};

// Returns a loopback address on which nothing listens. It stays bound until the process exits, so the kernel assigns
// the port to no other socket, and only a server that names it and sets SO_REUSEADDR can listen on it.
net::Address reserve_loopback_address();

// Returns false if `predicate` still does not hold after 30 s.
bool poll_until(const std::function<bool()>& predicate);

}  // namespace pipesort::catalog
