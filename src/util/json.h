// The JSON form of protobuf messages, which the HTTP API and the command line share: proto field names, default values
// printed, 64-bit counts as numbers, fixed64 IDs as 16 hex digits, bytes as hex and enums by name. A message field,
// oneof member or optional field that is not set is omitted. All functions are thread-safe.
#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace pipesort {

// Keeps object members in insertion order.
using Json = nlohmann::ordered_json;

// The elements of all arrays of one request together. An empty object of 2 bytes becomes a message of up to 100.
inline constexpr std::size_t kMaxJsonElementCount = 1'000'000;
// The bytes of a request from the end of one name, string or number to the end of the next. The parser copies them
// several times, and for an error message expands each control character to 8 bytes.
inline constexpr std::size_t kMaxJsonTokenSize = std::size_t{64} * 1024;

enum class UnknownFields : std::uint8_t {
  // For requests, in which a misspelled field or a null must not be ignored. The limits above apply.
  kRefuse,
  // For responses, to which a newer server may have added fields.
  kIgnore,
};

Json convert_to_json(const google::protobuf::Message& message);

// Serializes `json`, replacing invalid UTF-8. A negative `indent` gives one line.
std::string format_json(const Json& json, int indent = -1);

// The same text as format_json(convert_to_json(message)), without building a tree of the whole message.
std::string format_json(const google::protobuf::Message& message);

// Merges the JSON object `text` into `message`. Throws InvalidInputError naming the offending field.
void merge_json(std::string_view text, google::protobuf::Message& message, UnknownFields unknown_fields);

template <typename Message>
Message parse_json(std::string_view text, UnknownFields unknown_fields = UnknownFields::kRefuse) {
  Message message;
  merge_json(text, message, unknown_fields);
  return message;
}

}  // namespace pipesort
