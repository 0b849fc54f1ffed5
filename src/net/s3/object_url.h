#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pipesort::net {

inline constexpr std::string_view kObjectUrlScheme = "s3://";

// The address of an object, or the common start of the addresses of several.
struct ObjectUrl {
  std::string bucket;
  std::string key;

  // Returns s3://BUCKET/KEY.
  std::string format() const { return std::string(kObjectUrlScheme) + bucket + "/" + key; }
  ObjectUrl append(std::string_view suffix) const { return {bucket, key + std::string(suffix)}; }
  // The key of the result is empty, or ends with a slash.
  ObjectUrl get_directory_prefix() const { return key.empty() || key.ends_with('/') ? *this : append("/"); }

  bool operator==(const ObjectUrl&) const = default;
};

inline bool is_object_url(std::string_view text) { return text.starts_with(kObjectUrlScheme); }

// Parses s3://BUCKET[/KEY], in which KEY is literal. Throws InvalidInputError, also for a key with an empty, "." or
// ".." component, which a server may resolve to another key.
ObjectUrl parse_object_url(std::string_view text);

// Returns whether `url` begins with the directory prefix of one of `roots`.
bool is_below_roots(const ObjectUrl& url, const std::vector<ObjectUrl>& roots);

}  // namespace pipesort::net
