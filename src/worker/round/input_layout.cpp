#include "worker/round/input_layout.h"

#include <algorithm>
#include "util/error.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

void validate_stripes(const pb::InputFile& file) {
  const std::uint64_t stripe_count = file.stripe_first_ordinals().size();
  if (file.stripe_record_count() * stripe_count >= file.record_count()) return;
  throw CorruptionError("input file {}: stripe_count={} does not cover record_count={}", format_id(file.file_id()),
                        stripe_count, file.record_count());
}

}  // namespace

InputLayout::InputLayout(const pb::RoundSpec& spec) : spec_(spec) {
  if (spec.kind() == pb::distribution_round) slices_.emplace(spec.group().slices());
  tallied_ordinals_.add_bounds(spec.tallied_ordinal_bounds());
  for (int index = 0; index < spec.input_files_size(); ++index) {
    const pb::InputFile& file = spec.input_files(index);
    validate_stripes(file);
    has_other_sources_ &= is_share(index) || has_other_source(index);
    if (!file.has_first_rebuilt_record()) file_indexes_.emplace(file.file_id(), index);
  }
}

storage::DataFileInfo InputLayout::get_file_info(std::size_t file_index) const {
  const pb::InputFile& file = get_file(file_index);
  return storage::make_file_info(get_dataset(file_index).dataset_id(), file.file_id(), spec_.record_size(), file);
}

std::size_t InputLayout::find_file_index(std::uint64_t file_id) const {
  const auto entry = file_indexes_.find(file_id);
  if (entry == file_indexes_.end()) throw CorruptionError("file {} is not an input of the round", format_id(file_id));
  return entry->second;
}

Chunk InputLayout::make_chunk(std::size_t file_index, std::uint64_t first_record,
                              std::uint64_t max_record_count) const {
  const pb::InputFile& file = get_file(file_index);
  // A chunk of a share that ends inside a unit would cost each column another seek.
  if (const std::uint64_t unit_count = get_dataset(file_index).unit_record_count();
      unit_count > 0 && is_share(file_index)) {
    const std::uint64_t unit_offset = (file.first_rebuilt_record() + first_record) % unit_count;
    const std::uint64_t aligned_end = round_down(unit_offset + max_record_count, unit_count);
    if (aligned_end > 0) max_record_count = aligned_end - unit_offset;
  }
  const std::uint64_t end_record =
      std::min(file.record_count(), round_up(first_record + 1, file.stripe_record_count()));
  return {file_index, first_record, std::min(max_record_count, end_record - first_record)};
}

std::vector<Chunk> InputLayout::select_parts(const Chunk& chunk) const {
  std::vector<Chunk> parts;
  const std::uint64_t first_ordinal = get_first_ordinal(chunk);
  for (std::uint64_t offset = 0, end = 0; offset < chunk.record_count; offset = end) {
    const std::uint64_t ordinal = first_ordinal + offset;
    const std::uint64_t bound = slices_ ? slices_->get_slice_end(ordinal) : tallied_ordinals_.find_next_bound(ordinal);
    end = std::min(chunk.record_count, bound - first_ordinal);
    if (!slices_ || std::ranges::binary_search(spec_.group().slice_indexes(), slices_->find_slice(ordinal)))
      parts.push_back({chunk.file_index, chunk.first_record + offset, end - offset});
  }
  return parts;
}

std::uint64_t InputLayout::get_first_ordinal(const Chunk& chunk) const {
  const pb::InputFile& file = get_file(chunk.file_index);
  return file.stripe_first_ordinals(static_cast<int>(chunk.first_record / file.stripe_record_count())) +
         chunk.first_record % file.stripe_record_count();
}

}  // namespace pipesort::worker
