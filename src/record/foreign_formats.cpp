#include "record/foreign_formats.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>
#include <map>
#include <numeric>
#include <set>

#include "record/compressed_streams.h"
#include "record/text_lines.h"

namespace pipesort::record {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view name;
  std::size_t offset = 0;
  std::string_view bytes;
  // The bits of the last `mask.size()` bytes that count.
  std::string_view mask;

  bool matches(std::string_view head) const {
    if (head.size() < offset + bytes.size()) return false;
    const std::size_t exact_size = bytes.size() - mask.size();
    for (std::size_t index = 0; index < mask.size(); ++index) {
      if ((head[offset + exact_size + index] & mask[index]) != bytes[exact_size + index]) return false;
    }
    return head.substr(offset).starts_with(bytes.substr(0, exact_size));
  }
};

// Magic numbers, extended by the header bits that are fixed, so that each has at least 36 bits.
constexpr std::array kSignatures = {
    Signature{"zstd", 0, "\x28\xB5\x2F\xFD\0"sv, "\x1B"sv},
    Signature{"lz4", 0, "\x04\x22\x4D\x18\x40\x40"sv, "\xC2\xCF"sv},
    Signature{"lz4", 0, "\x02\x21\x4C\x18\0\0\0\0"sv, "\0\0\0\xFF"sv},
    Signature{"xz", 0, "\xFD\x37zXZ\0"sv},
    Signature{"bzip2", 0, "BZh0\x31\x41\x59\x26\x53\x59"sv, "\xF0\xFF\xFF\xFF\xFF\xFF\xFF"sv},
    Signature{"zip", 0, "PK\x03\x04\0\0\0\0\0\0"sv, "\xC0\xFF\0\0\0\xFF"sv},
    Signature{"7z", 0, "7z\xBC\xAF\x27\x1C"sv},
    Signature{"lz4", 0, "LZ4Block"sv},
    Signature{"Snappy", 0, "\xFF\x06\0\0sNaPpY"sv},
    Signature{"Snappy", 0, "\x82SNAPPY\0"sv},
    Signature{"lzop", 0, "\x89LZO\0\r\n\x1A\n"sv},
    Signature{"lzip", 0, "LZIP\x01"sv},
    Signature{"lzma", 0, "\x5D\0\0\0\0\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\0"sv,
              "\0\0\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF"sv},
    Signature{"RAR", 0, "Rar!\x1A\x07"sv},
    Signature{"tar", 257, "ustar\0\x30\x30"sv},
    Signature{"tar", 257, "ustar  \0"sv},
    Signature{"Parquet", 0, "PAR1\x15"sv},
    Signature{"Arrow", 0, "ARROW1\0\0"sv},
    Signature{"Hadoop SequenceFile", 0, "SEQ\x06\0org."sv, "\0\xFF\xFF\xFF\xFF"sv},
};

// A file of zstd or lz4 may begin with frames that have a magic number and a size, and that the decoder skips.
std::string_view remove_skippable_frames(std::string_view head) {
  std::array<std::uint32_t, 2> words{};
  while (head.size() >= sizeof words) {
    std::memcpy(words.data(), head.data(), sizeof words);
    if (le32toh(words[0]) >> 4 != 0x184D2A5) break;
    head.remove_prefix(std::min(head.size(), sizeof words + le32toh(words[1])));
  }
  return head;
}

// The V7 format has no magic number. Its header has the sum of its bytes in octal, with blanks in place of that field.
bool has_tar_checksum(std::string_view head) {
  constexpr std::size_t kHeaderSize = 512;
  if (head.size() < kHeaderSize || head[kHeaderSize - 1] != 0) return false;
  const auto sum_bytes = [](std::string_view bytes) {
    return std::accumulate(bytes.begin(), bytes.end(), std::size_t{0},
                           [](std::size_t sum, unsigned char byte) { return sum + byte; });
  };
  const std::string_view field = head.substr(148, 8);
  std::size_t checksum = 0;
  std::from_chars(field.begin() + std::min(field.find_first_not_of(' '), field.size()), field.end(), checksum, 8);
  // These bytes are the mode, the owner, the size and the time, and the padding of the header.
  return checksum == sum_bytes(head.substr(0, kHeaderSize)) - sum_bytes(field) + field.size() * ' ' &&
         head.substr(100, 48).find_first_not_of("01234567 \0"sv) == std::string_view::npos &&
         head.substr(500, 12).find_first_not_of('\0') == std::string_view::npos;
}

// Returns whether `head` is EBCDIC text with line ends elsewhere than at the ends of the records.
bool has_misplaced_ebcdic_line_ends(std::string_view head, std::size_t record_size) {
  // A packed field can have such a byte too, but only at its own offsets.
  constexpr std::size_t kMinOffsetCount = 8;
  const char line_break = find_ebcdic_line_break(head);
  if (line_break == 0) return false;
  std::set<std::size_t> offsets;
  for (std::size_t index = 0; index < head.size(); ++index) {
    if (head[index] == line_break) offsets.insert(index % record_size);
  }
  return offsets.size() >= (offsets.contains(record_size - 1) ? 2 : kMinOffsetCount);
}

struct WideEncoding {
  std::string_view name;
  // Its size is that of a code unit.
  std::string_view byte_order_mark;
  std::size_t low_byte_index = 0;
};

constexpr std::array kWideEncodings = {
    WideEncoding{"UTF-32LE", "\xFF\xFE\0\0"sv, 0}, WideEncoding{"UTF-32BE", "\0\0\xFE\xFF"sv, 3},
    WideEncoding{"UTF-16LE", "\xFF\xFE"sv, 0}, WideEncoding{"UTF-16BE", "\xFE\xFF"sv, 1}};

// Without a byte order mark or line breaks, such text is also a valid array of integers.
bool is_wide_text(std::string_view head, const WideEncoding& encoding) {
  const std::size_t unit_size = encoding.byte_order_mark.size();
  std::string ascii_text;
  std::size_t null_count = 0;
  for (std::size_t offset = 0; offset + unit_size <= head.size(); offset += unit_size) {
    const std::string_view unit = head.substr(offset, unit_size);
    const auto low_byte = static_cast<unsigned char>(unit[encoding.low_byte_index]);
    const std::size_t zero_count = std::ranges::count(unit, '\0');
    null_count += zero_count == unit_size ? 1 : 0;
    if (low_byte != 0 && low_byte < 0x80 && zero_count == unit_size - 1) ascii_text += static_cast<char>(low_byte);
  }
  // Text can have a few fields of low-values.
  constexpr std::size_t kMinCharactersPerNull = 8;
  if (null_count * kMinCharactersPerNull > ascii_text.size()) return false;
  constexpr std::size_t kMaxUnitsPerAsciiCharacter = 4;
  if (ascii_text.size() * kMaxUnitsPerAsciiCharacter * unit_size < head.size() || !is_plain_text(ascii_text)) {
    return false;
  }
  return head.starts_with(encoding.byte_order_mark) || std::ranges::count(ascii_text, '\n') >= 2;
}

constexpr std::size_t kDescriptorSize = 4;

// Returns the length in the record descriptor word at `offset`, or zero if there is none.
std::size_t read_descriptor_word(std::string_view head, std::size_t offset, std::endian order) {
  constexpr std::size_t kMaxLength = 32'760;
  if (head[offset + 2] != 0 || head[offset + 3] != 0) return 0;
  std::uint16_t word = 0;
  std::memcpy(&word, &head[offset], sizeof word);
  const std::size_t length = order == std::endian::big ? be16toh(word) : le16toh(word);
  return length >= kDescriptorSize && length <= kMaxLength ? length : 0;
}

// Returns the number of bits by which a descriptor word at `offset` is rare at that offset of the other records.
double compute_column_evidence(std::string_view head, std::size_t offset, std::size_t record_size, std::endian order) {
  double offset_count = 0;
  double word_count = 0;
  for (offset %= record_size; offset + kDescriptorSize <= head.size(); offset += record_size, ++offset_count) {
    if (read_descriptor_word(head, offset, order) != 0) ++word_count;
  }
  return std::log2(offset_count / word_count);
}

// Returns whether descriptor words, to whose length `extra_size` is added, lead from each record of `head` to the next.
// Fixed-size records with small integers are full of such words, so each step counts only as far as they are rare at
// the other offsets that it could have reached.
bool has_descriptor_chain(std::string_view head, std::size_t record_size, std::size_t extra_size, std::endian order) {
  constexpr std::size_t kMinStepCount = 3;
  constexpr double kMinEvidenceBits = 24;
  std::size_t step_count = 0;
  std::size_t stride = record_size;
  std::map<std::size_t, int> step_counts_by_column;
  for (std::size_t offset = 0; offset + kDescriptorSize <= head.size(); ++step_count) {
    const std::size_t length = read_descriptor_word(head, offset, order);
    if (length == 0) return false;
    ++step_counts_by_column[offset % record_size];
    stride = std::gcd(stride, length + extra_size);
    offset += length + extra_size;
  }
  if (step_count < kMinStepCount) return false;
  // Each small little-endian integer is such a word, so constant fields can form a chain.
  if (order == std::endian::little) {
    double evidence_bits = 0;
    for (const auto& [column, count] : step_counts_by_column) {
      evidence_bits += count * compute_column_evidence(head, column, record_size, order);
    }
    if (evidence_bits < kMinEvidenceBits) return false;
  }
  double offset_count = 0;
  double word_count = 0;
  for (std::size_t offset = 0; offset + kDescriptorSize <= head.size(); offset += stride, ++offset_count) {
    if (read_descriptor_word(head, offset, order) != 0) ++word_count;
  }
  const auto steps = static_cast<double>(step_count);
  return steps * std::log2((offset_count - steps + 1) / (word_count - steps + 1)) >= kMinEvidenceBits;
}

std::optional<std::string> find_length_prefixes(std::string_view head, std::size_t record_size, std::endian order) {
  if (head.size() < kDescriptorSize) return std::nullopt;
  const std::size_t length = read_descriptor_word(head, 0, order);
  if (length == 0) return std::nullopt;
  // In a blocked file, the first word is the length of a block of records.
  const std::string_view first_block = head.substr(0, length).substr(kDescriptorSize);
  // That word shifts the records, unless it is a field that the second record has too.
  const bool is_field =
      record_size + kDescriptorSize <= head.size() && read_descriptor_word(head, record_size, order) != 0;
  const std::size_t block_stride = is_field ? record_size : std::gcd(record_size, kDescriptorSize);
  // Only mainframes write blocks.
  const bool is_blocked = order == std::endian::big && has_descriptor_chain(first_block, block_stride, 0, order);
  if (!has_descriptor_chain(head, record_size, 0, order) &&
      !has_descriptor_chain(head, record_size, kDescriptorSize, order) && !is_blocked) {
    return std::nullopt;
  }
  return fmt::format(
      "records with length prefixes (RDW), which do not follow each other at record_size={}; convert it to fixed-size "
      "records",
      record_size);
}

}  // namespace

std::optional<std::string> find_container_format(std::string_view file_head) {
  const std::string_view head = remove_skippable_frames(file_head);
  const auto* const signature =
      std::ranges::find_if(kSignatures, [&](const Signature& candidate) { return candidate.matches(head); });
  std::string_view name = signature != kSignatures.end() ? signature->name : "";
  if (is_gzip_stream(file_head)) name = "gzip";
  if (is_zlib_stream(file_head)) name = "zlib (.deflate)";
  if (is_lzw_stream(file_head)) name = "compress (.Z)";
  if (is_hadoop_snappy_stream(file_head)) name = "Hadoop Snappy";
  if (is_hadoop_lz4_stream(file_head)) name = "Hadoop lz4";
  if (file_head.starts_with("Obj\x01") && file_head.find("avro.schema") != std::string_view::npos) name = "Avro";
  if (has_tar_checksum(file_head)) name = "tar";
  if (name.empty()) return std::nullopt;
  std::string remedy = "extract the records first";
  if (name == "gzip" || name == "zstd") {
    remedy += fmt::format(", give the file the extension .{}, or for put and sort-file pass --decompress {}",
                          name == "gzip" ? "gz" : "zst", name);
  }
  return fmt::format("data in {} format; {}", name, remedy);
}

std::optional<std::string> find_foreign_encoding(std::string_view head, std::size_t record_size) {
  if (head.starts_with(kUtf8ByteOrderMark) && is_plain_text(head)) {
    return "a UTF-8 byte order mark (BOM) before the first record; skip it with --header-bytes 3";
  }
  for (const WideEncoding& encoding : kWideEncodings) {
    if (!is_wide_text(head, encoding)) continue;
    return fmt::format("{} text{}; convert it to a single-byte encoding", encoding.name,
                       head.starts_with(encoding.byte_order_mark) ? " with a byte order mark (BOM)" : "");
  }
  if (has_misplaced_ebcdic_line_ends(head, record_size)) {
    return fmt::format("lines of EBCDIC text whose size, with the line end, is not record_size={}", record_size);
  }
  if (auto format = find_length_prefixes(head, record_size, std::endian::big)) return format;
  return find_length_prefixes(head, record_size, std::endian::little);
}

}  // namespace pipesort::record
