#pragma once

#include "catalog/leadership.h"

namespace pipesort::catalog {

// Lets a leader that hears no worker ask, through etcd, whether a worker connects to a standby. The methods throw the
// errors of EtcdGateway::post(). Not thread-safe.
class IsolationQuery {
 public:
  explicit IsolationQuery(const CatalogOptions& options);

  // For the leader. Opens the query unless it is open, and returns whether a standby has answered since.
  bool poll_answer();
  // For the leader. Deletes the query and its answer.
  void close_query();

  // For a standby to which a worker has just connected. Does nothing unless a query is open.
  void answer_query();

 private:
  const std::string query_key_;
  const std::string answer_key_;
  EtcdClient client_;
  // Of both keys. Zero unless this object has opened the query.
  std::int64_t lease_id_ = 0;
};

}  // namespace pipesort::catalog
