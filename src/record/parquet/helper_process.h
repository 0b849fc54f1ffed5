#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <vector>

#include "record/schema/record_sink.h"
#include "util/file_descriptor.h"

namespace pipesort::record {

// Returns the path of pipesort-parquet, which lies beside this program. Throws InvalidInputError, with the way to
// install it, if it is missing.
std::filesystem::path find_parquet_helper();

// A running `program argument`, without an environment, and with pipes as its standard streams. Destruction kills it.
// The methods throw CancelledError, and IoError with its standard error if it ends early or fails. SIGPIPE must be
// ignored. Not thread-safe.
class HelperProcess {
 public:
  // If `write_output` is not empty, it gets the standard output during write() and finish(), in place of read().
  HelperProcess(std::filesystem::path program, std::string argument, ByteSink write_output = {});
  HelperProcess(const HelperProcess&) = delete;
  HelperProcess& operator=(const HelperProcess&) = delete;
  ~HelperProcess();

  void write(Bytes bytes, const std::stop_token& stop);
  // Fills `destination` from the standard output.
  void read(MutableBytes destination, const std::stop_token& stop);
  // Closes the standard input, and waits for the exit code zero.
  void finish(const std::stop_token& stop);

 private:
  // Returns whether the pipe at the program's descriptor `index` is ready. Drains the others meanwhile.
  bool wait_for_pipe(std::size_t index, const std::stop_token& stop);
  // Returns the filled part of `buffer`. Closes the pipe at its end.
  Bytes read_pipe(std::size_t index, MutableBytes buffer);
  // Returns the status of waitpid().
  int wait_for_exit();

  const std::filesystem::path program_;
  const ByteSink write_output_;
  pid_t process_id_ = 0;
  // By the program's descriptor.
  std::array<FileDescriptor, 3> pipes_;
  std::vector<std::byte> buffer_;
  std::string error_text_;
};

// Returns a sink that passes its bytes to a HelperProcess, which starts with the first byte, and that program's output
// to `write_bytes`.
std::unique_ptr<RecordSink> create_process_sink(std::filesystem::path program, std::string argument,
                                                ByteSink write_bytes);

}  // namespace pipesort::record
