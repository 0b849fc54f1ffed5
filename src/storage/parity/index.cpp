#include "storage/parity/index.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "storage/files/manifest_layout.h"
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

// Like get_group_tolerance(). `domains` has those of the files of all columns, and then those of the parity files.
int count_tolerated_losses(const pb::ParityGroup& group, std::span<const std::string* const> domains) {
  int erasure_count = 0;
  // Each domain of each column that is no erasure.
  std::vector<std::string_view> column_domains;
  const auto add_column = [&](std::size_t file_count) {
    const std::span file_domains = std::exchange(domains, domains.subspan(file_count)).first(file_count);
    if (std::ranges::count(file_domains, nullptr) > 0) {
      ++erasure_count;
      return;
    }
    const std::size_t start = column_domains.size();
    for (const std::string* domain : file_domains) {
      if (std::ranges::count(std::span(column_domains).subspan(start), *domain) == 0) column_domains.push_back(*domain);
    }
  };
  for (const pb::ParityColumn& column : group.columns()) add_column(column.file_ids_size());
  while (!domains.empty()) add_column(1);

  // The domains with the most columns are lost first.
  std::vector<int> counts(group.files_size() + 1, 1);
  std::ranges::sort(column_domains);
  for (std::size_t index = 0; index < column_domains.size(); ++index) {
    if (index == 0 || column_domains[index] != column_domains[index - 1]) counts.push_back(0);
    ++counts.back();
  }
  std::ranges::sort(counts, std::greater());
  int tolerance = -1;
  while (erasure_count <= group.files_size()) erasure_count += counts[++tolerance];
  return group.is_unverified() ? std::min(tolerance, 0) : tolerance;
}

// Lowers the `tolerances` of the rows of `group` that have bad blocks.
void apply_row_damage(const pb::ParityGroup& group, std::uint64_t unit_size, const DomainLookup& find_domain,
                      const DamageLookup& find_damage, std::vector<std::int8_t>& tolerances) {
  const int row_count = group.columns(0).file_numbers_size();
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
}

}  // namespace

ParityIndex::ParityIndex(std::shared_ptr<const pb::Manifest> manifest) : manifest_(std::move(manifest)) {
  if (manifest_->parity_groups().empty()) return;
  if (get_unit_size() == 0) throw CorruptionError("the manifest has parity groups, but unit_size=0");
  std::vector<std::vector<std::uint32_t>> row_counts(1);
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const std::uint32_t number = add_file(file).number;
      row_counts.resize(files_.size() + 1);
      row_counts[number].resize(count_units(file));
    }
  }
  group_file_numbers_.resize(manifest_->parity_groups_size());
  for (int group_index = 0; group_index < manifest_->parity_groups_size(); ++group_index) {
    const pb::ParityGroup& group = manifest_->parity_groups(group_index);
    validate_group(group, group_index);
    for (const pb::ParityColumn& column : group.columns()) add_column(group_index, column, row_counts);
    for (const pb::DataFile& file : group.files()) {
      FileEntry& entry = add_file(file);
      entry.group_indexes = {group_index};
      group_file_numbers_[group_index].push_back(entry.number);
    }
  }
  for (auto& [file_id, entry] : files_) {
    entry.is_covered_once =
        entry.number < row_counts.size() &&
        std::ranges::all_of(row_counts[entry.number], [](std::uint32_t count) { return count == 1; });
  }
}

ParityIndex::FileEntry& ParityIndex::add_file(const pb::DataFile& file) {
  FileEntry& entry = files_[file.id()];
  if (entry.number == 0) entry.number = files_.size();
  entry.file = &file;
  return entry;
}

void ParityIndex::add_column(int group_index, const pb::ParityColumn& column,
                             std::vector<std::vector<std::uint32_t>>& row_counts) {
  std::vector<std::uint32_t>& numbers = group_file_numbers_[group_index];
  const std::size_t start = numbers.size();
  for (const std::uint64_t file_id : column.file_ids()) {
    const auto entry = files_.find(file_id);
    const bool is_data_file = entry != files_.end() && entry->second.number < row_counts.size();
    numbers.push_back(is_data_file ? entry->second.number : 0);
    if (is_data_file) entry->second.group_indexes.push_back(group_index);
  }
  for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
    const std::uint32_t number =
        column.file_numbers(row_index) == 0 ? 0 : numbers[start + column.file_numbers(row_index) - 1];
    if (number == 0) continue;
    const std::size_t unit_count = row_counts[number].size();
    if (column.unit_indexes(row_index) < unit_count) {
      ++row_counts[number][column.unit_indexes(row_index)];
      continue;
    }
    throw CorruptionError("parity group_index={} has unit_index={} of a file with unit_count={}", group_index,
                          column.unit_indexes(row_index), unit_count);
  }
}

std::uint64_t ParityIndex::count_units(const pb::DataFile& file) const {
  return count_parity_units(file, manifest_->header());
}

std::uint64_t ParityIndex::get_unit_size() const { return get_parity_unit_size(manifest_->header()); }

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
  // By entry number.
  std::vector<const std::string*> domains(files_.size() + 1);
  std::vector<const pb::DamagedFile*> damages(domains.size());
  for (const auto& [file_id, entry] : files_) {
    domains[entry.number] = find_domain(file_id);
    if (find_damage) damages[entry.number] = find_damage(file_id);
  }
  // By group index.
  std::vector<std::vector<std::int8_t>> row_tolerances;
  std::vector<std::optional<std::int8_t>> undamaged_tolerances;
  std::vector<const std::string*> group_domains;
  for (const pb::ParityGroup& group : manifest_->parity_groups()) {
    const std::vector<std::uint32_t>& numbers = group_file_numbers_[row_tolerances.size()];
    group_domains.resize(numbers.size());
    std::ranges::transform(numbers, group_domains.begin(), [&](std::uint32_t number) { return domains[number]; });
    const auto tolerance = static_cast<std::int8_t>(count_tolerated_losses(group, group_domains));
    row_tolerances.emplace_back(group.columns(0).file_numbers_size(), tolerance);
    const bool is_damaged =
        std::ranges::any_of(numbers, [&](std::uint32_t number) { return damages[number] != nullptr; });
    if (is_damaged) apply_row_damage(group, get_unit_size(), find_domain, find_damage, row_tolerances.back());
    undamaged_tolerances.push_back(is_damaged ? std::nullopt : std::optional(tolerance));
  }
  std::unordered_map<std::uint64_t, int> tolerances(files_.size());
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const FileEntry& entry = files_.at(file.id());
      // The usual file has the tolerance of its worst group. An absent value is the least.
      std::optional<std::int8_t> tolerance;
      if (entry.is_covered_once) tolerance = kMaxParityCount;
      for (const int index : entry.group_indexes) tolerance = std::min(tolerance, undamaged_tolerances[index]);
      tolerances[file.id()] =
          tolerance ? *tolerance : compute_file_tolerance(entry, damages[entry.number], row_tolerances);
    }
  }
  return tolerances;
}

int ParityIndex::compute_file_tolerance(const FileEntry& entry, const pb::DamagedFile* damage,
                                        const std::vector<std::vector<std::int8_t>>& row_tolerances) const {
  std::vector<std::int8_t> units(count_units(*entry.file), -1);
  // The intact units of a damaged file need no rebuilding.
  for (std::size_t index = 0; damage != nullptr && index < units.size(); ++index) {
    if (!is_range_damaged(*damage, index * get_unit_size(), (index + 1) * get_unit_size())) units[index] = 0;
  }
  for (const int group_index : entry.group_indexes) {
    for (const pb::ParityColumn& column : manifest_->parity_groups(group_index).columns()) {
      for (const int row_index : list_rows(column, {entry.file->id(), 0, units.size()})) {
        std::int8_t& tolerance = units[column.unit_indexes(row_index)];
        tolerance = std::max(tolerance, row_tolerances[group_index][row_index]);
      }
    }
  }
  return units.empty() ? int{kMaxParityCount} : std::ranges::min(units);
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
  std::vector<const std::string*> domains;
  for (const pb::ParityColumn& column : group.columns()) {
    for (const std::uint64_t file_id : column.file_ids()) domains.push_back(find_domain(file_id));
  }
  for (const pb::DataFile& file : group.files()) domains.push_back(find_domain(file.id()));
  return count_tolerated_losses(group, domains);
}

}  // namespace pipesort::storage
