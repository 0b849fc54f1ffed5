#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

#include "util/error.h"

namespace pipesort::net {

template <auto kFree>
struct OpensslDeleter {
  template <typename Object>
  void operator()(Object* object) const {
    kFree(object);
  }
};

template <typename Object, auto kFree>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter<kFree>>;

// Returns the reason of the oldest entry in this thread's OpenSSL error queue, and clears the queue.
inline std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no reason given";
}

inline void check_openssl(bool succeeded, const char* operation) {
  if (!succeeded) throw Error(ErrorCode::kFailed, "OpenSSL cannot {}: {}", operation, take_openssl_error());
}

}  // namespace pipesort::net
