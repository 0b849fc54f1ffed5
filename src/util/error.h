#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <system_error>

namespace pipesort {

// The values are the exit codes of the command line.
enum class ErrorCode : std::uint8_t {
  kFailed = 1,
  kInvalidInput = 2,
  kRefused = 3,
  kNotFound = 4,
  kUnavailable = 5,
  kCancelled = 6,
};

// Base class of all errors that pipesort reports. Messages never contain keys or record contents.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// An error type with a fixed code. `Tag` distinguishes types that share a code.
template <ErrorCode kCode, typename Tag = void>
class CodedError : public Error {
 public:
  template <typename... Arguments>
  explicit CodedError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : Error(kCode, format, std::forward<Arguments>(arguments)...) {}
};

using InvalidInputError = CodedError<ErrorCode::kInvalidInput>;
using RefusedError = CodedError<ErrorCode::kRefused>;
using NotFoundError = CodedError<ErrorCode::kNotFound>;
// A peer, the coordinator or the catalog did not answer. The outcome of the request is unknown.
using UnavailableError = CodedError<ErrorCode::kUnavailable>;
using CancelledError = CodedError<ErrorCode::kCancelled>;
// A system call on a file failed or missed its deadline.
using IoError = CodedError<ErrorCode::kFailed, struct IoErrorTag>;
// Stored or transmitted bytes do not match their checksum or format.
using CorruptionError = CodedError<ErrorCode::kFailed, struct CorruptionErrorTag>;
// Output is not an ordered permutation of the input.
using ProofError = CodedError<ErrorCode::kFailed, struct ProofErrorTag>;

inline std::string describe_errno(int error_number = errno) { return std::generic_category().message(error_number); }

}  // namespace pipesort
