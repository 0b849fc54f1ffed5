#include "catalog/isolation_query.h"

#include <utility>

namespace pipesort::catalog {
namespace {

constexpr std::chrono::seconds kQueryTtl{15};
constexpr Seconds kQueryRequestTimeout{1};

}  // namespace

IsolationQuery::IsolationQuery(const CatalogOptions& options)
    : query_key_(options.prefix + "isolation/query"),
      answer_key_(options.prefix + "isolation/answer"),
      client_(options.etcd, kQueryRequestTimeout) {}

bool IsolationQuery::poll_answer() {
  if (lease_id_ != 0 && client_.renew_lease(lease_id_)) return client_.get(answer_key_).has_value();
  // An earlier leader may have left its query.
  if (const std::optional<EtcdEntry> query = client_.get(query_key_)) client_.revoke_lease(query->lease_id);
  const std::int64_t lease_id = client_.create_lease(kQueryTtl);
  lease_id_ = client_.create(query_key_, "", lease_id).lease_id;
  return false;
}

void IsolationQuery::close_query() {
  if (lease_id_ != 0) client_.revoke_lease(std::exchange(lease_id_, 0));
}

void IsolationQuery::answer_query() {
  if (const std::optional<EtcdEntry> query = client_.get(query_key_)) client_.create(answer_key_, "", query->lease_id);
}

}  // namespace pipesort::catalog
