#include "record/frames/column_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <utility>

#include "util/cpu_dispatch.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

static_assert(std::endian::native == std::endian::little, "vectors are stored without conversion");

constexpr std::size_t kVectorSize = 16;
using ByteVector = std::uint8_t __attribute__((vector_size(kVectorSize)));
using WordVector = std::uint64_t __attribute__((vector_size(kVectorSize)));
// Each lane has two consecutive values.
using PairVector = std::uint16_t __attribute__((vector_size(kVectorSize)));
constexpr unsigned kLaneCount = 8;
constexpr unsigned kLaneBitCount = 16;
__extension__ using PartialLanes = unsigned __int128;

// The high bits of a column's first byte. The low ones are the bit count of a pair.
enum class ColumnMethod : std::uint8_t { kOffsets = 0, kDictionary = 1, kRuns = 2 };
constexpr unsigned kMethodShift = 5;
constexpr std::size_t kColumnHeaderSize = 2;

// By bit count: the largest radix of which two digits fit.
constexpr std::array<std::uint16_t, kLaneBitCount + 1> kRadixes = {1,  1,  2,  2,  4,  5,   8,   11, 16,
                                                                   22, 32, 45, 64, 90, 128, 181, 256};
// A dictionary takes further passes, so it is built only if a sample of this size promises a gain.
constexpr std::size_t kDictionarySampleSize = 32;
constexpr std::size_t kMaxSampledDictionarySize = 16;

using ValueTable = std::array<std::uint8_t, 256>;

template <typename Vector>
Vector load_column_vector(const std::uint8_t* bytes) {
  Vector vector;
  std::memcpy(&vector, bytes, sizeof vector);
  return vector;
}

unsigned choose_pair_bit_count(std::size_t radix) {
  return std::ranges::lower_bound(kRadixes, radix) - kRadixes.begin();
}

// Writes vector_count * kBitCount bytes. Each lane is a bit stream of its own, so no value changes its lane.
template <unsigned kBitCount>
void pack_pairs(const std::uint8_t* values, std::size_t vector_count, std::uint8_t base, std::uint8_t* output) {
  const auto bases = static_cast<std::uint16_t>(base * 0x101);
  PairVector word = {};
  for (std::size_t start = 0; start < vector_count; start += kLaneBitCount) {
#pragma GCC unroll 16
    for (unsigned index = 0; index < kLaneBitCount; ++index) {
      if (start + index == vector_count) break;
      const PairVector digits = load_column_vector<PairVector>(values + (start + index) * kVectorSize) - bases;
      const PairVector codes = (digits & 0xff) + (digits >> 8) * kRadixes[kBitCount];
      const unsigned shift = index * kBitCount % kLaneBitCount;
      word |= codes << shift;
      if (shift + kBitCount < kLaneBitCount) continue;
      std::memcpy(output, &word, kVectorSize);
      output += kVectorSize;
      word = codes >> 1 >> (kLaneBitCount - 1 - shift);
    }
  }
  const unsigned partial_bit_count = vector_count * kBitCount % kLaneBitCount;
  if (partial_bit_count == 0) return;
  PartialLanes lanes = 0;
  for (unsigned lane = 0; lane < kLaneCount; ++lane) lanes |= PartialLanes{word[lane]} << (lane * partial_bit_count);
  std::memcpy(output, &lanes, partial_bit_count);
}

template <unsigned kBitCount>
void unpack_pairs(const std::uint8_t* input, std::size_t vector_count, std::uint8_t base, std::uint8_t* values) {
  const unsigned partial_bit_count = vector_count * kBitCount % kLaneBitCount;
  const std::uint8_t* const partial_start = input + vector_count * kBitCount - partial_bit_count;
  PairVector partial_word = {};
  if (partial_bit_count > 0) {
    PartialLanes lanes = 0;
    std::memcpy(&lanes, partial_start, partial_bit_count);
    for (unsigned lane = 0; lane < kLaneCount; ++lane)
      partial_word[lane] = static_cast<std::uint16_t>(lanes >> (lane * partial_bit_count));
  }
  const auto load_word = [&] {
    return input == partial_start ? partial_word
                                  : load_column_vector<PairVector>(std::exchange(input, input + kVectorSize));
  };
  constexpr std::uint16_t kRadix = kRadixes[kBitCount];
  const auto bases = static_cast<std::uint16_t>(base * 0x101);
  PairVector word = {};
  for (std::size_t start = 0; start < vector_count; start += kLaneBitCount) {
#pragma GCC unroll 16
    for (unsigned index = 0; index < kLaneBitCount; ++index) {
      if (start + index == vector_count) break;
      const unsigned shift = index * kBitCount % kLaneBitCount;
      if (kBitCount > 0 && shift == 0) word = load_word();
      PairVector codes = word >> shift;
      if (shift + kBitCount > kLaneBitCount) {
        word = load_word();
        codes |= word << (kLaneBitCount - shift);
      }
      codes &= static_cast<std::uint16_t>((1U << kBitCount) - 1);
      const PairVector pairs = codes + codes / kRadix * static_cast<std::uint16_t>(256 - kRadix) + bases;
      std::memcpy(values + (start + index) * kVectorSize, &pairs, kVectorSize);
    }
  }
}

struct PairCodec {
  decltype(&pack_pairs<0>) pack;
  decltype(&unpack_pairs<0>) unpack;
};

// By bit count. Constant shifts and divisors make them several times as fast as one function for all.
constexpr auto kPairCodecs = []<unsigned... kBitCounts>(std::integer_sequence<unsigned, kBitCounts...>) {
  return std::array{PairCodec{pack_pairs<kBitCounts>, unpack_pairs<kBitCounts>}...};
}
(std::make_integer_sequence<unsigned, kRadixes.size()>());

struct ColumnSummary {
  std::uint8_t min_value = 0;
  std::uint8_t max_value = 0;
  // The values that differ from their successor.
  std::size_t change_count = 0;
};

// Combines all bytes of `vector`. `combine` must be commutative and associative.
template <typename Combine>
std::uint8_t reduce_bytes(ByteVector vector, Combine combine) {
  const auto halves = std::bit_cast<WordVector>(vector);
  vector = combine(vector, std::bit_cast<ByteVector>(WordVector{halves[1], halves[0]}));
#pragma GCC unroll 3
  for (const int shift : {32, 16, 8})
    vector = combine(vector, std::bit_cast<ByteVector>(std::bit_cast<WordVector>(vector) >> shift));
  return vector[0];
}

// It reads one value beyond the vectors.
ColumnSummary summarize_column(const std::uint8_t* values, std::size_t vector_count) {
  const auto select_min = [](ByteVector left, ByteVector right) -> ByteVector { return left < right ? left : right; };
  const auto select_max = [](ByteVector left, ByteVector right) -> ByteVector { return left > right ? left : right; };
  auto min_values = load_column_vector<ByteVector>(values);
  ByteVector max_values = min_values;
  std::size_t change_count = vector_count * kVectorSize;
  for (std::size_t start = 0; start < vector_count; start += UINT8_MAX) {
    ByteVector repeat_counts = {};
#pragma GCC unroll 4
    for (std::size_t index = start; index < std::min(vector_count, start + UINT8_MAX); ++index) {
      const auto vector = load_column_vector<ByteVector>(values + index * kVectorSize);
      min_values = select_min(min_values, vector);
      max_values = select_max(max_values, vector);
      repeat_counts -=
          std::bit_cast<ByteVector>(vector == load_column_vector<ByteVector>(values + index * kVectorSize + 1));
    }
    const auto counts = std::bit_cast<std::array<std::uint8_t, kVectorSize>>(repeat_counts);
    change_count -= std::accumulate(counts.begin(), counts.end(), 0U);
  }
  return {reduce_bytes(min_values, select_min), reduce_bytes(max_values, select_max), change_count};
}

// Returns a table with 1 for each of the first `count` values.
ValueTable mark_values(const std::uint8_t* values, std::size_t count) {
  ValueTable is_present{};
#pragma GCC unroll 8
  for (std::size_t index = 0; index < count; ++index) is_present[values[index]] = 1;
  return is_present;
}

bool is_dictionary_promising(const std::uint8_t* values, std::size_t value_count, std::size_t radix) {
  const ValueTable is_present = mark_values(values, std::min(value_count, kDictionarySampleSize));
  const auto distinct_count = std::accumulate(is_present.begin(), is_present.end(), std::uint8_t{0});
  return distinct_count <= std::min(radix / 2, kMaxSampledDictionarySize);
}

// Returns table[indexes[i] % kVectorSize] for each i.
ByteVector shuffle_bytes(ByteVector table, ByteVector indexes) {
#if defined(__clang__)
  return __builtin_shufflevector(table, indexes);
#else
  return __builtin_shuffle(table, indexes);
#endif
}

// Replaces each value by its entry in `table`, or by zero unless it is near [min_value, max_value].
void translate_values(const ValueTable& table, unsigned min_value, unsigned max_value, std::uint8_t* values,
                      std::size_t vector_count) {
  for (std::size_t index = 0; index < vector_count; ++index) {
    const auto vector = load_column_vector<ByteVector>(values + index * kVectorSize);
    ByteVector entries = {};
    for (unsigned start = round_down(min_value, kVectorSize); start <= max_value; start += kVectorSize) {
      const ByteVector candidates = shuffle_bytes(load_column_vector<ByteVector>(&table[start]), vector);
      entries = (vector & 0xf0) == static_cast<std::uint8_t>(start) ? candidates : entries;
    }
    std::memcpy(values + index * kVectorSize, &entries, kVectorSize);
  }
}

// The shuffles for the 8 values of one byte of a run bitmap.
struct RunShuffles {
  // The indexes of the set bits.
  std::array<std::uint8_t, 8> changed_indexes;
  // The set bits up to each bit.
  std::array<std::uint8_t, 8> run_indexes;
};

constexpr auto kRunShuffles = [] {
  std::array<RunShuffles, 256> shuffles{};
  for (unsigned bits = 0; bits < shuffles.size(); ++bits) {
    for (std::uint8_t bit = 0, count = 0; bit < 8; ++bit) {
      if ((bits >> bit & 1) != 0) shuffles[bits].changed_indexes[count++] = bit;
      shuffles[bits].run_indexes[bit] = count;
    }
  }
  return shuffles;
}();

// Writes source[indexes[i]] for each i. It reads a whole vector at `source`.
void gather_bytes(const std::uint8_t* source, const std::array<std::uint8_t, 8>& indexes, std::uint8_t* destination) {
  const auto index_vector = std::bit_cast<ByteVector>(WordVector{std::bit_cast<std::uint64_t>(indexes), 0});
  const ByteVector bytes = shuffle_bytes(load_column_vector<ByteVector>(source), index_vector);
  std::memcpy(destination, &bytes, indexes.size());
}

// Writes a bit for each value but the first, and the values that differ from their predecessor.
void pack_runs(const std::uint8_t* values, std::size_t vector_count, std::uint8_t* bitmap) {
  std::uint8_t* changed_values = bitmap + vector_count * kVectorSize / 8;
  for (const std::uint8_t* const end = values + vector_count * kVectorSize; values != end; values += kVectorSize) {
    const auto masks =
        std::bit_cast<WordVector>(load_column_vector<ByteVector>(values) != load_column_vector<ByteVector>(values + 1));
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      // Each byte keeps its own bit, and the product sums them in the highest one.
      const auto bits = static_cast<std::uint8_t>((masks[half] & 0x8040201008040201) * 0x0101010101010101 >> 56);
      *bitmap++ = bits;
      gather_bytes(values + 1 + 8 * half, kRunShuffles[bits].changed_indexes, changed_values);
      changed_values += std::popcount(bits);
    }
  }
}

const std::uint8_t* take_packed_bytes(Bytes& packed, std::size_t size) {
  if (size > packed.size())
    throw CorruptionError("a packed column needs size={} more bytes, but its frame has {}", size, packed.size());
  return reinterpret_cast<const std::uint8_t*>(std::exchange(packed, packed.subspan(size)).data());
}

void unpack_runs(Bytes& packed, std::size_t vector_count, std::uint8_t first_value, std::uint8_t* values) {
  const std::size_t bitmap_size = vector_count * kVectorSize / 8;
  const std::uint8_t* const bitmap = take_packed_bytes(packed, bitmap_size);
  std::size_t change_count = 0;
  for (std::size_t index = 0; index < bitmap_size; ++index) change_count += std::popcount(bitmap[index]);
  // The runs' values end where the column does, so no value is overwritten before its last use.
  std::uint8_t* run_value = values + vector_count * kVectorSize - change_count;
  std::memcpy(run_value + 1, take_packed_bytes(packed, change_count), change_count);
  *run_value = first_value;
  *values++ = first_value;
  for (std::size_t index = 0; index < bitmap_size; ++index) {
    const std::uint8_t bits = bitmap[index];
    gather_bytes(run_value, kRunShuffles[bits].run_indexes, values + 8 * index);
    run_value += std::popcount(bits);
  }
}

std::size_t pack_values(std::byte* column, std::size_t value_count, std::byte* output) {
  auto* const values = reinterpret_cast<std::uint8_t*>(column);
  auto* const body = reinterpret_cast<std::uint8_t*>(output) + kColumnHeaderSize;
  const auto write_header = [output](ColumnMethod method, unsigned bit_count, unsigned parameter) {
    output[0] = static_cast<std::byte>(static_cast<unsigned>(method) << kMethodShift | bit_count);
    output[1] = static_cast<std::byte>(parameter);
  };
  const std::size_t vector_count = divide_rounding_up(value_count, kVectorSize);
  std::memset(values + value_count, values[value_count - 1], kVectorSize);
  const ColumnSummary summary = summarize_column(values, vector_count);
  const std::size_t radix = summary.max_value - summary.min_value + 1;
  const unsigned offset_bit_count = choose_pair_bit_count(radix);
  const std::size_t offset_size = vector_count * offset_bit_count;
  const std::size_t run_size = vector_count * kVectorSize / 8 + summary.change_count;
  // Runs take longer, so they have to save a quarter.
  const bool prefers_runs = 4 * run_size < 3 * offset_size;

  if (!prefers_runs && radix > 2 && is_dictionary_promising(values, value_count, radix)) {
    ValueTable ranks = mark_values(values, value_count);
    ValueTable dictionary;
    std::size_t entry_count = 0;
    for (unsigned value = summary.min_value; value <= summary.max_value; ++value) {
      dictionary[entry_count] = static_cast<std::uint8_t>(value);
      entry_count += std::exchange(ranks[value], static_cast<std::uint8_t>(entry_count));
    }
    const unsigned bit_count = choose_pair_bit_count(entry_count);
    if (const std::size_t size = entry_count + vector_count * bit_count; size < offset_size) {
      write_header(ColumnMethod::kDictionary, bit_count, entry_count);
      translate_values(ranks, summary.min_value, summary.max_value, values, vector_count);
      kPairCodecs[bit_count].pack(values, vector_count, 0, std::copy_n(dictionary.begin(), entry_count, body));
      return kColumnHeaderSize + size;
    }
  }
  if (prefers_runs) {
    write_header(ColumnMethod::kRuns, 0, values[0]);
    pack_runs(values, vector_count, body);
    return kColumnHeaderSize + run_size;
  }
  write_header(ColumnMethod::kOffsets, offset_bit_count, summary.min_value);
  kPairCodecs[offset_bit_count].pack(values, vector_count, summary.min_value, body);
  return kColumnHeaderSize + offset_size;
}

void unpack_values(Bytes& packed, std::size_t value_count, std::byte* column) {
  auto* const values = reinterpret_cast<std::uint8_t*>(column);
  const std::size_t vector_count = divide_rounding_up(value_count, kVectorSize);
  const std::uint8_t* const header = take_packed_bytes(packed, kColumnHeaderSize);
  const auto method = static_cast<ColumnMethod>(header[0] >> kMethodShift);
  const unsigned bit_count = header[0] % (1U << kMethodShift);
  const std::uint8_t parameter = header[1];
  if (method > ColumnMethod::kRuns || bit_count >= kPairCodecs.size())
    throw CorruptionError("a packed column has method={} and bit_count={}", static_cast<int>(method), bit_count);
  if (method == ColumnMethod::kRuns) return unpack_runs(packed, vector_count, parameter, values);
  const auto unpack = [&](std::uint8_t base) {
    kPairCodecs[bit_count].unpack(take_packed_bytes(packed, vector_count * bit_count), vector_count, base, values);
  };
  if (method == ColumnMethod::kOffsets) return unpack(parameter);
  ValueTable dictionary{};
  std::memcpy(dictionary.data(), take_packed_bytes(packed, parameter), parameter);
  unpack(0);
  translate_values(dictionary, 0, std::max(parameter, std::uint8_t{1}) - 1, values, vector_count);
}

}  // namespace

// The extra vector also keeps the columns of a power of two of records from sharing a few cache sets.
std::size_t get_column_capacity(std::size_t value_count) { return round_up(value_count, kVectorSize) + kVectorSize; }

std::size_t pack_column(std::byte* column, std::size_t value_count, std::byte* output) {
  return run_with_widest_vectors([=] { return pack_values(column, value_count, output); });
}

void unpack_column(Bytes& packed, std::size_t value_count, std::byte* column) {
  run_with_widest_vectors([=, &packed] { unpack_values(packed, value_count, column); });
}

}  // namespace pipesort::record
