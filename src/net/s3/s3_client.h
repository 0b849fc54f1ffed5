#pragma once

#include <optional>

#include "net/s3/s3_session.h"
#include "util/numeric.h"

namespace pipesort::net {

// S3's limits for a multipart upload. Only the last part may be smaller.
inline constexpr std::size_t kMinPartBytes = 5 * kMiB;
inline constexpr std::size_t kMaxPartCount = 10'000;

// Returns the heap memory of each concurrent request. libcurl loads the certificate authorities for each connection.
inline std::size_t get_connection_heap_bytes(const S3Settings& settings) {
  return settings.endpoint.uses_tls ? 2 * kMiB : kMiB / 2;
}

// One version of an object. An ETag has no quotes.
struct ObjectVersion {
  ObjectUrl url;
  std::uint64_t size = 0;
  std::string etag;
};

struct SmallObject {
  std::string contents;
  std::string etag;
};

// Its object is invisible until it is completed.
struct MultipartUpload {
  ObjectUrl url;
  std::string id;
};

// The operations of S3 on the objects below some roots. All methods throw as S3Session::send() does, and RefusedError
// for an address outside the roots. Thread-safe.
class S3Client {
 public:
  S3Client(const std::shared_ptr<const S3Settings>& settings, std::vector<ObjectUrl> roots, S3Timeouts timeouts)
      : session_(settings, timeouts), roots_(std::move(roots)) {}

  // Calls `visit` for each object whose key begins with that of `prefix`.
  void list_objects(const ObjectUrl& prefix, const std::function<void(ObjectVersion)>& visit,
                    const std::stop_token& stop);
  // Fills `destination`, which is not empty. Throws Error if the object is no longer that version.
  void read_range(const ObjectVersion& object, std::uint64_t offset, MutableBytes destination,
                  const std::stop_token& stop);
  // Returns nothing if the object does not exist.
  std::optional<SmallObject> read_small_object(const ObjectUrl& url, const std::stop_token& stop);
  // Ignores a missing object. If `etag` is not empty, it keeps an object with another one.
  void delete_object(const ObjectUrl& url, const std::string& etag, const std::stop_token& stop);

  MultipartUpload create_upload(const ObjectUrl& url, const std::stop_token& stop);
  // The store checks the part against its MD5. Returns its ETag.
  std::string upload_part(const MultipartUpload& upload, std::size_t part_index, Bytes bytes,
                          const std::stop_token& stop);
  // Returns their ETags in order, or nothing if the upload has been completed or aborted.
  std::optional<std::vector<std::string>> list_parts(const MultipartUpload& upload, const std::stop_token& stop);
  // Returns false if the upload does not exist, or if `is_exclusive` and the object does. An earlier attempt of the
  // same request may have caused either. Only an exclusive completion can throw a StoreRefusalError that is_conflict().
  bool try_complete_upload(const MultipartUpload& upload, const std::vector<std::string>& part_etags, bool is_exclusive,
                           const std::stop_token& stop);
  // Returns false if the upload does not exist.
  bool try_abort_upload(const MultipartUpload& upload, const std::stop_token& stop);
  std::vector<MultipartUpload> list_uploads(const ObjectUrl& prefix, const std::stop_token& stop);

 private:
  S3Request make_object_request(const std::string& method, const ObjectUrl& url, HttpFields query = {}) const;
  S3Request make_listing_request(const ObjectUrl& prefix, HttpFields query) const;

  S3Session session_;
  const std::vector<ObjectUrl> roots_;
};

}  // namespace pipesort::net
