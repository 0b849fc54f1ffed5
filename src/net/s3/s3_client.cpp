#include "net/s3/s3_client.h"

#include <algorithm>
#include <charconv>
#include <pugixml.hpp>

#include "util/hex.h"

namespace pipesort::net {
namespace {

constexpr long kNotFoundStatus = 404;
constexpr long kPreconditionFailedStatus = 412;

// A response body. Its accessors throw UnavailableError, because a response with status 200 can be cut off.
class XmlResponse {
 public:
  XmlResponse(const HttpResponse& response, const char* root_name) {
    if (document_.load_buffer(response.body.data(), response.body.size())) root_ = document_.child(root_name);
    if (!root_) throw UnavailableError("the response is not a valid {} of XML", root_name);
  }

  pugi::xml_node get_root() const { return root_; }
  bool is_truncated() const { return root_.child("IsTruncated").text().as_bool(); }

  static std::string get_text(pugi::xml_node parent, const char* name) {
    std::string text = parent.child_value(name);
    if (text.empty()) throw UnavailableError("the response lacks the element {}", name);
    return text;
  }

  static std::uint64_t get_number(pugi::xml_node parent, const char* name) {
    const std::string text = get_text(parent, name);
    std::uint64_t number = 0;
    const std::from_chars_result result = std::from_chars(text.data(), text.data() + text.size(), number);
    if (result.ec != std::errc() || *result.ptr != '\0') throw UnavailableError("the element {} is no number", name);
    return number;
  }

  // Sets the query parameter for the next page from the element `name`, which must differ from the previous page's.
  void advance_page(const char* name, std::string& parameter) const {
    const std::string marker = get_text(root_, name);
    if (marker == parameter) throw UnavailableError("the listing repeats its {}", name);
    parameter = marker;
  }

 private:
  pugi::xml_document document_;
  pugi::xml_node root_;
};

// An ETag goes into headers and XML.
std::string parse_etag(std::string_view text) {
  if (text.size() >= 2 && text.starts_with('"') && text.ends_with('"')) text = text.substr(1, text.size() - 2);
  const auto is_valid = [](unsigned char character) {
    return std::isgraph(character) != 0 && std::string_view("\"<>&").find(character) == std::string_view::npos;
  };
  if (text.empty() || !std::ranges::all_of(text, is_valid)) throw UnavailableError("the response has no valid ETag");
  return std::string(text);
}

std::string decode_listed_key(std::string_view text) {
  std::string key;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      key += text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::optional<std::string> byte = decode_hex(text.substr(index + 1, 2));
    if (!byte || byte->empty()) throw UnavailableError("the listing has a key with an invalid escape");
    key += *byte;
    index += 2;
  }
  return key;
}

std::vector<ObjectVersion> parse_object_page(const XmlResponse& page, const ObjectUrl& prefix) {
  const bool is_encoded = std::string_view(page.get_root().child_value("EncodingType")) == "url";
  std::vector<ObjectVersion> objects;
  for (const pugi::xml_node entry : page.get_root().children("Contents")) {
    std::string key = XmlResponse::get_text(entry, "Key");
    if (is_encoded) key = decode_listed_key(key);
    if (!key.starts_with(prefix.key)) throw UnavailableError("the listing has a key outside its prefix");
    const std::uint64_t size = XmlResponse::get_number(entry, "Size");
    // Some servers list directories, which have no ETag.
    std::string etag = size == 0 && key.ends_with('/') ? "" : parse_etag(entry.child_value("ETag"));
    objects.push_back({{prefix.bucket, std::move(key)}, size, std::move(etag)});
  }
  return objects;
}

[[noreturn]] void throw_changed_object(const ObjectVersion& object) {
  throw Error(ErrorCode::kFailed, "object {} has been changed or deleted since it was listed with etag={}",
              object.url.format(), object.etag);
}

void check_range_response(const ObjectVersion& object, std::uint64_t offset, std::size_t size,
                          const HttpResponse& response) {
  // A server may ignore If-Match.
  if (parse_etag(response.get_header("etag")) != object.etag) throw_changed_object(object);
  const bool is_whole_object = size == object.size && response.get_header("content-length") == std::to_string(size);
  const std::string range = fmt::format("bytes {}-{}/{}", offset, offset + size - 1, object.size);
  if (response.status == 206 ? response.get_header("content-range") != range : !is_whole_object) {
    throw Error(ErrorCode::kFailed, "the store has not answered with the requested range ({}) of object {}", range,
                object.url.format());
  }
  if (response.destination_size != size) {
    throw UnavailableError("the response has {} of {} bytes", response.destination_size, size);
  }
}

void ignore_response(const HttpResponse& /*response*/) {}

}  // namespace

S3Request S3Client::make_object_request(const std::string& method, const ObjectUrl& url, HttpFields query) const {
  if (!is_below_roots(parse_object_url(url.format()), roots_)) {
    throw RefusedError("{} is not below the worker's S3 roots", url.format());
  }
  return {method, fmt::format("/{}/{}", url.bucket, url.key), std::move(query)};
}

S3Request S3Client::make_listing_request(const ObjectUrl& prefix, HttpFields query) const {
  query["prefix"] = prefix.key;
  // The prefix may end within a component, as with the dot of a hidden name.
  S3Request request = make_object_request("GET", {prefix.bucket, prefix.key.substr(0, prefix.key.rfind('/') + 1)});
  request.path = "/" + prefix.bucket;
  request.query = std::move(query);
  return request;
}

void S3Client::list_objects(const ObjectUrl& prefix, const std::function<void(ObjectVersion)>& visit,
                            const std::stop_token& stop) {
  S3Request request = make_listing_request(prefix, {{"list-type", "2"}, {"encoding-type", "url"}});
  std::string token;
  for (bool is_truncated = true; is_truncated;) {
    std::vector<ObjectVersion> objects;
    const auto parse_page = [&](const HttpResponse& response) {
      const XmlResponse page(response, "ListBucketResult");
      objects = parse_object_page(page, prefix);
      is_truncated = XmlResponse::get_text(page.get_root(), "IsTruncated") != "false";
      if (is_truncated) page.advance_page("NextContinuationToken", token);
    };
    session_.send("list " + prefix.format(), request, parse_page, stop);
    for (ObjectVersion& object : objects) visit(std::move(object));
    request.query["continuation-token"] = token;
  }
}

void S3Client::read_range(const ObjectVersion& object, std::uint64_t offset, MutableBytes destination,
                          const std::stop_token& stop) {
  S3Request request = make_object_request("GET", object.url);
  request.headers = {{"if-match", '"' + parse_etag(object.etag) + '"'},
                     {"range", fmt::format("bytes={}-{}", offset, offset + destination.size() - 1)}};
  try {
    session_.send("read " + object.url.format(), std::move(request),
                  std::bind_front(check_range_response, object, offset, destination.size()), stop, destination);
  } catch (const StoreRefusalError& error) {
    constexpr long kInvalidRangeStatus = 416;
    const long status = error.get_status();
    if (status == kNotFoundStatus || status == kPreconditionFailedStatus || status == kInvalidRangeStatus)
      throw_changed_object(object);
    throw;
  }
}

std::optional<SmallObject> S3Client::read_small_object(const ObjectUrl& url, const std::stop_token& stop) {
  SmallObject object;
  try {
    const auto store = [&](const HttpResponse& response) {
      object = {response.body, parse_etag(response.get_header("etag"))};
    };
    session_.send("read " + url.format(), make_object_request("GET", url), store, stop);
  } catch (const StoreRefusalError& error) {
    if (error.get_store_code() == "NoSuchKey") return std::nullopt;
    throw;
  }
  return object;
}

void S3Client::delete_object(const ObjectUrl& url, const std::string& etag, const std::stop_token& stop) {
  S3Request request = make_object_request("DELETE", url);
  if (!etag.empty()) request.headers["if-match"] = '"' + parse_etag(etag) + '"';
  try {
    session_.send("delete " + url.format(), std::move(request), ignore_response, stop);
  } catch (const StoreRefusalError& error) {
    if (error.get_store_code() != "NoSuchKey" && error.get_status() != kPreconditionFailedStatus) throw;
  }
}

MultipartUpload S3Client::create_upload(const ObjectUrl& url, const std::stop_token& stop) {
  MultipartUpload upload{url};
  const auto store_id = [&](const HttpResponse& response) {
    upload.id = XmlResponse::get_text(XmlResponse(response, "InitiateMultipartUploadResult").get_root(), "UploadId");
  };
  session_.send("start the upload of " + url.format(), make_object_request("POST", url, {{"uploads", ""}}), store_id,
                stop);
  return upload;
}

std::string S3Client::upload_part(const MultipartUpload& upload, std::size_t part_index, Bytes bytes,
                                  const std::stop_token& stop) {
  if (part_index >= kMaxPartCount) {
    throw Error(ErrorCode::kFailed, "object {} needs more than max_part_count={} parts", upload.url.format(),
                kMaxPartCount);
  }
  S3Request request =
      make_object_request("PUT", upload.url, {{"partNumber", std::to_string(part_index + 1)}, {"uploadId", upload.id}});
  request.body = bytes;
  std::string etag;
  session_.send(
      fmt::format("upload part {} of {}", part_index + 1, upload.url.format()), std::move(request),
      [&](const HttpResponse& response) { etag = parse_etag(response.get_header("etag")); }, stop);
  return etag;
}

std::optional<std::vector<std::string>> S3Client::list_parts(const MultipartUpload& upload,
                                                             const std::stop_token& stop) {
  S3Request request = make_object_request("GET", upload.url, {{"uploadId", upload.id}});
  std::map<std::uint64_t, std::string> etags_by_number;
  std::string marker;
  for (bool is_truncated = true; is_truncated; request.query["part-number-marker"] = marker) {
    const auto parse_page = [&](const HttpResponse& response) {
      const XmlResponse page(response, "ListPartsResult");
      for (const pugi::xml_node part : page.get_root().children("Part"))
        etags_by_number[XmlResponse::get_number(part, "PartNumber")] = parse_etag(part.child_value("ETag"));
      is_truncated = page.is_truncated();
      if (is_truncated) page.advance_page("NextPartNumberMarker", marker);
    };
    try {
      session_.send("list the parts of " + upload.url.format(), request, parse_page, stop);
    } catch (const StoreRefusalError& error) {
      if (error.is_missing_upload()) return std::nullopt;
      throw;
    }
  }
  std::vector<std::string> etags;
  etags.reserve(etags_by_number.size());
  for (auto& entry : etags_by_number) etags.push_back(std::move(entry.second));
  return etags;
}

bool S3Client::try_complete_upload(const MultipartUpload& upload, const std::vector<std::string>& part_etags,
                                   bool is_exclusive, const std::stop_token& stop) {
  std::string body = R"(<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)";
  for (std::size_t index = 0; index < part_etags.size(); ++index)
    body += fmt::format(R"(<Part><PartNumber>{}</PartNumber><ETag>"{}"</ETag></Part>)", index + 1, part_etags[index]);
  body += "</CompleteMultipartUpload>";
  S3Request request = make_object_request("POST", upload.url, {{"uploadId", upload.id}});
  if (is_exclusive) request.headers["if-none-match"] = "*";
  request.body = std::as_bytes(std::span(body));
  try {
    session_.send(
        "complete the upload of " + upload.url.format(), std::move(request),
        [](const HttpResponse& response) { XmlResponse(response, "CompleteMultipartUploadResult"); }, stop);
  } catch (const StoreRefusalError& error) {
    if (error.is_missing_upload() || error.get_store_code() == "PreconditionFailed") return false;
    throw;
  }
  return true;
}

bool S3Client::try_abort_upload(const MultipartUpload& upload, const std::stop_token& stop) {
  try {
    session_.send("abort the upload of " + upload.url.format(),
                  make_object_request("DELETE", upload.url, {{"uploadId", upload.id}}), ignore_response, stop);
  } catch (const StoreRefusalError& error) {
    if (error.is_missing_upload()) return false;
    throw;
  }
  return true;
}

std::vector<MultipartUpload> S3Client::list_uploads(const ObjectUrl& prefix, const std::stop_token& stop) {
  S3Request request = make_listing_request(prefix, {{"uploads", ""}});
  std::vector<MultipartUpload> uploads;
  std::string id_marker;
  for (bool is_truncated = true; is_truncated; request.query["upload-id-marker"] = id_marker) {
    std::string key_marker;
    const auto parse_page = [&](const HttpResponse& response) {
      const XmlResponse page(response, "ListMultipartUploadsResult");
      for (const pugi::xml_node entry : page.get_root().children("Upload")) {
        MultipartUpload upload{{prefix.bucket, XmlResponse::get_text(entry, "Key")},
                               XmlResponse::get_text(entry, "UploadId")};
        if (upload.url.key.starts_with(prefix.key)) uploads.push_back(std::move(upload));
      }
      is_truncated = page.is_truncated();
      key_marker = page.get_root().child_value("NextKeyMarker");
      if (is_truncated) page.advance_page("NextUploadIdMarker", id_marker);
    };
    session_.send("list the uploads of " + prefix.format(), request, parse_page, stop);
    request.query["key-marker"] = key_marker;
  }
  return uploads;
}

}  // namespace pipesort::net
