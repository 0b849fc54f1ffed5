#include "worker/tasks/tmpfs_tally.h"

#include <linux/magic.h>

#include "record/input_reader.h"
#include "util/concurrency/wait.h"

namespace pipesort::worker {
namespace {

class TallyReader {
 public:
  TallyReader(const std::string& path, const record::InputLayout& layout)
      : source_(record::inspect_input_source(path, record::VisitedPaths().visit_path(path), layout)),
        buffer_(get_tally_buffer_size(layout)) {}

  // Reads so little that the call stays far below io_timeout. Returns the number of bytes, which is 0 at the end.
  std::size_t read_records() {
    constexpr std::size_t kBytesPerCall = 4 * kMiB;
    std::size_t total_size = 0;
    while (total_size < kBytesPerCall) {
      const std::size_t size = reader_.read(buffer_, /*stop=*/{});
      if (size == 0) break;
      tally_.add_without_ordinals(Bytes(buffer_).first(size), source_.file.layout.record_size);
      total_size += size;
    }
    return total_size;
  }

  const record::Tally& get_tally() const { return tally_; }

 private:
  const record::InputSource source_;
  record::InputReader reader_{std::span(&source_, 1)};
  std::vector<std::byte> buffer_;
  record::Tally tally_;
};

}  // namespace

bool needs_tmpfs_tally(const storage::RootCalls& calls, const std::string& path, std::uint64_t file_size) {
  return calls.run(path, [path, file_size] {
    struct statfs status {};
    if (io::get_file_system().statfs(path, status) != 0) io::throw_errno("find the file system of", path);
    // A tmpfs without a limit has no blocks.
    return status.f_type == TMPFS_MAGIC && (status.f_blocks == 0 || file_size <= status.f_blocks * status.f_bsize);
  });
}

std::size_t get_tally_buffer_size(const record::InputLayout& layout) { return round_up(16 * kKiB, layout.record_size); }

record::Tally tally_tmpfs_file(const storage::RootCalls& calls, const std::string& path,
                               const record::InputLayout& layout, const std::function<void(std::size_t)>& report_bytes,
                               const std::stop_token& stop) try {
  const auto reader = calls.run(path, [path, layout] { return std::make_shared<TallyReader>(path, layout); });
  while (const std::size_t size = calls.run(path, [reader] { return reader->read_records(); })) {
    report_bytes(size);
    throw_if_cancelled(stop);
  }
  return reader->get_tally();
} catch (const record::InvalidRecordError&) {
  return {};
}

}  // namespace pipesort::worker
