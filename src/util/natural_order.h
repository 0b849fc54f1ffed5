#pragma once

#include <string_view>

namespace pipesort {

// A strict total order in which digit sequences compare by value ("part-2" before "part-10"), '/' precedes every other
// byte (so paths compare by component), and other bytes compare as unsigned values. Names that differ only in leading
// zeros compare as bytes. Independent of the locale. Thread-safe.
bool is_natural_less(std::string_view left, std::string_view right);

struct NaturalLess {
  using is_transparent = void;
  bool operator()(std::string_view left, std::string_view right) const { return is_natural_less(left, right); }
};

}  // namespace pipesort
