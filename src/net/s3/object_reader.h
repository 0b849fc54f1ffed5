#pragma once

#include <deque>
#include <future>

#include "net/s3/s3_client.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::net {

struct ObjectRange {
  ObjectVersion object;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Reads the concatenation of ranges of objects, with several requests at a time. Not thread-safe.
class ObjectReader {
 public:
  // `client` must outlive the reader. Each buffer of `pool` takes one request. Destruction cancels the requests.
  ObjectReader(S3Client& client, std::vector<ObjectRange> ranges, std::shared_ptr<BufferPool> pool)
      : client_(client), ranges_(std::move(ranges)), pool_(std::move(pool)) {}
  ObjectReader(const ObjectReader&) = delete;
  ObjectReader& operator=(const ObjectReader&) = delete;
  ~ObjectReader() { stop_source_.request_stop(); }

  // Fills `destination` and returns its size, or less at the end. Throws as S3Client::read_range() does.
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

 private:
  void start_requests();

  S3Client& client_;
  // Each `begin` advances as requests start.
  std::vector<ObjectRange> ranges_;
  const std::shared_ptr<BufferPool> pool_;
  std::size_t range_index_ = 0;
  std::stop_source stop_source_;
  Buffer current_;
  Bytes unread_;
  // Their destructors wait for the requests, which use the members above.
  std::deque<std::future<Buffer>> requests_;
};

}  // namespace pipesort::net
