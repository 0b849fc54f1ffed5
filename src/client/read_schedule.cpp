#include "client/read_schedule.h"

#include <algorithm>
#include <functional>

#include "util/numeric.h"

namespace pipesort::client {

// From the last section backward, each gets the smallest lead with which its successors fit into the shared buffer.
ReadSchedule::ReadSchedule(const std::vector<std::uint64_t>& section_sizes, const Options& options)
    : credited_bytes_(options.reader_bytes / 2), lead_bytes_(section_sizes.size()) {
  for (std::size_t next_index = section_sizes.size(); next_index-- > 1;) {
    const std::size_t end_index = std::min(section_sizes.size(), next_index + options.stream_count - 1);
    std::uint64_t lead = lead_bytes_[next_index];
    while (true) {
      std::uint64_t stored_bytes = 0;
      std::uint64_t storing_count = 0;
      for (std::size_t index = next_index; index < end_index; ++index) {
        const std::uint64_t size =
            subtract_saturating(section_sizes[index], credited_bytes_ + lead - lead_bytes_[index]);
        stored_bytes += size;
        if (size > 0) ++storing_count;
      }
      if (stored_bytes <= options.shared_bytes) break;
      lead += divide_rounding_up(stored_bytes - options.shared_bytes, storing_count);
    }
    lead_bytes_[next_index - 1] = lead;
  }
}

std::size_t ReadSchedule::find_required_section(std::size_t index, std::uint64_t remaining_bytes) const {
  const std::uint64_t max_lead = lead_bytes_[index] + subtract_saturating(remaining_bytes, credited_bytes_);
  return std::ranges::lower_bound(lead_bytes_, max_lead, std::greater()) - lead_bytes_.begin();
}

}  // namespace pipesort::client
