#include "record/schema/text_encoding.h"

#include <iconv.h>

#include <algorithm>
#include <map>
#include <memory>
#include <tao/pegtl.hpp>

#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMaxEncodingNameSize = 32;
constexpr char kEbcdicBlank = 0x40;

[[noreturn]] void refuse_encoding(std::string_view name) {
  throw InvalidInputError(
      "encoding {:?} is not utf-8, ebcdic, or a single-byte code page that iconv knows, such as cp1047 or cp1252",
      name.substr(0, kMaxEncodingNameSize));
}

std::string normalize_encoding_name(std::string_view name) {
  std::string result(name);
  for (char& character : result) character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  if (name.size() > kMaxEncodingNameSize || result.starts_with('-') ||
      result.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos) {
    refuse_encoding(name);
  }
  if (result == "utf-8" || result == "utf8" || result == "ascii") return "";
  if (result == "latin-1") return "latin1";
  return result == "ebcdic" ? "cp037" : result;
}

std::array<std::string, 256> list_code_page(const std::string& name) {
  iconv_t converter = iconv_open("UTF-8", name.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) refuse_encoding(name);
  const std::unique_ptr<void, int (*)(iconv_t)> owner(converter, iconv_close);
  std::array<std::string, 256> characters;
  for (std::size_t code = 0; code < characters.size(); ++code) {
    char byte = static_cast<char>(code);
    std::array<char, 4> character{};
    char* input = &byte;
    char* output = character.data();
    std::size_t input_size = 1;
    std::size_t output_size = character.size();
    if (iconv(converter, &input, &input_size, &output, &output_size) == SIZE_MAX && errno == EILSEQ) continue;
    // Some converters wait for a combining character.
    iconv(converter, nullptr, nullptr, &output, &output_size);
    if (output == character.data()) refuse_encoding(name);
    characters[code].assign(character.data(), output);
  }
  return characters;
}

bool is_valid_utf8(std::string_view bytes) {
  namespace pegtl = tao::pegtl;
  std::uint64_t all_bits = 0;
  std::string_view rest = bytes;
  for (std::uint64_t word = 0; rest.size() >= sizeof word; rest.remove_prefix(sizeof word)) {
    std::memcpy(&word, rest.data(), sizeof word);
    all_bits |= word;
  }
  for (const unsigned char byte : rest) all_bits |= byte;
  if ((all_bits & 0x8080808080808080) == 0) return true;
  pegtl::memory_input<pegtl::tracking_mode::lazy, pegtl::eol::lf, const char*> input(bytes.data(), bytes.size(), "");
  return pegtl::parse<pegtl::until<pegtl::eof, pegtl::utf8::any>>(input);
}

}  // namespace

const TextEncoding& TextEncoding::get(std::string_view name) {
  static Mutex mutex;
  static std::map<std::string, TextEncoding> encodings;
  const std::string normalized_name = normalize_encoding_name(name);
  const MutexLock lock(mutex);
  if (const auto entry = encodings.find(normalized_name); entry != encodings.end()) return entry->second;
  return encodings.emplace(normalized_name, TextEncoding(normalized_name)).first->second;
}

TextEncoding::TextEncoding(std::string name)
    : name_(std::move(name)), characters_(list_code_page(is_utf8() ? "ASCII" : name_)) {
  if (get_character(kEbcdicBlank) == " ") blank_ = kEbcdicBlank;
  if (get_character(blank_) != " ") refuse_encoding(name_);
  has_all_bytes_ = std::ranges::none_of(characters_, &std::string::empty);
}

bool TextEncoding::is_valid(std::string_view bytes) const {
  if (is_utf8()) return is_valid_utf8(bytes);
  return has_all_bytes_ || std::ranges::none_of(bytes, [this](char byte) { return get_character(byte).empty(); });
}

std::string TextEncoding::decode(std::string_view bytes) const {
  if (is_utf8()) return std::string(bytes);
  std::string text;
  for (const char byte : bytes) text += get_character(byte);
  return text;
}

std::string TextEncoding::encode(std::string_view text) const {
  if (is_utf8()) return std::string(text);
  std::string bytes;
  while (!text.empty()) {
    const auto* entry = std::ranges::find_if(characters_, [&](const std::string& character) {
      return character.starts_with(text.front()) && text.starts_with(character);
    });
    if (entry == characters_.end()) throw InvalidInputError("the text has a character that encoding {} lacks", name_);
    bytes += static_cast<char>(entry - characters_.begin());
    text.remove_prefix(entry->size());
  }
  return bytes;
}

}  // namespace pipesort::record
