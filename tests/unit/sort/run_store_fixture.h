#pragma once

#include <gtest/gtest.h>

#include <atomic>

#include "io/disk/disk_emulation.h"
#include "io/disk/disk_set.h"
#include "sort/merge/run_store.h"
#include "sort/sort_test_support.h"
#include "temporary_directory.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {

class RunStoreTest : public testing::Test {
 protected:
  void open_store(const RunStoreSettings& settings, std::size_t disk_count = 2,
                  const std::filesystem::path& emulation_file = {}) {
    store_.reset();
    settings_ = settings;
    disks_.emplace(std::vector<io::DiskOptions>(disk_count, {directory_.get_path(), emulation_file}));
    arena_ = std::make_shared<MemoryArena>(settings.memory_bytes + kExtraMemoryBytes);
    store_.emplace(format_, arena_, *disks_, settings);
  }

  void add_records(Bytes tagged, std::size_t thread_count = 1, const std::stop_token& stop = {}) {
    const std::size_t batch_size = round_up(settings_.batch_bytes, format_.get_tagged_size());
    std::atomic<std::size_t> next_offset = 0;
    ThreadGroup threads(stop);
    for (std::size_t index = 0; index < thread_count; ++index) {
      threads.spawn("add", [&](const std::stop_token& thread_stop) {
        for (std::size_t offset = 0; (offset = next_offset.fetch_add(batch_size)) < tagged.size();) {
          const Bytes batch = tagged.subspan(offset, std::min(batch_size, tagged.size() - offset));
          const std::size_t split = round_down(batch.size() / 3, format_.get_tagged_size());
          store_->add_batch(std::array{batch.subspan(split), batch.first(split)}, thread_stop);
        }
      });
    }
    threads.join();
  }

  // Merges, and compares the output and its tally with those of `records`.
  MergeResult merge_and_compare(const ByteVector& records, std::size_t extra_memory_bytes = 0) {
    CollectingSink sink(format_.get_record_size(), 1 + 100'000 / format_.get_record_size());
    store_->finish_input();
    MergeResult result = store_->merge(sink, extra_memory_bytes, {});
    EXPECT_TRUE(sink.get_records() == sort_stably(records, format_));
    record::Tally expected_tally;
    expected_tally.add_consecutive(records, format_.get_record_size(), 0);
    EXPECT_EQ(result.outputs.front().tally, expected_tally);
    return result;
  }

  MergeResult sort_and_compare(const ByteVector& records, RunStoreSettings settings) {
    const ByteVector tagged = tag_records(records, format_.get_record_size());
    settings.expected_bytes = tagged.size();
    open_store(settings);
    add_records(tagged);
    return merge_and_compare(records);
  }

  void merge_and_discard() {
    CollectingSink sink(format_.get_record_size(), 1000);
    store_->finish_input();
    store_->merge(sink, 0, {});
  }

  // Returns paths through which the store's anonymous files can be opened.
  std::vector<std::filesystem::path> list_scratch_files() const {
    std::vector<std::filesystem::path> paths;
    for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      const std::filesystem::path target = std::filesystem::read_symlink(entry.path(), error);
      if (target.parent_path() == std::filesystem::canonical(directory_.get_path())) paths.push_back(entry.path());
    }
    return paths;
  }

  void open_store_with_disk_fault(io::DiskFault fault) {
    io::write_disk_emulation(directory_.get_path() / "emulation", {.fault = fault});
    open_store(kSmallSettings, 1, directory_.get_path() / "emulation");
  }

  static constexpr std::size_t kExtraMemoryBytes = 2 * kMiB;
  static constexpr RunStoreSettings kSmallSettings{.memory_bytes = 4 * kMiB,
                                                   .batch_bytes = 128 * kKiB,
                                                   .thread_count = 2,
                                                   .merge_thread_count = 3,
                                                   .spill_request_bytes = 128 * kKiB,
                                                   .spill_queue_bytes = 256 * kKiB,
                                                   .seek_bytes = 0,
                                                   .compression = CompressionMode::kOff};

  const TemporaryDirectory directory_;
  record::SortKeyFormat format_{100, {{.offset = 0, .length = 10}}};
  RunStoreSettings settings_;
  std::shared_ptr<MemoryArena> arena_;
  std::optional<io::DiskSet> disks_;
  std::optional<RunStore> store_;
};

}  // namespace pipesort::sort
