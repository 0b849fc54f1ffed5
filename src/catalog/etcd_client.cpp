#include "catalog/etcd_client.h"

#include <openssl/evp.h>

#include "util/error.h"

namespace pipesort::catalog {
namespace {

// Bounds one response at about 50 MB, if every value has the largest size that the catalog writes.
constexpr int kScanBatchSize = 64;

std::string encode_base64(const std::string& bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size())) < 0) {
    throw CorruptionError("etcd returned invalid base64: size={}", text.size());
  }
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

// The gateway writes 64-bit integers as strings, and omits zero.
std::int64_t get_integer(const Json& object, const char* name) { return std::stoll(object.value(name, "0")); }

EtcdEntry parse_entry(const Json& entry) {
  return {.key = decode_base64(entry.at("key")),
          .value = decode_base64(entry.value("value", "")),
          .create_revision = get_integer(entry, "create_revision"),
          .version = get_integer(entry, "version"),
          .lease_id = get_integer(entry, "lease")};
}

std::optional<EtcdEntry> parse_single_entry(const Json& range_response) {
  if (!range_response.contains("kvs")) return std::nullopt;
  return parse_entry(range_response["kvs"].at(0));
}

Json make_comparison(const std::string& key, const char* target, const char* field, std::int64_t expected_value) {
  return {
      {"key", encode_base64(key)}, {"target", target}, {"result", "EQUAL"}, {field, std::to_string(expected_value)}};
}

Json encode_operation(const EtcdOperation& operation) {
  const bool is_put = operation.kind == EtcdOperation::Kind::kPut;
  return {
      {is_put ? "request_put" : "request_delete_range",
       {{"key", encode_base64(operation.key)}, {is_put ? "value" : "range_end", encode_base64(operation.argument)}}}};
}

}  // namespace

EtcdOperation EtcdOperation::make_put(std::string key, std::string value) {
  return {Kind::kPut, std::move(key), std::move(value)};
}

EtcdOperation EtcdOperation::make_delete(const std::string& key) { return make_delete_range(key, key + '\0'); }

EtcdOperation EtcdOperation::make_delete_range(std::string key, std::string range_end) {
  return {Kind::kDeleteRange, std::move(key), std::move(range_end)};
}

std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

std::optional<EtcdEntry> EtcdClient::get(const std::string& key) {
  return parse_single_entry(gateway_.post("kv/range", {{"key", encode_base64(key)}}));
}

void EtcdClient::scan(const std::string& prefix, const std::function<void(EtcdEntry)>& visit) {
  Json request{
      {"key", encode_base64(prefix)}, {"range_end", encode_base64(get_prefix_end(prefix))}, {"limit", kScanBatchSize}};
  while (true) {
    const Json response = gateway_.post("kv/range", request);
    if (!response.contains("kvs")) return;
    for (const Json& entry : response["kvs"]) visit(parse_entry(entry));
    if (!response.value("more", false)) return;
    if (!request.contains("revision")) request["revision"] = response.at("header").at("revision");
    request["key"] = encode_base64(decode_base64(response["kvs"].back().at("key")) + '\0');
  }
}

EtcdEntry EtcdClient::create(const std::string& key, const std::string& value, std::int64_t lease_id) {
  Json put = encode_operation(EtcdOperation::make_put(key, value));
  put["request_put"]["lease"] = std::to_string(lease_id);
  return run_transaction(key, Json::array({make_comparison(key, "CREATE", "create_revision", 0)}), Json::array({put}))
      .value();
}

std::optional<EtcdEntry> EtcdClient::write_if_unchanged(const EtcdEntry& guard,
                                                        const std::vector<EtcdOperation>& operations) {
  Json requests = Json::array();
  Json& increment = requests.emplace_back(encode_operation(EtcdOperation::make_put(guard.key, guard.value)));
  increment["request_put"]["ignore_lease"] = true;
  for (const EtcdOperation& operation : operations) requests.push_back(encode_operation(operation));
  return run_transaction(guard.key,
                         Json::array({make_comparison(guard.key, "CREATE", "create_revision", guard.create_revision),
                                      make_comparison(guard.key, "VERSION", "version", guard.version)}),
                         std::move(requests));
}

std::optional<EtcdEntry> EtcdClient::run_transaction(const std::string& key, Json comparisons, Json operations) {
  const Json read{{"request_range", {{"key", encode_base64(key)}}}};
  operations.push_back(read);
  const Json response = gateway_.post(
      "kv/txn",
      {{"compare", std::move(comparisons)}, {"success", std::move(operations)}, {"failure", Json::array({read})}});
  return parse_single_entry(response.at("responses").back().at("response_range"));
}

std::int64_t EtcdClient::create_lease(std::chrono::seconds ttl) {
  return get_integer(gateway_.post("lease/grant", {{"TTL", ttl.count()}}), "ID");
}

bool EtcdClient::renew_lease(std::int64_t lease_id) {
  const Json response = gateway_.post("lease/keepalive", {{"ID", std::to_string(lease_id)}});
  return get_integer(response.at("result"), "TTL") > 0;
}

void EtcdClient::revoke_lease(std::int64_t lease_id) {
  try {
    gateway_.post("lease/revoke", {{"ID", std::to_string(lease_id)}});
  } catch (const NotFoundError&) {
    // The lease has expired, or an earlier attempt has revoked it.
  }
}

std::int64_t EtcdClient::get_database_size() {
  return get_integer(gateway_.post("maintenance/status", Json::object()), "dbSize");
}

double EtcdClient::get_metric(const std::string& name) {
  const std::string line_start = "\n" + name + " ";
  const std::string metrics = gateway_.get_metrics();
  const std::size_t offset = metrics.find(line_start);
  if (offset == std::string::npos) throw UnavailableError("etcd has no metric {}", name);
  return std::strtod(metrics.c_str() + offset + line_start.size(), nullptr);
}

std::int64_t EtcdClient::get_quota() {
  return static_cast<std::int64_t>(get_metric("etcd_server_quota_backend_bytes"));
}

std::string EtcdClient::get_process_identity() {
  const Json status = gateway_.post("maintenance/status", Json::object());
  return fmt::format("{} {:.2f}", status.at("header").value("member_id", ""), get_metric("process_start_time_seconds"));
}

std::size_t EtcdClient::get_member_count() {
  return gateway_.post("cluster/member/list", Json::object()).at("members").size();
}

std::int64_t EtcdClient::get_revision() {
  return get_integer(gateway_.post("maintenance/status", Json::object()).at("header"), "revision");
}

RevisionOffset EtcdClient::measure_revision_offset(const std::string& key) {
  // A status is not linearizable, and its fields are not read atomically, so two linearizable reads bound the revision
  // at its Raft index.
  const auto read_revision = [&] {
    return get_integer(gateway_.post("kv/range", {{"key", encode_base64(key)}}).at("header"), "revision");
  };
  const std::int64_t min_revision = read_revision();
  const Json status = gateway_.post("maintenance/status", Json::object());
  const std::int64_t member_revision = get_integer(status.at("header"), "revision");
  if (member_revision < min_revision) {
    throw UnavailableError("an etcd member has revision={}, expected at least {}", member_revision, min_revision);
  }
  const std::int64_t raft_index = get_integer(status, "raftIndex");
  return {.lower_bound = min_revision - raft_index, .upper_bound = read_revision() - raft_index};
}

std::vector<std::string> EtcdClient::list_unstarted_members() {
  std::vector<std::string> peer_urls;
  const Json response = gateway_.post("cluster/member/list", Json::object());
  // A member publishes its client URLs when it starts.
  for (const Json& member : response.at("members")) {
    if (!member.contains("clientURLs")) peer_urls.push_back(member.at("peerURLs").at(0).get<std::string>());
  }
  return peer_urls;
}

void EtcdClient::compact(std::int64_t revision) {
  gateway_.post("kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}});
}

}  // namespace pipesort::catalog
