#include "storage/parity/groups.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "storage/parity/layout.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

struct FilePosition {
  const pb::Partition* partition = nullptr;
  int file_index = 0;
};

using FilePositions = std::unordered_map<std::uint64_t, FilePosition>;

// Removes the stream's files from `positions`.
pb::Partition resolve_stream(const pb::ParityStream& stream, FilePositions& positions) {
  pb::Partition content;
  const pb::Partition* partition = nullptr;
  std::map<std::uint32_t, std::uint32_t> content_indexes;
  for (const std::uint64_t file_id : stream.file_ids()) {
    const auto entry = positions.extract(file_id);
    if (!entry || (stream.is_striped() && partition != nullptr && partition != entry.mapped().partition)) {
      throw CorruptionError("file_id={} of a parity stream is unknown, repeated or in another partition",
                            format_id(file_id));
    }
    partition = entry.mapped().partition;
    content_indexes[entry.mapped().file_index] = content.files_size();
    *content.add_files() = partition->files(entry.mapped().file_index);
  }
  if (!stream.is_striped() || partition == nullptr) return content;
  content.set_stripe_record_count(partition->stripe_record_count());
  for (const std::uint32_t index : partition->stripe_file_indexes()) {
    const auto entry = content_indexes.find(index);
    if (entry != content_indexes.end()) content.add_stripe_file_indexes(entry->second);
  }
  return content;
}

// The failure domains whose loss erases each column of a row.
class RowExposure {
 public:
  explicit RowExposure(const DomainLookup& find_domain) : find_domain_(find_domain) {}

  void add_erasure() { ++erasure_count_; }

  // Returns false if the column is an erasure.
  template <typename Files>
  bool add_column(const Files& files) {
    std::set<std::string_view> domains;
    for (const pb::DataFile& file : files) {
      if (file.record_count() == 0) continue;
      const std::string* domain = find_domain_(file);
      if (domain == nullptr) {
        add_erasure();
        return false;
      }
      domains.insert(*domain);
    }
    for (const std::string_view domain : domains) ++column_counts_[domain];
    return true;
  }

  // Returns how many domains, those with the most columns first, can be lost with at most `parity_count` erasures.
  int count_tolerated_losses(int parity_count) const {
    std::vector<int> counts(parity_count + 1, 1);
    for (const auto& [domain, count] : column_counts_) counts.push_back(count);
    std::ranges::sort(counts, std::greater());
    int tolerance = -1;
    for (int erasure_count = erasure_count_; erasure_count <= parity_count;) erasure_count += counts[++tolerance];
    return tolerance;
  }

 private:
  const DomainLookup& find_domain_;
  int erasure_count_ = 0;
  std::map<std::string_view, int> column_counts_;
};

}  // namespace

std::vector<pb::ResolvedParityGroup> resolve_parity_groups(const pb::Manifest& manifest) {
  if (manifest.parity_groups().empty()) return {};
  FilePositions positions;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (int index = 0; index < partition.files_size(); ++index) {
      positions[partition.files(index).id()] = {&partition, index};
    }
  }
  std::vector<pb::ResolvedParityGroup> groups;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    if (std::cmp_not_equal(group.rows_size(), ParityLayout(group).get_stream_count())) {
      throw CorruptionError("parity group has row_count={}, but stream_count={}", group.rows_size(),
                            group.streams_size());
    }
    pb::ResolvedParityGroup& resolved = groups.emplace_back();
    resolved.set_parity_count(group.parity_count());
    resolved.set_unit_size(group.unit_size());
    *resolved.mutable_rows() = group.rows();
    for (const pb::ParityStream& stream : group.streams()) *resolved.add_streams() = resolve_stream(stream, positions);
  }
  return groups;
}

std::vector<std::uint64_t> list_column_sizes(const pb::ResolvedParityGroup& group, std::uint32_t row_index,
                                             std::size_t record_size) {
  const ParityLayout layout(group);
  std::vector<std::uint64_t> sizes;
  for (std::uint32_t index = 0; index < layout.get_data_count(); ++index) {
    const pb::Partition& stream = group.streams(static_cast<int>(layout.get_stream_index(row_index, index)));
    sizes.push_back(layout.get_column_size(index, count_records(stream) * record_size));
  }
  return sizes;
}

std::uint64_t get_parity_record_count(const pb::ResolvedParityGroup& group, std::uint32_t row_index,
                                      std::size_t record_size) {
  return divide_rounding_up(get_parity_size(std::ranges::max(list_column_sizes(group, row_index, record_size))),
                            record_size);
}

int get_row_tolerance(const pb::ResolvedParityGroup& group, std::uint32_t row_index, std::size_t record_size,
                      const DomainLookup& find_domain) {
  const ParityLayout layout(group);
  const auto parity_count = static_cast<int>(layout.get_parity_count());
  const std::uint64_t parity_record_count = get_parity_record_count(group, row_index, record_size);
  if (parity_record_count == 0) return parity_count;
  const pb::ParityRow& row = group.rows(static_cast<int>(row_index));
  const std::vector<std::uint64_t> column_sizes = list_column_sizes(group, row_index, record_size);
  RowExposure exposure(find_domain);
  bool has_all_data = true;
  for (std::uint32_t index = 0; index < layout.get_data_count(); ++index) {
    const std::uint32_t stream_index = layout.get_stream_index(row_index, index);
    if (std::ranges::count(row.abandoned_stream_indexes(), stream_index) > 0) {
      exposure.add_erasure();
    } else if (column_sizes[index] > 0) {
      has_all_data &= exposure.add_column(group.streams(static_cast<int>(stream_index)).files());
    }
  }
  for (int index = 0; index < parity_count; ++index) {
    if (index < row.files_size() && row.files(index).record_count() >= parity_record_count) {
      exposure.add_column(std::span(&row.files(index), 1));
    } else {
      exposure.add_erasure();
    }
  }
  return std::max(exposure.count_tolerated_losses(parity_count), has_all_data ? 0 : -1);
}

int get_group_tolerance(const pb::ResolvedParityGroup& group, std::size_t record_size,
                        const DomainLookup& find_domain) {
  auto tolerance = static_cast<int>(group.parity_count());
  for (int index = 0; index < group.rows_size(); ++index) {
    tolerance = std::min(tolerance, get_row_tolerance(group, index, record_size, find_domain));
  }
  return tolerance;
}

}  // namespace pipesort::storage
