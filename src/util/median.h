#pragma once

#include <algorithm>
#include <functional>
#include <iterator>
#include <vector>

namespace pipesort {

// Returns the middle element in the order of `compare`, the first of two if the count is even, or T() if `values` is
// empty.
template <typename T, typename Compare = std::less<>>
T find_median(std::vector<T> values, Compare compare = {}) {
  if (values.empty()) return T();
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median, compare);
  return *median;
}

}  // namespace pipesort
