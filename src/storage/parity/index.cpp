#include "storage/parity/index.h"

#include <algorithm>
#include <map>
#include <set>

#include "storage/parity/codec.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

void validate_group(const pb::ParityGroup& group, int group_index) {
  const auto is_malformed = [&](const pb::ParityColumn& column) {
    const int row_count = group.columns(0).file_numbers_size();
    return column.file_numbers_size() != row_count || column.unit_indexes_size() != row_count ||
           std::ranges::any_of(column.file_numbers(),
                               [&](std::uint32_t number) { return std::cmp_greater(number, column.file_ids_size()); });
  };
  if (group.columns().empty() || std::cmp_greater(group.columns_size(), kMaxColumnCount) ||
      std::cmp_greater(group.files_size(), kMaxParityCount) || std::ranges::any_of(group.columns(), is_malformed)) {
    throw CorruptionError("parity group_index={} with column_count={} and parity_count={} is malformed", group_index,
                          group.columns_size(), group.files_size());
  }
}

// Returns the rows in which `column` has a unit of `range`.
std::vector<int> list_rows(const pb::ParityColumn& column, const UnitRange& range) {
  const auto position = std::ranges::find(column.file_ids(), range.file_id);
  if (position == column.file_ids().end()) return {};
  const auto file_number = static_cast<std::uint32_t>(position - column.file_ids().begin() + 1);
  std::vector<int> row_indexes;
  for (int index = 0; index < column.file_numbers_size(); ++index) {
    if (column.file_numbers(index) == file_number && column.unit_indexes(index) >= range.first_index &&
        column.unit_indexes(index) < range.end_index) {
      row_indexes.push_back(index);
    }
  }
  return row_indexes;
}

// Returns the tolerance of each row of `group`.
std::vector<std::int8_t> list_row_tolerances(const pb::ParityGroup& group, std::uint64_t unit_size,
                                             const DomainLookup& find_domain, const DamageLookup& find_damage) {
  const int row_count = group.columns(0).file_numbers_size();
  std::vector tolerances(row_count, static_cast<std::int8_t>(get_group_tolerance(group, find_domain)));
  const auto has_damaged_file = [&](const pb::ParityColumn& column) {
    return std::ranges::any_of(column.file_ids(), find_damage);
  };
  if (!find_damage || (std::ranges::none_of(group.columns(), has_damaged_file) &&
                       std::ranges::none_of(group.files(), find_damage, &pb::DataFile::id))) {
    return tolerances;
  }
  for (int row_index = 0; row_index < row_count; ++row_index) {
    std::set<std::uint64_t> erased_ids;
    const auto check_unit = [&](std::uint64_t file_id, std::uint64_t index, std::uint64_t size) {
      const pb::DamagedFile* damage = find_damage(file_id);
      if (damage != nullptr && is_range_damaged(*damage, index * size, (index + 1) * size)) erased_ids.insert(file_id);
    };
    for (const pb::ParityColumn& column : group.columns()) {
      const auto file_number = static_cast<int>(column.file_numbers(row_index));
      if (file_number > 0) check_unit(column.file_ids(file_number - 1), column.unit_indexes(row_index), unit_size);
    }
    for (const pb::DataFile& file : group.files()) check_unit(file.id(), row_index, get_parity_size(unit_size));
    if (erased_ids.empty()) continue;
    tolerances[row_index] = static_cast<std::int8_t>(get_group_tolerance(
        group, [&](std::uint64_t file_id) { return erased_ids.contains(file_id) ? nullptr : find_domain(file_id); }));
  }
  return tolerances;
}

}  // namespace

ParityIndex::ParityIndex(std::shared_ptr<const pb::Manifest> manifest) : manifest_(std::move(manifest)) {
  if (manifest_->parity_groups().empty()) return;
  if (get_unit_size() == 0) throw CorruptionError("the manifest has parity groups, but unit_size=0");
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) files_[file.id()].file = &file;
  }
  for (int group_index = 0; group_index < manifest_->parity_groups_size(); ++group_index) {
    const pb::ParityGroup& group = manifest_->parity_groups(group_index);
    validate_group(group, group_index);
    for (const pb::ParityColumn& column : group.columns()) add_column(group_index, column);
    for (const pb::DataFile& file : group.files()) files_[file.id()] = {&file, {group_index}};
  }
}

void ParityIndex::add_column(int group_index, const pb::ParityColumn& column) {
  // By file number.
  std::vector<std::uint64_t> unit_counts{UINT64_MAX};
  for (const std::uint64_t file_id : column.file_ids()) {
    const auto entry = files_.find(file_id);
    unit_counts.push_back(entry == files_.end() ? UINT64_MAX : count_units(*entry->second.file));
    if (entry != files_.end()) entry->second.group_indexes.push_back(group_index);
  }
  for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
    const std::uint64_t unit_count = unit_counts[column.file_numbers(row_index)];
    if (column.unit_indexes(row_index) < unit_count) continue;
    throw CorruptionError("parity group_index={} has unit_index={} of a file with unit_count={}", group_index,
                          column.unit_indexes(row_index), unit_count);
  }
}

std::uint64_t ParityIndex::count_units(const pb::DataFile& file) const {
  return divide_rounding_up(file.record_count(), manifest_->header().parity_unit_record_count());
}

std::uint64_t ParityIndex::get_unit_size() const {
  return manifest_->header().parity_unit_record_count() * manifest_->header().record_size();
}

const pb::DataFile* ParityIndex::find_file(std::uint64_t file_id) const {
  const auto entry = files_.find(file_id);
  return entry == files_.end() ? nullptr : entry->second.file;
}

std::span<const int> ParityIndex::get_group_indexes(std::uint64_t file_id) const {
  const auto entry = files_.find(file_id);
  if (entry == files_.end()) return {};
  return entry->second.group_indexes;
}

std::unordered_map<std::uint64_t, int> ParityIndex::get_file_tolerances(const DomainLookup& find_domain,
                                                                        const DamageLookup& find_damage) const {
  if (files_.empty()) return {};
  std::unordered_map<std::uint64_t, std::vector<std::int8_t>> unit_tolerances;
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      std::vector<std::int8_t>& units = unit_tolerances[file.id()];
      units.resize(count_units(file), -1);
      // The intact units of a damaged file need no rebuilding.
      const pb::DamagedFile* damage = find_damage ? find_damage(file.id()) : nullptr;
      for (std::size_t index = 0; damage != nullptr && index < units.size(); ++index) {
        if (!is_range_damaged(*damage, index * get_unit_size(), (index + 1) * get_unit_size())) units[index] = 0;
      }
    }
  }
  for (const pb::ParityGroup& group : manifest_->parity_groups()) {
    const std::vector<std::int8_t> row_tolerances =
        list_row_tolerances(group, get_unit_size(), find_domain, find_damage);
    for (const pb::ParityColumn& column : group.columns()) {
      // By file number.
      std::vector<std::int8_t*> units{nullptr};
      for (const std::uint64_t file_id : column.file_ids()) {
        units.push_back(unit_tolerances.contains(file_id) ? unit_tolerances.at(file_id).data() : nullptr);
      }
      for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
        if (std::int8_t* file_units = units[column.file_numbers(row_index)]) {
          file_units[column.unit_indexes(row_index)] =
              std::max(file_units[column.unit_indexes(row_index)], row_tolerances[row_index]);
        }
      }
    }
  }
  std::unordered_map<std::uint64_t, int> tolerances;
  for (const auto& [file_id, units] : unit_tolerances) {
    tolerances[file_id] = units.empty() ? int{kMaxParityCount} : std::ranges::min(units);
  }
  return tolerances;
}

std::vector<UnitPosition> ParityIndex::find_unit(std::uint64_t file_id, std::uint64_t unit_index) const {
  std::vector<UnitPosition> positions;
  for (const int group_index : get_group_indexes(file_id)) {
    const pb::ParityGroup& group = manifest_->parity_groups(group_index);
    for (int column_index = 0; column_index < group.columns_size(); ++column_index) {
      for (const int row_index : list_rows(group.columns(column_index), {file_id, unit_index, unit_index + 1})) {
        positions.push_back({&group, column_index, row_index});
      }
    }
  }
  return positions;
}

pb::Manifest ParityIndex::extract_sources(std::span<const std::uint64_t> file_ids) const {
  std::set<int> group_indexes;
  for (const std::uint64_t file_id : file_ids) {
    std::ranges::copy(get_group_indexes(file_id), std::inserter(group_indexes, group_indexes.end()));
  }
  return extract_groups(group_indexes);
}

pb::Manifest ParityIndex::extract_unit_sources(std::span<const UnitRange> ranges) const {
  std::set<int> group_indexes;
  for (const UnitRange& range : ranges) {
    const auto has_unit = [&](const pb::ParityColumn& column) { return !list_rows(column, range).empty(); };
    for (const int index : get_group_indexes(range.file_id)) {
      if (std::ranges::any_of(manifest_->parity_groups(index).columns(), has_unit)) group_indexes.insert(index);
    }
  }
  return extract_groups(group_indexes);
}

pb::Manifest ParityIndex::extract_groups(const std::set<int>& group_indexes) const {
  pb::Manifest sources;
  *sources.mutable_header() = manifest_->header();
  pb::Partition& partition = *sources.add_partitions();
  std::set<std::uint64_t> added_file_ids;
  for (const int group_index : group_indexes) {
    const pb::ParityGroup& group = *sources.add_parity_groups() = manifest_->parity_groups(group_index);
    for (const pb::ParityColumn& column : group.columns()) {
      for (const std::uint64_t file_id : column.file_ids()) {
        const pb::DataFile* file = find_file(file_id);
        if (file != nullptr && added_file_ids.insert(file_id).second) *partition.add_files() = *file;
      }
    }
  }
  return sources;
}

int get_group_tolerance(const pb::ParityGroup& group, const DomainLookup& find_domain) {
  int erasure_count = 0;
  std::map<std::string_view, int> column_counts;
  const auto add_column = [&](const auto& file_ids) {
    std::set<std::string_view> domains;
    for (const std::uint64_t file_id : file_ids) {
      const std::string* domain = find_domain(file_id);
      if (domain == nullptr) {
        ++erasure_count;
        return;
      }
      domains.insert(*domain);
    }
    for (const std::string_view domain : domains) ++column_counts[domain];
  };
  for (const pb::ParityColumn& column : group.columns()) add_column(column.file_ids());
  for (const pb::DataFile& file : group.files()) add_column(std::array{file.id()});

  // The domains with the most columns are lost first.
  std::vector<int> counts(group.files_size() + 1, 1);
  for (const auto& [domain, count] : column_counts) counts.push_back(count);
  std::ranges::sort(counts, std::greater());
  int tolerance = -1;
  while (erasure_count <= group.files_size()) erasure_count += counts[++tolerance];
  return tolerance;
}

}  // namespace pipesort::storage
