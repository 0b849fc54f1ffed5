#include "coordinator/sort/sort_inputs.h"

#include <algorithm>

#include "plan/ranges/presorted_input.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {

std::vector<SortInput> resolve_sort_inputs(const pb::SortRequest& request, const ManifestLookup& get_manifest) {
  std::vector<SortInput> inputs;
  for (const std::string& name : list_inputs(request)) {
    const ManifestPointer manifest = get_manifest(name);
    inputs.push_back({manifest, std::make_shared<storage::ParityIndex>(manifest)});
    const pb::DatasetHeader& first = inputs.front().manifest->header();
    if (manifest->header().record_size() != first.record_size()) {
      throw InvalidInputError("input {} has record_size={}, but input {} has record_size={}", name,
                              manifest->header().record_size(), first.name(), first.record_size());
    }
  }
  return inputs;
}

void mark_presorted_inputs(std::span<const record::KeyField> key, std::span<SortInput> inputs, plan::SortShape& shape) {
  for (SortInput& input : inputs) {
    const pb::DatasetHeader& header = input.manifest->header();
    const double fraction =
        static_cast<double>(header.tally().record_count()) / static_cast<double>(shape.record_count + 1);
    // Further key fields of the input only order records that the job's key leaves in input order.
    input.is_presorted = fraction >= plan::kMinPresortedFraction &&
                         std::ranges::mismatch(key, record::convert_key_fields(header.key())).in1 == key.end();
    if (input.is_presorted) shape.presorted_fraction += fraction;
  }
  shape.presorted_input_count = std::max<std::ptrdiff_t>(1, std::ranges::count_if(inputs, &SortInput::is_presorted));
}

std::vector<SortFile> list_sort_files(std::span<const SortInput> inputs) {
  std::vector<SortFile> files;
  std::uint64_t first_ordinal = 0;
  for (std::uint32_t index = 0; index < inputs.size(); ++index) {
    for (storage::FileOrdinals& entry : storage::list_file_ordinals(*inputs[index].manifest)) {
      for (std::uint64_t& ordinal : entry.stripe_first_ordinals) ordinal += first_ordinal;
      if (entry.file->record_count() > 0) files.push_back({std::move(entry), index});
    }
    first_ordinal += inputs[index].manifest->header().tally().record_count();
  }
  return files;
}

std::string describe_input_record(std::span<const SortInput> inputs, std::uint64_t ordinal) {
  for (; inputs.size() > 1 && ordinal >= inputs.front().manifest->header().tally().record_count();
       inputs = inputs.subspan(1))
    ordinal -= inputs.front().manifest->header().tally().record_count();
  const pb::Manifest& manifest = *inputs.front().manifest;
  std::uint64_t record_index = ordinal;
  for (const pb::CopiedFile& file : manifest.copied_files()) {
    if (record_index < file.record_count()) {
      return fmt::format("input file {}{}: record_index={}", file.path(),
                         file.worker().empty() ? "" : " on worker " + file.worker(), record_index);
    }
    record_index -= file.record_count();
  }
  const std::uint32_t record_size = manifest.header().record_size();
  // An import is not striped, and skips the same header in all its files, which it may divide.
  std::uint64_t header_bytes = UINT64_MAX;
  std::uint64_t first_ordinal = 0;
  for (const pb::DataFile* file : storage::list_files(manifest)) {
    const auto replica = std::ranges::find_if(file->replicas(), &pb::Replica::has_imported);
    const std::uint64_t index = ordinal - std::exchange(first_ordinal, first_ordinal + file->record_count());
    if (replica == file->replicas().end()) continue;
    header_bytes = std::min(header_bytes, replica->imported().offset());
    if (index >= file->record_count()) continue;
    return fmt::format("input file {} on worker {}: record_index={}", replica->imported().path(), replica->worker(),
                       (replica->imported().offset() - header_bytes) / record_size + index);
  }
  return fmt::format("dataset {}: record_index={}", manifest.header().name(), ordinal);
}

std::vector<Protection> list_protections(std::span<const SortInput> inputs, const WorkerMap& workers,
                                         const Protection::ReplicaFilter& is_counted) {
  std::vector<Protection> protections;
  protections.reserve(inputs.size());
  for (const SortInput& input : inputs) protections.emplace_back(*input.parity_index, workers, is_counted);
  return protections;
}

}  // namespace pipesort::coordinator
