#include "util/crc32.h"

#include <isa-l/crc.h>

#if defined(__x86_64__)
#include "util/crc32_folding.h"
#endif

namespace pipesort {
namespace {

std::uint32_t compute_library_crc32(Bytes bytes, std::uint32_t previous_crc) {
  return crc32_gzip_refl(previous_crc, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

#if defined(__x86_64__)
PIPESORT_TARGET_CLMUL256 inline __m256i load_vector(Bytes bytes, std::size_t index) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(&bytes[index * sizeof(__m256i)]));
}
#endif

}  // namespace

#if defined(__x86_64__)
PIPESORT_TARGET_CLMUL256 std::uint32_t compute_crc32_avx2(Bytes bytes, std::uint32_t previous_crc) {
  constexpr std::size_t kSumCount = 4;
  constexpr std::size_t kStepSize = kSumCount * sizeof(__m256i);
  if (bytes.size() < 4 * kStepSize) return compute_library_crc32(bytes, previous_crc);
  __m256i sums[kSumCount] = {load_vector(bytes, 0) ^ _mm256_set_epi64x(0, 0, 0, ~previous_crc), load_vector(bytes, 1),
                             load_vector(bytes, 2), load_vector(bytes, 3)};
  for (std::size_t step = 1; step < bytes.size() / kStepSize; ++step) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kSumCount; ++index) {
      sums[index] = shift_lanes<8 * kStepSize>(sums[index]) ^ load_vector(bytes, step * kSumCount + index);
    }
  }
  // These 32 bytes have the CRC of all steps. They include the initial inversion, so that of the library is undone.
  const __m256i sum = shift_lanes<768>(sums[0]) ^ shift_lanes<512>(sums[1]) ^ shift_lanes<256>(sums[2]) ^ sums[3];
  const std::uint32_t crc =
      compute_library_crc32({reinterpret_cast<const std::byte*>(&sum), sizeof sum}, ~std::uint32_t{0});
  return compute_library_crc32(bytes.last(bytes.size() % kStepSize), crc);
}
#endif

std::uint32_t compute_crc32(Bytes bytes, std::uint32_t previous_crc) {
#if defined(__x86_64__)
  // ISA-L 2.30 has kernels for 128 and 512 bits only.
  if (has_clmul256() && !has_clmul512()) return compute_crc32_avx2(bytes, previous_crc);
#endif
  return compute_library_crc32(bytes, previous_crc);
}

void DualCrc::add_bytes(Bytes bytes, std::optional<std::uint32_t> known_crc32) {
  crc32 = known_crc32 ? *known_crc32 : compute_crc32(bytes, crc32);
  // The library takes the size as an int.
  for (std::size_t offset = 0; offset < bytes.size(); offset += kGiB) {
    auto* const data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(&bytes[offset]));
    crc32c = ~crc32_iscsi(data, static_cast<int>(std::min<std::size_t>(kGiB, bytes.size() - offset)), ~crc32c);
  }
}

std::uint32_t compute_dual_crc(Bytes bytes, std::uint32_t crc32) {
  DualCrc crc;
  crc.add_bytes(bytes, crc32);
  return crc.get_value();
}

}  // namespace pipesort
