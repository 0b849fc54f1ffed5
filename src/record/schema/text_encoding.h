#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace pipesort::record {

// The character encoding of text fields: UTF-8, or a code page with one byte for each character. Immutable.
class TextEncoding {
 public:
  // `name` is one that iconv knows, "ebcdic" for cp037, or empty for UTF-8. The result lives as long as the process.
  // Throws InvalidInputError. Thread-safe.
  static const TextEncoding& get(std::string_view name);

  // In lowercase, and empty for UTF-8.
  const std::string& get_name() const { return name_; }
  bool is_utf8() const { return name_.empty(); }
  bool is_ebcdic() const { return blank_ != ' '; }
  char get_blank() const { return blank_; }

  // Returns the character of `byte` in UTF-8. It is empty if the byte alone is no character.
  const std::string& get_character(char byte) const { return characters_[static_cast<unsigned char>(byte)]; }

  bool is_valid(std::string_view bytes) const;
  // Returns valid `bytes` in UTF-8.
  std::string decode(std::string_view bytes) const;
  // For UTF-8, returns `text` even if it is invalid. Throws InvalidInputError, without the text, if the encoding lacks
  // one of its characters.
  std::string encode(std::string_view text) const;

  // Removes trailing blanks and zero bytes.
  std::string_view trim_padding(std::string_view bytes) const {
    for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_suffix(sizeof word)) {
      std::memcpy(&word, bytes.end() - sizeof word, sizeof word);
      word &= ~(blank_ * std::uint64_t{0x0101010101010101});
      if (word != 0) return {bytes.data(), bytes.size() - std::countl_zero(word) / 8};
    }
    while (!bytes.empty() && (bytes.back() & ~blank_) == 0) bytes.remove_suffix(1);
    return bytes;
  }

 private:
  explicit TextEncoding(std::string name);

  std::string name_;
  // 0x20 or 0x40, so it has one bit.
  char blank_ = ' ';
  std::array<std::string, 256> characters_;
  bool has_all_bytes_ = false;
};

}  // namespace pipesort::record
