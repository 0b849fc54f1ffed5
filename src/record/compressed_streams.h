#pragma once

#include <string_view>

// Recognizes compressed formats whose magic number is short or absent, by decoding `head`, the first 16 KiB or more of
// a file, or all of a shorter one.
namespace pipesort::record {

bool is_gzip_stream(std::string_view head);
// RFC 1950, which is also the format of Hadoop's .deflate files.
bool is_zlib_stream(std::string_view head);
// The .Z files of compress(1).
bool is_lzw_stream(std::string_view head);
// Hadoop's .snappy and .lz4 files. Each block is its raw size, its compressed size, and the codec's raw format.
bool is_hadoop_snappy_stream(std::string_view head);
bool is_hadoop_lz4_stream(std::string_view head);

}  // namespace pipesort::record
