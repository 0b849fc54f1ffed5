#include "coordinator/store/stored_manifest.h"

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <unordered_map>
#include <utility>

#include "coordinator/store/catalog.h"
#include "storage/files/stored_files.h"
#include "storage/parity/misplaced_units.h"

namespace pipesort::coordinator {
namespace {

namespace streams = google::protobuf::io;

constexpr std::uint32_t kPackedFormatVersion = 3;

std::string compress(const pb::PackedManifest& packed) {
  std::string bytes;
  streams::StringOutputStream output(&bytes);
  streams::GzipOutputStream::Options options;
  options.format = streams::GzipOutputStream::ZLIB;
  // A publication waits for it.
  options.compression_level = Z_BEST_SPEED;
  streams::GzipOutputStream compressor(&output, options);
  packed.SerializeToZeroCopyStream(&compressor);
  compressor.Close();
  return bytes;
}

class ColumnPacker {
 public:
  explicit ColumnPacker(pb::PackedManifest& packed) : packed_(packed) {
    for (int index = 0; index < packed.file_ids_size(); ++index) file_indexes_.emplace(packed.file_ids(index), index);
  }

  void take_lists(pb::ParityColumn& column) {
    packed_.add_file_counts(column.file_ids_size());
    std::int64_t previous_index = first_index_;
    for (int rank = 0; rank < column.file_ids_size(); ++rank) {
      const auto [entry, is_new] = file_indexes_.try_emplace(column.file_ids(rank), packed_.file_ids_size());
      if (is_new) packed_.add_file_ids(entry->first);
      if (rank == 0) first_index_ = entry->second;
      (rank == 0 ? packed_.mutable_first_file_deltas() : packed_.mutable_file_deltas())
          ->Add(entry->second - std::exchange(previous_index, entry->second));
    }
    packed_.add_row_counts(column.file_numbers_size());
    packed_.mutable_file_numbers()->MergeFrom(column.file_numbers());
    std::vector<std::int64_t> unit_indexes(column.file_ids_size() + 1);
    for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
      const std::int64_t index = column.unit_indexes(row_index);
      packed_.add_unit_index_deltas(index - std::exchange(unit_indexes.at(column.file_numbers(row_index)), index));
    }
    column.clear_file_ids();
    column.clear_file_numbers();
    column.clear_unit_indexes();
  }

 private:
  pb::PackedManifest& packed_;
  std::unordered_map<std::uint64_t, std::int64_t> file_indexes_;
  std::int64_t first_index_ = 0;
};

template <typename List>
auto& get_element(List& list, std::int64_t index) {
  if (index < 0 || std::cmp_greater_equal(index, list.size())) {
    throw CorruptionError("a packed manifest refers to index={} of a list with size={}", index, list.size());
  }
  return list.begin()[index];
}

class ColumnUnpacker {
 public:
  explicit ColumnUnpacker(const pb::PackedManifest& packed) : packed_(packed) {}

  void restore_lists(pb::ParityColumn& column) {
    const auto file_count = static_cast<int>(get_element(packed_.file_counts(), column_count_));
    const auto row_count = static_cast<int>(get_element(packed_.row_counts(), column_count_++));
    column.mutable_file_ids()->Reserve(file_count);
    column.mutable_file_numbers()->Reserve(row_count);
    column.mutable_unit_indexes()->Reserve(row_count);
    if (file_count > 0) first_index_ += get_element(packed_.first_file_deltas(), first_file_count_++);
    std::int64_t index = first_index_;
    for (int rank = 0; rank < file_count; ++rank) {
      if (rank > 0) index += get_element(packed_.file_deltas(), other_file_count_++);
      column.add_file_ids(get_element(packed_.file_ids(), index));
    }
    std::vector<std::int64_t> unit_indexes(file_count + 1);
    for (int row_index = 0; row_index < row_count; ++row_index, ++row_count_) {
      const std::uint32_t file_number = get_element(packed_.file_numbers(), row_count_);
      std::int64_t& unit_index = get_element(unit_indexes, file_number);
      unit_index += get_element(packed_.unit_index_deltas(), row_count_);
      column.add_file_numbers(file_number);
      column.add_unit_indexes(unit_index);
    }
  }

 private:
  const pb::PackedManifest& packed_;
  std::int64_t first_index_ = 0;
  // The elements that have been read from each list.
  int column_count_ = 0;
  int first_file_count_ = 0;
  int other_file_count_ = 0;
  int row_count_ = 0;
};

}  // namespace

pb::StoredManifest pack_manifest(pb::Manifest manifest) {
  pb::StoredManifest stored;
  stored.mutable_header()->set_format_version(kPackedFormatVersion);
  stored.mutable_header()->set_name(manifest.header().name());
  pb::PackedManifest packed;
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    packed.add_file_ids(file->id());
    file->clear_id();
  }
  ColumnPacker packer(packed);
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (pb::ParityColumn& column : *group.mutable_columns()) packer.take_lists(column);
  }
  *packed.mutable_manifest() = std::move(manifest);
  packed.set_has_checked_unit_indexes(true);
  stored.set_packed_manifest(compress(packed));
  return stored;
}

pb::Manifest unpack_manifest(const catalog::CatalogEntries::value_type& entry) {
  const auto stored = parse_catalog_entry<pb::StoredManifest>(entry);
  if (stored.packed_manifest().empty()) return parse_catalog_entry<pb::Manifest>(entry);
  streams::ArrayInputStream input(stored.packed_manifest().data(), static_cast<int>(stored.packed_manifest().size()));
  streams::GzipInputStream decompressor(&input);
  pb::PackedManifest packed;
  if (!packed.ParseFromZeroCopyStream(&decompressor) || !packed.has_manifest()) {
    throw CorruptionError("catalog key={} is not a valid {}", entry.first, packed.GetTypeName());
  }
  pb::Manifest manifest = std::move(*packed.mutable_manifest());
  int file_count = 0;
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    file->set_id(get_element(packed.file_ids(), file_count++));
  }
  ColumnUnpacker unpacker(packed);
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (pb::ParityColumn& column : *group.mutable_columns()) unpacker.restore_lists(column);
  }
  if (!packed.has_checked_unit_indexes()) storage::mark_unverified_groups(manifest);
  return manifest;
}

}  // namespace pipesort::coordinator
