// The program pipesort-parquet. It keeps Arrow's libraries and its heap out of pipesort.

#include <arrow/io/stdio.h>
#include <malloc.h>

#include <iostream>
#include <string_view>

#include "parquet_helper/file_writer.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || std::string_view(arguments[1]) != "write") {
    std::cerr << "pipesort-parquet is run by pipesort; pass --format parquet to get, export or sort-file\n";
    return 2;
  }
  // Otherwise the aligned buffers of pages fragment glibc's heap, which then grows with the file.
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  try {
    pipesort::parquet_helper::write_parquet_file(stdin, std::make_shared<arrow::io::StdoutStream>());
    if (!std::cout.flush()) throw std::runtime_error("cannot write to the standard output");
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what();
    return 1;
  }
}
