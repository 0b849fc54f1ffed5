#pragma once

#include <deque>
#include <future>

#include "net/s3/s3_client.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::net {

// Reads consecutive bytes of one version of an object, with several ranged requests at a time. Not thread-safe.
class ObjectReader {
 public:
  // `client` must outlive the reader. Each request takes a buffer of `pool`, which other readers may share if it has a
  // buffer for each of them. Destruction cancels the requests.
  ObjectReader(S3Client& client, ObjectVersion object, std::uint64_t offset, std::uint64_t size,
               std::shared_ptr<BufferPool> pool, std::size_t max_request_count);
  ObjectReader(const ObjectReader&) = delete;
  ObjectReader& operator=(const ObjectReader&) = delete;
  ~ObjectReader() { stop_source_.request_stop(); }

  // Fills `destination` and returns its size, or less at the end. Throws as S3Client::read_range() does.
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

 private:
  void start_requests(const std::stop_token& stop);

  S3Client& client_;
  const ObjectVersion object_;
  const std::uint64_t end_offset_;
  const std::shared_ptr<BufferPool> pool_;
  const std::size_t max_request_count_;
  std::uint64_t next_offset_;
  std::stop_source stop_source_;
  Buffer current_;
  Bytes unread_;
  // Their destructors wait for the requests, which use the members above.
  std::deque<std::future<Buffer>> requests_;
};

}  // namespace pipesort::net
