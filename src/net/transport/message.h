#pragma once

#include <string_view>

#include "util/error.h"

namespace pipesort::net {

// Parses a serialized protobuf. Throws CorruptionError.
template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw CorruptionError("malformed {}: size={}", message.GetTypeName(), bytes.size());
  }
  return message;
}

}  // namespace pipesort::net
