#pragma once

#include <map>
#include <stdexcept>
#include <string>
#include <vector>

namespace pipesort::catalog {

// This process can no longer write the catalog. The outcome of the interrupted commit is unknown, but it is atomic and
// cannot take effect after a later leader's load(). The caller discards all state that it derived from the store.
// It is not an Error, so that no handler mistakes it for the failure of a job.
class LeadershipLost : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Values by key. Keys are printable strings of at most 1 KiB; values are arbitrary bytes of any size.
using CatalogEntries = std::map<std::string, std::string>;

// The durable state of the coordinator, for one term of one leader. Not thread-safe.
class CatalogStore {
 public:
  virtual ~CatalogStore() = default;

  // Returns every committed entry. Throws LeadershipLost.
  virtual CatalogEntries load() = 0;

  // Applies all of `puts` and `deletes` or none of them, and returns once they are durable. Any number of keys is
  // allowed. Deleting a missing key is a no-op, and a key in both arguments is put. Throws LeadershipLost.
  virtual void commit(const CatalogEntries& puts, const std::vector<std::string>& deletes) = 0;
};

}  // namespace pipesort::catalog
