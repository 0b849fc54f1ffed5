#include "coordinator/store/catalog.h"

#include <google/protobuf/unknown_field_set.h>

#include <utility>

#include "util/random_id.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

// Releases up to 0.5.0 have version 1. They must not open version 2, because they would not revoke its listed tokens.
constexpr std::uint32_t kCatalogFormatVersion = 2;

// Returns `bytes`, a serialized message of type `descriptor`, with valid UTF-8 in all string fields.
std::string repair_string_fields(const google::protobuf::Descriptor& descriptor, std::string bytes) {
  using google::protobuf::FieldDescriptor;
  google::protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromString(bytes)) return bytes;
  for (int index = 0; index < fields.field_count(); ++index) {
    google::protobuf::UnknownField& field = *fields.mutable_field(index);
    const FieldDescriptor* definition = descriptor.FindFieldByNumber(field.number());
    if (definition == nullptr || field.type() != google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED) continue;
    if (definition->type() == FieldDescriptor::TYPE_STRING) {
      field.set_length_delimited(replace_invalid_utf8(field.length_delimited()));
    } else if (definition->type() == FieldDescriptor::TYPE_MESSAGE) {
      field.set_length_delimited(repair_string_fields(*definition->message_type(), field.length_delimited()));
    }
  }
  fields.SerializeToString(&bytes);
  return bytes;
}

}  // namespace

void parse_catalog_entry(const catalog::CatalogEntries::value_type& entry, google::protobuf::Message& message) {
  if (!message.ParseFromString(entry.second) &&
      !message.ParseFromString(repair_string_fields(*message.GetDescriptor(), entry.second))) {
    throw CorruptionError("catalog key={} is not a valid {}", entry.first, message.GetTypeName());
  }
}

std::string make_catalog_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

std::string make_catalog_key(std::string_view prefix, std::uint64_t id) {
  return make_catalog_key(prefix, format_id(id));
}

void CatalogWriter::put(const std::string& key, const google::protobuf::MessageLite& value) {
  puts_[key] = value.SerializeAsString();
}

void CatalogWriter::erase(const std::string& key) {
  puts_.erase(key);
  deletes_.push_back(key);
}

void CatalogWriter::run_after_commit(std::function<void()> effect) { effects_.push_back(std::move(effect)); }

void CatalogWriter::commit() {
  if (!puts_.empty() || !deletes_.empty()) store_.commit(puts_, deletes_);
  puts_.clear();
  deletes_.clear();
  for (const std::function<void()>& effect : std::exchange(effects_, {})) effect();
}

void CatalogWriter::stage_and_commit(const std::function<void()>& stage_changes) {
  try {
    stage_changes();
  } catch (const std::exception& error) {
    throw catalog::LeadershipLost(fmt::format("a change of the catalog is incomplete: {}", error.what()));
  }
  commit();
}

pb::CatalogHeader make_catalog_header(std::uint64_t catalog_id, std::uint64_t version) {
  pb::CatalogHeader header;
  header.set_format_version(kCatalogFormatVersion);
  header.set_catalog_id(catalog_id);
  header.set_version(version);
  return header;
}

pb::CatalogHeader read_catalog_header(const catalog::CatalogEntries& entries) {
  const auto entry = entries.find(kCatalogHeaderKey);
  if (entry == entries.end()) {
    throw CorruptionError("catalog with key_count={} has no key={}", entries.size(), kCatalogHeaderKey);
  }
  auto header = parse_catalog_entry<pb::CatalogHeader>(*entry);
  if (header.format_version() == 0 || header.format_version() > kCatalogFormatVersion) {
    throw CorruptionError("catalog has format_version={}, but this program supports up to format_version={}",
                          header.format_version(), kCatalogFormatVersion);
  }
  header.set_format_version(kCatalogFormatVersion);
  return header;
}

}  // namespace pipesort::coordinator
