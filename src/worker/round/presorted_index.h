#pragma once

#include <map>
#include <string>
#include <vector>

#include "sort/partition/key_range.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Evenly spaced sort keys, the probes, of the presorted files that a member owns. They are its sample of these files,
// and bound the keys of each chunk without reading it. It does no I/O.
class PresortedIndex {
 public:
  // Chooses the probes. `input` must outlive the object.
  explicit PresortedIndex(const InputLayout& input);

  // Each has one record.
  const std::vector<Chunk>& get_probes() const { return probes_; }
  // All keys have the same size, and may be truncated.
  void set_sort_key(const Chunk& probe, std::string sort_key);

  // These need the keys of all probes.

  // Sets summary.presorted_inputs.
  void summarize(pb::SampleSummary& summary) const;
  // Returns the latest step in which all records of `chunk` may be sent. That is 0 unless they lie in one range.
  std::uint32_t find_step(const Chunk& chunk, const pb::RoundUpdate& update) const;
  bool may_have_key_in(const Chunk& chunk, const sort::KeyRangeMessages& ranges) const;

 private:
  struct InputProbes {
    // By ordinal. The last is that of the member's last record, and is no quantile.
    std::map<std::uint64_t, std::string> sort_keys;
    // The records from one probe to the next.
    double record_interval = 0;
  };

  // Returns the keys of the nearest probes around `chunk`. The whole keys may continue with any bytes.
  std::pair<std::string_view, std::string_view> find_key_bounds(const Chunk& chunk) const;
  void choose_probes(std::uint32_t input_index, const std::map<std::uint64_t, Chunk>& stripes, std::size_t input_count);

  const InputLayout& input_;
  std::vector<Chunk> probes_;
  std::map<std::uint32_t, InputProbes> probes_by_input_;
};

}  // namespace pipesort::worker
