#pragma once

#include <deque>
#include <string>
#include <vector>

#include "coordinator/store/term_state.h"

namespace pipesort::coordinator {

// The results of the latest removals that had a request ID. A client that has lost the response, also to a failover,
// sends its request again, and gets that result.
class RemovalLog {
 public:
  RemovalLog(TermState& term, std::vector<pb::RemovalRecord> records);

  // `subject` is the name or the prefix in the request. Returns null for an unknown request, and if `request_id` is 0.
  const pb::DatasetList* find_result(std::uint64_t request_id, const std::string& subject) const;
  // Keeps only the names in `removed`. Does nothing if `request_id` is 0.
  void stage_result(std::uint64_t request_id, const std::string& subject, const pb::DatasetList& removed);

 private:
  TermState& term_;
  // Oldest first.
  std::deque<pb::RemovalRecord> records_;
};

}  // namespace pipesort::coordinator
