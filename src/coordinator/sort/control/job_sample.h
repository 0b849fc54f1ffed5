#pragma once

#include <span>
#include <string>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::coordinator {

// The sample of all keys that one round of a sort has taken, so that the later rounds need none. It is not committed,
// so a new leader samples again.
class JobSample {
 public:
  // Returns whether the round of `spec` can use the sample. Only its inputs have to be set.
  bool is_usable(const pb::RoundSpec& spec) const;
  // Keeps the quantiles of `summaries`, which has one for each member, if the round has sampled all keys.
  void store_quantiles(const pb::RoundSpec& spec, std::span<const pb::SampleSummary> summaries);
  // Replaces the quantiles of `summaries` with the stored ones that lie in the round's unfinished ranges. Requires
  // is_usable().
  void restore_quantiles(const pb::RoundSpec& spec, std::span<pb::SampleSummary> summaries) const;
  // Call it if a range has turned out far larger than the sample said.
  void discard() { member_samples_.clear(); }

 private:
  struct MemberSample {
    std::string worker;
    pb::SampleSummary summary;
  };

  std::vector<MemberSample> member_samples_;
  bool has_presorted_input_ = false;
};

}  // namespace pipesort::coordinator
