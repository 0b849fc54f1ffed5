#pragma once

#include <filesystem>
#include <memory>

#include "record/schema/record_sink.h"

namespace pipesort::record {

// Returns the path of pipesort-parquet, which lies beside this program. Throws InvalidInputError, with the way to
// install it, if it is missing.
std::filesystem::path find_parquet_helper();

// Returns a sink that passes its bytes to the standard input of `program argument`, and that program's standard output
// to `write_bytes`. The program starts with the first byte, has no environment, and is killed if the sink is destroyed
// before finish(). The sink throws IoError, with the program's standard error, unless it reads all input and exits with
// zero. SIGPIPE must be ignored.
std::unique_ptr<RecordSink> create_process_sink(std::filesystem::path program, std::string argument,
                                                ByteSink write_bytes);

}  // namespace pipesort::record
