// A library call spends most of a short record's time on setup and on the final reduction. The vector kernels share
// both among several records; see journal/record-crc.md.
#include "record/record_crc.h"

#include <array>

#include "util/crc32.h"
#include "util/numeric.h"

#if defined(__x86_64__)
#include "util/crc32_folding.h"
#endif

namespace pipesort::record {
#if defined(__x86_64__)
namespace {

constexpr std::size_t kVectorSize = 64;
constexpr std::size_t kLaneCount = 4;
constexpr std::size_t kMaxVectorizedRecordSize = 1024;
// Callers alternate between this computation and passes that wait for memory, in parts of at most this size. Loading
// the next part meanwhile shortens those passes.
constexpr std::size_t kReadLookaheadBytes = 64 * kKiB;

// CRC-32 is affine: its initial and final inversions add the CRC of a record of zeros.
__m128i compute_zero_crcs(std::size_t record_size) {
  static constexpr std::array<std::byte, kMaxVectorizedRecordSize> kZeros{};
  return _mm_set1_epi32(static_cast<int>(compute_crc32({kZeros.data(), record_size})));
}

[[gnu::always_inline]] inline void prefetch_following_records(const std::byte* record, std::size_t record_size) {
  for (std::size_t offset = 0; offset < kLaneCount * record_size; offset += kCacheLineSize) {
    __builtin_prefetch(record + offset + kReadLookaheadBytes, /*rw=*/0, /*locality=*/2);
  }
}

// In each 128-bit lane, multiplies both halves of `value` by those of `factors` and adds the products.
PIPESORT_TARGET_CLMUL512 inline __m512i multiply_halves(__m512i value, __m512i factors) {
  return _mm512_clmulepi64_epi128(value, factors, 0x00) ^ _mm512_clmulepi64_epi128(value, factors, 0x11);
}

// Returns four 96-bit polynomials whose sum is congruent to record * x^32. The record is padded in front with zeros,
// which leave the polynomial unchanged.
PIPESORT_TARGET_CLMUL512 inline __m512i fold_record(const std::byte* record, std::size_t record_size) {
  const __m512i vector_factors = _mm512_broadcast_i32x4(_mm_set_epi64x(kCrcPower<512 - 32>, kCrcPower<512 + 32>));
  const __m512i lane_factors = _mm512_set_epi64(kCrcPower<32>, kCrcPower<96>, kCrcPower<160>, kCrcPower<224>,
                                                kCrcPower<288>, kCrcPower<352>, kCrcPower<416>, kCrcPower<480>);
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
PIPESORT_TARGET_CLMUL512 inline __m512i add_lane_pairs(__m512i left, __m512i right) {
  return _mm512_shuffle_i64x2(left, right, 0x88) ^ _mm512_shuffle_i64x2(left, right, 0xdd);
}

// Multiplies the first 32 bits of each lane by `factor`.
PIPESORT_TARGET_CLMUL512 inline __m512i multiply_first_word(__m512i value, std::int64_t factor) {
  return _mm512_clmulepi64_epi128(_mm512_maskz_mov_epi32(0x1111, value), _mm512_set1_epi64(factor), 0x00);
}

// Reduces the 96-bit polynomial of each lane modulo P: to 64 bits by folding, then to 32 by Barrett's method.
PIPESORT_TARGET_CLMUL512 inline __m128i reduce_lanes(__m512i value) {
  value = _mm512_bsrli_epi128(value, 4) ^ multiply_first_word(value, kCrcPower<64>);
  value ^= multiply_first_word(multiply_first_word(value, kCrcBarrettQuotient), kCrcPolynomial);
  return _mm512_castsi512_si128(_mm512_maskz_compress_epi32(0x2222, value));
}

// Returns the number of leading records whose CRC it has computed.
PIPESORT_TARGET_CLMUL512 std::size_t compute_crcs_avx512(const std::byte* record, std::size_t record_size,
                                                         std::span<std::uint32_t> crcs) {
  if (record_size > kMaxVectorizedRecordSize) return 0;
  const __m128i zero_crcs = compute_zero_crcs(record_size);
  std::size_t index = 0;
  for (; index + kLaneCount <= crcs.size(); index += kLaneCount, record += kLaneCount * record_size) {
    prefetch_following_records(record, record_size);
    const __m512i first_pair =
        add_lane_pairs(fold_record(record, record_size), fold_record(record + record_size, record_size));
    const __m512i second_pair = add_lane_pairs(fold_record(record + 2 * record_size, record_size),
                                               fold_record(record + 3 * record_size, record_size));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&crcs[index]),
                     reduce_lanes(add_lane_pairs(first_pair, second_pair)) ^ zero_crcs);
  }
  return index;
}

// Returns 16 bytes at `source` and 16 bytes of the next record.
PIPESORT_TARGET_CLMUL256 inline __m256i load_record_pair(const std::byte* source, std::size_t record_size) {
  return _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(source + record_size),
                             reinterpret_cast<const __m128i_u*>(source));
}

PIPESORT_TARGET_CLMUL256 inline __m256i multiply_first_word(__m256i value, std::int64_t factor) {
  return _mm256_clmulepi64_epi128(_mm256_blend_epi32(__m256i{}, value, 0x11), _mm256_set1_epi64x(factor), 0x00);
}

// Returns the remainders of the two lanes of `value` * x^32, in the first 64 bits.
PIPESORT_TARGET_CLMUL256 inline __m128i reduce_lane_pair(__m256i value) {
  value = _mm256_clmulepi64_epi128(value, _mm256_set1_epi64x(kCrcPower<96>), 0x00) ^ _mm256_bsrli_epi128(value, 8);
  value = _mm256_bsrli_epi128(value, 4) ^ multiply_first_word(value, kCrcPower<64>);
  value ^= multiply_first_word(multiply_first_word(value, kCrcBarrettQuotient), kCrcPolynomial);
  return _mm256_castsi256_si128(_mm256_permutevar8x32_epi32(value, _mm256_set_epi32(0, 0, 0, 0, 0, 0, 5, 1)));
}

}  // namespace

// Each lane folds a record of its own, whose first 16 bytes are shifted to pad it in front with zeros.
PIPESORT_TARGET_CLMUL256 std::size_t compute_record_crcs_avx2(const std::byte* record, std::size_t record_size,
                                                              std::span<std::uint32_t> crcs) {
  constexpr std::size_t kLaneSize = sizeof(__m128i);
  if (record_size < kLaneSize || record_size > kMaxVectorizedRecordSize) return 0;
  const __m128i zero_crcs = compute_zero_crcs(record_size);
  const std::size_t padding = -record_size % kLaneSize;
  // A negative index selects zero.
  const __m256i byte_indexes = _mm256_broadcastsi128_si256(_mm_sub_epi8(
      _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), _mm_set1_epi8(static_cast<char>(padding))));
  std::size_t index = 0;
  for (; index + kLaneCount <= crcs.size(); index += kLaneCount, record += kLaneCount * record_size) {
    prefetch_following_records(record, record_size);
    const std::byte* third_record = record + 2 * record_size;
    __m256i first_pair = _mm256_shuffle_epi8(load_record_pair(record, record_size), byte_indexes);
    __m256i second_pair = _mm256_shuffle_epi8(load_record_pair(third_record, record_size), byte_indexes);
    for (std::size_t offset = kLaneSize - padding; offset < record_size; offset += kLaneSize) {
      first_pair = shift_lanes<128>(first_pair) ^ load_record_pair(record + offset, record_size);
      second_pair = shift_lanes<128>(second_pair) ^ load_record_pair(third_record + offset, record_size);
    }
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&crcs[index]),
                     _mm_unpacklo_epi64(reduce_lane_pair(first_pair), reduce_lane_pair(second_pair)) ^ zero_crcs);
  }
  return index;
}
#endif

void compute_record_crcs(Bytes records, std::size_t record_size, std::span<std::uint32_t> crcs) {
  std::size_t index = 0;
#if defined(__x86_64__)
  if (has_clmul512()) {
    index = compute_crcs_avx512(records.data(), record_size, crcs);
  } else if (has_clmul256()) {
    index = compute_record_crcs_avx2(records.data(), record_size, crcs);
  }
#endif
  for (; index < crcs.size(); ++index) crcs[index] = compute_crc32(records.subspan(index * record_size, record_size));
}

}  // namespace pipesort::record
