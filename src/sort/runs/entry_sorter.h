#pragma once

#include <hwy/contrib/sort/vqsort.h>

#include <cstdint>
#include <span>

#include "util/buffer.h"
#include "util/cpu_dispatch.h"

namespace pipesort::sort {

// Sorts 64-bit integers. If their leading 20 bits tell most of them apart, it uses two radix passes on those bits, and
// otherwise a vectorized quicksort; see journal/run-formation-cpu.md. Not thread-safe.
class EntrySorter {
 public:
  // With AVX-512 the quicksort is as fast as the radix sort. With AVX2 it takes more than twice as long.
  explicit EntrySorter(bool allows_radix_sort = !has_avx512()) : allows_radix_sort_(allows_radix_sort) {}

  // `scratch` must have at least the size of `entries`, and is overwritten.
  void sort(std::span<std::uint64_t> entries, MutableBytes scratch);

 private:
  bool try_radix_sort(std::span<std::uint64_t> entries, MutableBytes scratch);
  void sort_by_comparison(std::span<std::uint64_t> entries);

  bool allows_radix_sort_;
  hwy::Sorter vector_sorter_;
};

}  // namespace pipesort::sort
