// A library call spends most of a short record's time on setup and on the final reduction. The AVX-512 kernel shares
// both among four records; see journal/record-crc.md.
#include "record/record_crc.h"

#include <array>

#include "util/crc32.h"
#include "util/numeric.h"

#if defined(__x86_64__)
// GCC 12 reports the deliberately undefined operands inside its own AVX-512 intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop
#endif

namespace pipesort {
namespace {

#if defined(__x86_64__)
#define PIPESORT_TARGET_CLMUL __attribute__((target("avx512f,avx512bw,vpclmulqdq")))

constexpr std::size_t kVectorSize = 64;
constexpr std::size_t kLaneCount = 4;
constexpr std::size_t kMaxVectorizedRecordSize = 1024;
// The CPU's own prefetcher stops at each 4 KiB page.
constexpr std::size_t kReadLookaheadBytes = 4 * kKiB;

// All polynomials are bit-reflected, with 33 bits: the CRC polynomial P, and the quotient x^64 / P.
constexpr std::int64_t kPolynomial = 0x1db710641;
constexpr std::int64_t kBarrettQuotient = 0x1f7011641;

// Returns x^exponent mod P.
consteval std::int64_t compute_power(int exponent) {
  std::int64_t power = std::int64_t{1} << 32;
  for (int step = 0; step < exponent; ++step) {
    power >>= 1;
    if ((power & 1) != 0) power ^= kPolynomial;
  }
  return power;
}

// In each 128-bit lane, multiplies both halves of `value` by those of `factors` and adds the products.
PIPESORT_TARGET_CLMUL inline __m512i multiply_halves(__m512i value, __m512i factors) {
  return _mm512_clmulepi64_epi128(value, factors, 0x00) ^ _mm512_clmulepi64_epi128(value, factors, 0x11);
}

// Returns four 96-bit polynomials whose sum is congruent to record * x^32. The record is padded in front with zeros,
// which leave the polynomial unchanged.
PIPESORT_TARGET_CLMUL inline __m512i fold_record(const std::byte* record, std::size_t record_size) {
  const __m512i vector_factors =
      _mm512_broadcast_i32x4(_mm_set_epi64x(compute_power(512 - 32), compute_power(512 + 32)));
  const __m512i lane_factors =
      _mm512_set_epi64(compute_power(32), compute_power(96), compute_power(160), compute_power(224), compute_power(288),
                       compute_power(352), compute_power(416), compute_power(480));
  const std::size_t padding = -record_size % kVectorSize;
  // The masked bytes before the record are not accessed.
  const auto* padded_record = reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(record) - padding);
  __m512i sum = _mm512_maskz_loadu_epi8(~std::uint64_t{0} << padding, padded_record);
  for (std::size_t offset = kVectorSize - padding; offset < record_size; offset += kVectorSize) {
    sum = multiply_halves(sum, vector_factors) ^ _mm512_loadu_si512(record + offset);
  }
  return multiply_halves(sum, lane_factors);
}

// Returns the sums of adjacent lanes: two of `left`, then two of `right`.
PIPESORT_TARGET_CLMUL inline __m512i add_lane_pairs(__m512i left, __m512i right) {
  return _mm512_shuffle_i64x2(left, right, 0x88) ^ _mm512_shuffle_i64x2(left, right, 0xdd);
}

// Multiplies the first 32 bits of each lane by `factor`.
PIPESORT_TARGET_CLMUL inline __m512i multiply_first_word(__m512i value, std::int64_t factor) {
  return _mm512_clmulepi64_epi128(_mm512_maskz_mov_epi32(0x1111, value), _mm512_set1_epi64(factor), 0x00);
}

// Reduces the 96-bit polynomial of each lane modulo P: to 64 bits by folding, then to 32 by Barrett's method.
PIPESORT_TARGET_CLMUL inline __m128i reduce_lanes(__m512i value) {
  value = _mm512_bsrli_epi128(value, 4) ^ multiply_first_word(value, compute_power(64));
  value ^= multiply_first_word(multiply_first_word(value, kBarrettQuotient), kPolynomial);
  return _mm512_castsi512_si128(_mm512_maskz_compress_epi32(0x2222, value));
}

// Returns the number of leading records whose CRC it has computed.
PIPESORT_TARGET_CLMUL std::size_t compute_crcs_avx512(const std::byte* record, std::size_t record_size,
                                                      std::span<std::uint32_t> crcs) {
  // CRC-32 is affine: its initial and final inversions add the CRC of a record of zeros.
  static constexpr std::array<std::byte, kMaxVectorizedRecordSize> kZeros{};
  const __m128i zero_crcs = _mm_set1_epi32(static_cast<int>(compute_crc32({kZeros.data(), record_size})));
  std::size_t index = 0;
  for (; index + kLaneCount <= crcs.size(); index += kLaneCount, record += kLaneCount * record_size) {
    for (std::size_t offset = 0; offset < kLaneCount * record_size; offset += kCacheLineSize) {
      __builtin_prefetch(record + offset + kReadLookaheadBytes);
    }
    const __m512i first_pair =
        add_lane_pairs(fold_record(record, record_size), fold_record(record + record_size, record_size));
    const __m512i second_pair = add_lane_pairs(fold_record(record + 2 * record_size, record_size),
                                               fold_record(record + 3 * record_size, record_size));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&crcs[index]),
                     reduce_lanes(add_lane_pairs(first_pair, second_pair)) ^ zero_crcs);
  }
  return index;
}
#endif

}  // namespace

void compute_record_crcs(Bytes records, std::size_t record_size, std::span<std::uint32_t> crcs) {
  std::size_t index = 0;
#if defined(__x86_64__)
  if (record_size <= kMaxVectorizedRecordSize && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("vpclmulqdq")) {
    index = compute_crcs_avx512(records.data(), record_size, crcs);
  }
#endif
  for (; index < crcs.size(); ++index) crcs[index] = compute_crc32(records.subspan(index * record_size, record_size));
}

}  // namespace pipesort
