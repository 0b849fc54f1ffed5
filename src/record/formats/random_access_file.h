#pragma once

#include <algorithm>
#include <memory>
#include <stop_token>
#include <vector>

#include "record/parquet/helper_protocol.h"
#include "util/buffer.h"

namespace pipesort::record {

using parquet_protocol::ByteRange;

// A user's file or object of known size. One call runs at a time, and none follows an exception.
class RandomAccessFile {
 public:
  virtual ~RandomAccessFile() = default;

  virtual std::uint64_t get_size() const = 0;
  // Fills `destination`, which lies within the file. Throws as ByteSource::read() does.
  virtual void read_at(std::uint64_t offset, MutableBytes destination, const std::stop_token& stop) = 0;
  // A hint: the next reads lie within `ranges`, in their order, and the last read of each range reaches its end.
  virtual void prefetch(const std::vector<ByteRange>& /*ranges*/, const std::stop_token& /*stop*/) {}
};

class MemoryFile final : public RandomAccessFile {
 public:
  // `bytes` must outlive the file, unless it is in `owner`.
  explicit MemoryFile(Bytes bytes, std::shared_ptr<const void> owner = nullptr)
      : bytes_(bytes), owner_(std::move(owner)) {}

  std::uint64_t get_size() const override { return bytes_.size(); }

  void read_at(std::uint64_t offset, MutableBytes destination, const std::stop_token& /*stop*/) override {
    std::copy_n(bytes_.subspan(offset).data(), destination.size(), destination.data());
  }

 private:
  const Bytes bytes_;
  const std::shared_ptr<const void> owner_;
};

}  // namespace pipesort::record
