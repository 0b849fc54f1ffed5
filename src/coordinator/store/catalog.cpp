#include "coordinator/store/catalog.h"

#include <utility>

#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kCatalogFormatVersion = 1;

}  // namespace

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

pb::CatalogHeader make_catalog_header(std::uint64_t catalog_id) {
  pb::CatalogHeader header;
  header.set_format_version(kCatalogFormatVersion);
  header.set_catalog_id(catalog_id);
  return header;
}

std::uint64_t read_catalog_id(const catalog::CatalogEntries& entries) {
  const auto entry = entries.find(kCatalogHeaderKey);
  if (entry == entries.end()) {
    throw CorruptionError("catalog with key_count={} has no key={}", entries.size(), kCatalogHeaderKey);
  }
  const auto header = parse_catalog_entry<pb::CatalogHeader>(*entry);
  if (header.format_version() != kCatalogFormatVersion) {
    throw CorruptionError("catalog has format_version={}, but this program supports format_version={}",
                          header.format_version(), kCatalogFormatVersion);
  }
  return header.catalog_id();
}

}  // namespace pipesort::coordinator
