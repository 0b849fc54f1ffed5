#include "catalog/catalog_format.h"

#include "net/transport/message.h"
#include "proto/catalog_store.pb.h"
#include "util/crc32.h"
#include "util/numeric.h"

namespace pipesort::catalog {
namespace {

constexpr std::size_t kPageSize = 512 * kKiB;
// For all values of one transaction together.
constexpr std::size_t kMaxInlineSize = 512 * kKiB;

std::string get_entry_prefix(const std::string& prefix) { return prefix + "entries/"; }

// The pages of one key are adjacent and ordered by generation, because keys contain no NUL byte.
std::string get_page_prefix(const std::string& prefix, const std::string& key) {
  return prefix + "pages/" + key + '\0';
}

CatalogCipher::Plaintext decode_value(const CatalogCipher& cipher, const std::string& prefix, const std::string& key,
                                      const std::string& bytes, std::map<std::string, std::string>& pages) {
  auto stored = net::parse_message<pb::StoredValue>(bytes);
  if (stored.format_version() != kPlainTextFormatVersion && stored.format_version() != kEncryptedFormatVersion) {
    throw CorruptionError("catalog key={}: format_version={} is not the supported version {}", key,
                          stored.format_version(), kEncryptedFormatVersion);
  }
  std::string value = std::move(*stored.mutable_content());
  const std::string page_prefix = get_page_prefix(prefix, key) + stored.page_generation() + '/';
  for (auto page = pages.lower_bound(page_prefix); page != pages.end() && page->first.starts_with(page_prefix);
       page = pages.erase(page)) {
    value += page->second;
  }
  if (compute_crc32(value) != stored.crc32()) {
    throw CorruptionError("catalog key={}: value with size={} does not match its checksum", key, value.size());
  }
  if (stored.format_version() == kPlainTextFormatVersion) return {.bytes = std::move(value), .has_current_key = false};
  return cipher.decrypt(key, value);
}

}  // namespace

void require_complete_catalog(const CatalogEntries& entries, const std::string& prefix) {
  if (!entries.contains(kRestoreMarkerKey)) return;
  throw InvalidInputError("catalog_prefix={} holds an unfinished restore: run 'pipesort catalog restore' again",
                          prefix);
}

std::uint32_t compute_crc32(std::string_view bytes) { return pipesort::compute_crc32(std::as_bytes(std::span(bytes))); }

EncodedCommit encode_commit(const CatalogCipher& cipher, const std::string& prefix, const std::string& generation,
                            const CatalogEntries& puts, const std::vector<std::string>& deletes) {
  EncodedCommit commit;
  const auto delete_old_pages = [&](const std::string& key) {
    const std::string page_prefix = get_page_prefix(prefix, key);
    commit.transaction.push_back(EtcdOperation::make_delete_range(page_prefix, page_prefix + generation));
  };
  std::size_t inline_size = 0;
  for (const auto& [key, plaintext] : puts) {
    const std::string value = cipher.encrypt(key, plaintext);
    pb::StoredValue stored;
    stored.set_format_version(kEncryptedFormatVersion);
    stored.set_crc32(compute_crc32(value));
    if (inline_size + value.size() <= kMaxInlineSize) {
      inline_size += value.size();
      stored.set_content(value);
    } else {
      stored.set_page_generation(generation);
      for (std::size_t offset = 0; offset < value.size(); offset += kPageSize) {
        commit.page_puts.push_back(EtcdOperation::make_put(
            fmt::format("{}{}/{:08x}", get_page_prefix(prefix, key), generation, offset / kPageSize),
            value.substr(offset, kPageSize)));
      }
    }
    commit.transaction.push_back(EtcdOperation::make_put(get_entry_prefix(prefix) + key, stored.SerializeAsString()));
    delete_old_pages(key);
  }
  for (const std::string& key : deletes) {
    if (puts.contains(key)) continue;
    commit.transaction.push_back(EtcdOperation::make_delete(get_entry_prefix(prefix) + key));
    delete_old_pages(key);
  }
  return commit;
}

CatalogSnapshot read_catalog_snapshot(EtcdClient& client, const CatalogCipher& cipher, const std::string& prefix) {
  const std::string entry_prefix = get_entry_prefix(prefix);
  CatalogSnapshot snapshot;
  std::map<std::string, std::string> pages;
  client.scan(prefix, [&](EtcdEntry entry) {
    if (entry.key.starts_with(entry_prefix)) {
      snapshot.entries[entry.key.substr(entry_prefix.size())] = std::move(entry.value);
    } else if (entry.key.starts_with(prefix + "pages/")) {
      pages[entry.key] = std::move(entry.value);
    }
  });
  for (auto& [key, value] : snapshot.entries) {
    CatalogCipher::Plaintext plaintext = decode_value(cipher, prefix, key, value, pages);
    value = std::move(plaintext.bytes);
    if (!plaintext.has_current_key) snapshot.outdated_keys.push_back(key);
  }
  for (const auto& page : pages) snapshot.orphan_page_keys.push_back(page.first);
  return snapshot;
}

std::optional<std::string> read_catalog_entry(EtcdClient& client, const CatalogCipher& cipher,
                                              const std::string& prefix, const std::string& key) {
  CatalogEntries entries;
  for (const std::string& entry_key : {kPendingChangeKey, key}) {
    const std::optional<EtcdEntry> entry = client.get(get_entry_prefix(prefix) + entry_key);
    if (!entry) continue;
    std::map<std::string, std::string> pages;
    client.scan(get_page_prefix(prefix, entry_key), [&](EtcdEntry page) { pages[page.key] = std::move(page.value); });
    entries[entry_key] = decode_value(cipher, prefix, entry_key, entry->value, pages).bytes;
  }
  apply_pending_change(entries);
  return entries.contains(key) ? std::optional(entries.at(key)) : std::nullopt;
}

std::string serialize_change(const CatalogEntries& puts, const std::vector<std::string>& deletes) {
  pb::CatalogChange change;
  change.mutable_puts()->insert(puts.begin(), puts.end());
  change.mutable_deletes()->Add(deletes.begin(), deletes.end());
  return change.SerializeAsString();
}

CatalogChange parse_change(std::string_view bytes) {
  const auto change = net::parse_message<pb::CatalogChange>(bytes);
  return {.puts = {change.puts().begin(), change.puts().end()},
          .deletes = {change.deletes().begin(), change.deletes().end()}};
}

std::optional<CatalogChange> apply_pending_change(CatalogEntries& entries) {
  const CatalogEntries::node_type pending = entries.extract(kPendingChangeKey);
  if (!pending) return std::nullopt;
  CatalogChange change = parse_change(pending.mapped());
  for (const std::string& key : change.deletes) entries.erase(key);
  for (const auto& [key, value] : change.puts) entries[key] = value;
  return change;
}

}  // namespace pipesort::catalog
