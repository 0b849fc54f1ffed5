#include "storage/pending_read.h"

namespace pipesort::storage {
namespace {

class FilledRead final : public PendingRead::Operation {
 public:
  FilledRead(Buffer buffer, std::function<void(MutableBytes, const std::stop_token&)> fill)
      : buffer_(std::move(buffer)), fill_(std::move(fill)) {}

  bool wait_for(Seconds /*timeout*/, const std::stop_token& /*stop*/) override { return true; }

  void wait_for_disk(const std::stop_token& stop) override {
    if (fill_) fill_(buffer_.get_bytes(), stop);
  }

  void visit_records(const PendingRead::Visitor& visit) const override { visit(buffer_.get_bytes()); }

  RecordBlock wait(const std::stop_token& stop) override {
    wait_for_disk(stop);
    const MutableBytes records = buffer_.get_bytes();
    return {std::move(buffer_), records};
  }

 private:
  Buffer buffer_;
  const std::function<void(MutableBytes, const std::stop_token&)> fill_;
};

}  // namespace

PendingRead::PendingRead(Buffer buffer, std::function<void(MutableBytes, const std::stop_token&)> fill)
    : operation_(std::make_shared<FilledRead>(std::move(buffer), std::move(fill))) {}

}  // namespace pipesort::storage
