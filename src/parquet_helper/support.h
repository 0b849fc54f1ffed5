#pragma once

#include <arrow/util/thread_pool.h>
#include <parquet/exception.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <future>

#include "record/parquet/helper_protocol.h"

// What the reader and the writer share.
namespace pipesort::parquet_helper {

using namespace record::parquet_protocol;

inline void read_exactly(std::FILE* input, void* destination, std::size_t size) {
  if (std::fread(destination, 1, size, input) != size) throw std::runtime_error("the input is truncated");
}

inline std::string read_part(std::FILE* input, std::size_t size) {
  std::string part(pad_size(size), '\0');
  read_exactly(input, part.data(), part.size());
  part.resize(size);
  return part;
}

template <typename Value>
Value read_value(std::FILE* input) {
  return PartReader(read_part(input, pad_size(sizeof(Value)))).take_value<Value>();
}

inline bool is_at_end(std::FILE* input) { return std::ungetc(std::getc(input), input) == EOF && std::feof(input) != 0; }

inline void check_version(std::uint32_t version) {
  if (version == kVersion) return;
  throw std::runtime_error("pipesort has protocol_version=" + std::to_string(version) + ", expected " +
                           std::to_string(kVersion) + "; install both programs of one release");
}

// Calls `process` with each index below `column_count`. The columns of a row group are independent, so up to
// `thread_count` threads take them in turn.
template <typename Function>
void process_columns(std::size_t column_count, std::size_t thread_count, const Function& process) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_thread = [&] {
    for (std::size_t index = next_index++; index < column_count; index = next_index++) process(index);
  };
  if (thread_count <= 1) return run_thread();
  PARQUET_THROW_NOT_OK(arrow::SetCpuThreadPoolCapacity(static_cast<int>(thread_count)));
  std::vector<std::future<void>> results;
  while (results.size() < std::min(thread_count, column_count)) {
    std::packaged_task<void()> task(run_thread);
    results.push_back(task.get_future());
    if (!arrow::internal::GetCpuThreadPool()->Spawn(std::move(task)).ok()) break;
  }
  // All threads must have ended before one of them throws.
  for (const std::future<void>& result : results) result.wait();
  for (std::future<void>& result : results) result.get();
}

}  // namespace pipesort::parquet_helper
