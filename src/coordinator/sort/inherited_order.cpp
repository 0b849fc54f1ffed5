#include "coordinator/sort/inherited_order.h"

#include <algorithm>

#include "record/schema/schema.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kDefaultKeyLength = 10;

std::string describe_key(const pb::DatasetHeader& header) {
  std::vector<std::string> fields;
  std::ranges::transform(record::convert_key_fields(header.key()), std::back_inserter(fields),
                         [](const record::KeyField& field) { return record::format_key_field(field); });
  return fmt::format("input {} is sorted by key={}", header.name(), fmt::join(fields, ","));
}

void inherit_schema(const ManifestLookup& get_manifest, pb::SortRequest& request) {
  const std::vector<std::string> inputs = list_inputs(request);
  if (request.has_schema())
    return record::validate_schema(request.schema(), get_manifest(inputs.front())->header().record_size());
  record::SchemaChoice choice;
  for (const std::string& name : inputs) choice.add_input(get_manifest(name)->header());
  if (const std::optional<pb::Schema>& schema = choice.get_schema()) *request.mutable_schema() = *schema;
}

void inherit_key(std::span<const ManifestPointer> sorted_inputs, pb::SortRequest& request) {
  if (sorted_inputs.empty()) return request.add_key()->set_length(kDefaultKeyLength);
  const pb::DatasetHeader& first = sorted_inputs.front()->header();
  for (const ManifestPointer& input : sorted_inputs) {
    if (record::convert_key_fields(input->header().key()) == record::convert_key_fields(first.key())) continue;
    throw InvalidInputError("{}, but {}; choose one with --key", describe_key(first), describe_key(input->header()));
  }
  *request.mutable_key() = first.key();
  for (pb::KeyField& field : *request.mutable_key()) {
    if (record::find_named_field(request.schema(), field) == nullptr) field.clear_name();
  }
}

void inherit_group_prefix(std::span<const ManifestPointer> sorted_inputs, pb::SortRequest& request) {
  const std::vector<record::KeyField> key = record::convert_key_fields(request.key());
  const pb::DatasetHeader* source = nullptr;
  for (const ManifestPointer& input : sorted_inputs) {
    const pb::DatasetHeader& header = input->header();
    const auto common_count = std::ranges::mismatch(key, record::convert_key_fields(header.key())).in1 - key.begin();
    if (header.group_prefix() == 0 || header.group_prefix() > common_count) continue;
    if (source != nullptr && source->group_prefix() != header.group_prefix()) {
      throw InvalidInputError(
          "input {} has group_prefix={}, but input {} has group_prefix={}; choose one with --group-prefix",
          source->name(), source->group_prefix(), header.name(), header.group_prefix());
    }
    source = &header;
    request.set_group_prefix(header.group_prefix());
  }
}

}  // namespace

pb::SortRequest inherit_order(pb::SortRequest request, const ManifestLookup& get_manifest) {
  inherit_schema(get_manifest, request);
  *request.mutable_key() = record::resolve_key_names(request.schema(), request.key());
  std::vector<ManifestPointer> sorted_inputs;
  for (const std::string& name : list_inputs(request)) {
    if (ManifestPointer input = get_manifest(name); !input->header().key().empty())
      sorted_inputs.push_back(std::move(input));
  }
  if (request.key().empty()) inherit_key(sorted_inputs, request);
  if (!request.has_group_prefix()) inherit_group_prefix(sorted_inputs, request);
  return request;
}

}  // namespace pipesort::coordinator
