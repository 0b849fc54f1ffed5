#include "util/fingerprint.h"

#include <isa-l/crc64.h>

namespace pipesort {

std::uint64_t compute_fingerprint(std::string_view bytes, std::uint64_t previous_fingerprint) {
  return crc64_ecma_refl(previous_fingerprint, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace pipesort
