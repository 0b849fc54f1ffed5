// The program pipesort-parquet. It keeps Arrow's libraries and its heap out of pipesort.

#include <arrow/io/stdio.h>
#include <malloc.h>

#include <iostream>
#include <string_view>

#include "parquet_helper/file_reader.h"
#include "parquet_helper/file_writer.h"

int main(int argument_count, char** arguments) {
  const std::string_view command = argument_count == 2 ? arguments[1] : "";
  if (command != "read" && command != "write") {
    std::cerr << "pipesort-parquet is run by pipesort, for files with the extension .parquet or --format parquet\n";
    return 2;
  }
  // Pages reuse the memory of earlier ones, without page faults. Whole column chunks would fragment the heap.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
  try {
    if (command == "read") {
      pipesort::parquet_helper::read_parquet_files(stdin, stdout);
    } else {
      pipesort::parquet_helper::write_parquet_file(stdin, std::make_shared<arrow::io::StdoutStream>());
    }
    if (!std::cout.flush()) throw std::runtime_error("cannot write to the standard output");
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what();
    return 1;
  }
}
