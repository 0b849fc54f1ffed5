#include "net/s3/s3_settings.h"

#include <algorithm>
#include <map>
#include <regex>
#include <sstream>

#include "io/small_file.h"
#include "net/transport/address.h"
#include "util/error.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kMaxEndpointSize = 300;

std::vector<ObjectUrl> get_object_roots(const ConfigTable& table, std::string_view key) {
  std::vector<ObjectUrl> roots;
  try {
    for (const std::string& root : table.get_strings(key)) roots.push_back(parse_object_url(root));
  } catch (const InvalidInputError& error) {
    table.reject_value(key, error.what());
  }
  return roots;
}

std::string trim_blanks(std::string_view text) {
  const std::size_t start = text.find_first_not_of(" \t\r");
  if (start == std::string_view::npos) return "";
  return std::string(text.substr(start, text.find_last_not_of(" \t\r") + 1 - start));
}

using Profile = std::map<std::string, std::string>;

// Returns the profiles by name. Their keys are in lowercase.
std::map<std::string, Profile> parse_profiles(std::string text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::map<std::string, Profile> profiles;
  Profile* profile = nullptr;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    line = trim_blanks(line);
    if (line.starts_with('#') || line.starts_with(';')) continue;
    if (line.starts_with('[')) {
      profile = &profiles[trim_blanks(line.substr(1, line.find(']') - 1))];
    } else if (const std::size_t separator = line.find('='); separator != std::string::npos && profile != nullptr) {
      std::string key = trim_blanks(line.substr(0, separator));
      std::ranges::transform(key, key.begin(), [](unsigned char character) { return std::tolower(character); });
      const std::string value = trim_blanks(line.substr(separator + 1));
      // A comment may follow.
      (*profile)[key] = trim_blanks(value.substr(0, std::min({value.find(" #"), value.find(" ;"), value.find('\t')})));
    }
  }
  return profiles;
}

}  // namespace

S3Endpoint parse_s3_endpoint(const std::string& url) {
  static const std::regex kPattern(R"((https?)://(([A-Za-z0-9._-]+)|\[([0-9A-Fa-f:.]+)\])(:[0-9]{1,5})?/?)");
  std::smatch match;
  if (url.size() > kMaxEndpointSize || !std::regex_match(url, match, kPattern)) {
    throw InvalidInputError("s3_endpoint must have the form https://HOST or https://HOST:PORT, without a user or path");
  }
  S3Endpoint endpoint{match[1] == "https", match[2].str() + match[5].str()};
  if (!endpoint.uses_tls && !is_loopback_host(match[3].str() + match[4].str())) {
    throw InvalidInputError("s3_endpoint={} is not on loopback, so it must use https://", url);
  }
  return endpoint;
}

std::shared_ptr<const S3Settings> load_s3_settings(const ConfigTable& table) {
  const auto keys = {"s3_endpoint", "s3_region",       "s3_credentials_file",
                     "s3_ca_file",  "s3_import_roots", "s3_export_roots"};
  if (std::ranges::none_of(keys, [&](const char* key) { return table.contains(key); })) return nullptr;
  const auto settings = std::make_shared<S3Settings>();
  settings->endpoint = parse_s3_endpoint(table.get_string("s3_endpoint"));
  settings->region = table.get_string("s3_region", "us-east-1");
  const auto is_valid = [](unsigned char character) { return std::isgraph(character) != 0 && character != '/'; };
  if (settings->region.empty() || !std::ranges::all_of(settings->region, is_valid)) {
    table.reject_value("s3_region", "must be a name such as eu-central-1");
  }
  settings->credentials_file = table.get_path("s3_credentials_file");
  if (table.contains("s3_ca_file")) settings->ca_file = table.get_path("s3_ca_file");
  settings->import_roots = get_object_roots(table, "s3_import_roots");
  settings->export_roots = get_object_roots(table, "s3_export_roots");
  return settings;
}

S3Credentials load_s3_credentials(const std::filesystem::path& path) {
  std::map<std::string, Profile> profiles;
  try {
    profiles = parse_profiles(io::read_small_file(path));
  } catch (const IoError& error) {
    throw InvalidInputError("s3_credentials_file: {}", error.what());
  }
  if (profiles.size() != 1 && !profiles.contains("default")) {
    throw InvalidInputError("s3_credentials_file={} has profile_count={}, but no profile [default]", path.string(),
                            profiles.size());
  }
  Profile& profile = profiles.size() == 1 ? profiles.begin()->second : profiles.at("default");
  const auto get_value = [&](const std::string& key, bool is_required) {
    const std::string& value = profile[key];
    const auto is_printable = [](unsigned char character) { return std::isprint(character) != 0; };
    if ((is_required && value.empty()) || !std::ranges::all_of(value, is_printable)) {
      throw InvalidInputError("s3_credentials_file={} needs a printable value for {}", path.string(), key);
    }
    return value;
  };
  return {get_value("aws_access_key_id", true), get_value("aws_secret_access_key", true),
          get_value("aws_session_token", false)};
}

}  // namespace pipesort::net
