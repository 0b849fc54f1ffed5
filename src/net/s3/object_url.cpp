#include "net/s3/object_url.h"

#include <algorithm>

#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kMaxBucketNameSize = 255;
constexpr std::size_t kMaxKeySize = 1024;

bool is_valid_bucket_name(std::string_view name) {
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  };
  return !name.empty() && name.size() <= kMaxBucketNameSize && !name.starts_with('.') &&
         std::ranges::all_of(name, is_valid);
}

}  // namespace

ObjectUrl parse_object_url(std::string_view text) {
  const std::string valid_text = replace_invalid_utf8(std::string(text));
  const auto reject = [&](std::string_view reason) { return InvalidInputError("address {:?} {}", valid_text, reason); };
  if (!is_object_url(text)) throw reject("does not have the form s3://BUCKET/PATH");
  if (valid_text != text || text.find('\0') != std::string_view::npos) throw reject("is not UTF-8, or has a NUL byte");
  text.remove_prefix(kObjectUrlScheme.size());
  const std::size_t bucket_size = std::min(text.find('/'), text.size());
  ObjectUrl url{std::string(text.substr(0, bucket_size)),
                std::string(text.substr(std::min(bucket_size + 1, text.size())))};
  if (!is_valid_bucket_name(url.bucket)) throw reject("needs a bucket name of letters, digits, '-', '.' and '_'");
  if (url.key.size() > kMaxKeySize) throw reject(fmt::format("has a key of more than {} bytes", kMaxKeySize));
  const std::string path = "/" + url.get_directory_prefix().key;
  for (const char* component : {"//", "/./", "/../"}) {
    if (path.find(component) != std::string::npos) throw reject("has an empty, '.' or '..' component");
  }
  return url;
}

bool is_below_roots(const ObjectUrl& url, const std::vector<ObjectUrl>& roots) {
  return std::ranges::any_of(roots, [&](const ObjectUrl& root) {
    return root.bucket == url.bucket && url.key.starts_with(root.get_directory_prefix().key);
  });
}

}  // namespace pipesort::net
