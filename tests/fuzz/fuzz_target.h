#pragma once

#include <cstdint>
#include <stdexcept>
#include <string_view>

#include "util/error.h"

namespace pipesort::fuzz {

// Each fuzzer defines this. Any exception, failed property, sanitizer report, hang or large allocation is a finding.
void test_input(std::string_view input);

// Calls `parse`, which may refuse its input with `Refusal`.
template <typename Refusal, typename Parse>
void allow_refusal(Parse parse) {
  try {
    parse();
  } catch (const Refusal&) {
    // Refusing is a correct result.
  }
}

inline void check_property(bool is_satisfied, const char* description) {
  if (!is_satisfied) throw std::logic_error(description);
}

}  // namespace pipesort::fuzz

// NOLINTNEXTLINE(readability-identifier-naming,misc-definitions-in-headers): each fuzzer includes this header once.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pipesort::fuzz::test_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
