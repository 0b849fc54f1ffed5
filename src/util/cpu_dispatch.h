#pragma once

namespace pipesort {

inline bool has_avx512() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("bmi2");
#else
  return false;
#endif
}

#if defined(__x86_64__)
template <typename Kernel>
[[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,bmi2"), gnu::flatten]] auto run_with_avx512(Kernel kernel) {
  return kernel();
}

inline bool has_avx2() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"); }

template <typename Kernel>
[[gnu::target("avx2,bmi2"), gnu::flatten]] auto run_with_avx2(Kernel kernel) {
  return kernel();
}
#endif

// Returns kernel(). The kernel, with all functions that can be inlined into it, is compiled for the baseline
// instruction set, for AVX2 and for AVX-512. It should capture by value, because stores of bytes may alias
// whatever it refers to. Thread-safe.
template <typename Kernel>
auto run_with_widest_vectors(Kernel kernel) {
#if defined(__x86_64__)
  if (has_avx512()) return run_with_avx512(kernel);
  if (has_avx2()) return run_with_avx2(kernel);
#endif
  return kernel();
}

}  // namespace pipesort
