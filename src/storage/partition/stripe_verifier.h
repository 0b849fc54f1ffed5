#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "util/crc32.h"

namespace pipesort::storage {

// A stripe waits in memory between the proof and its transfers, and some of its stored checksums are computed in that
// time. This class compares it with the proof's checksums once those transfers have ended. Not thread-safe.
class StripeVerifier {
 public:
  // One copy of a stripe, which FileWriter may have shifted in its buffer.
  struct StripeCopy {
    // In the stripe's buffer: the `prefix`, and then the stripe without its `suffix`.
    Bytes bytes;
    std::vector<std::byte> prefix;
    std::vector<std::byte> suffix;
  };

  // Returns the shared buffer. The thread that drops its last reference verifies its copies, if `block_crcs` covers all
  // blocks of the stripe. Throws CorruptionError if an earlier stripe has turned out to be changed.
  std::shared_ptr<const Buffer> add_stripe(Buffer stripe, KnownCrcs block_crcs);

  // Adds a copy of the latest stripe, to whose buffer the caller must still hold a reference.
  void add_copy(StripeCopy copy);

  // Also verifies the stripes whose buffers are still referenced. Throws CorruptionError if any stripe has changed.
  void verify_all_stripes();

 private:
  struct Verification;

  // In the order of the stripes.
  std::deque<std::shared_ptr<Verification>> verifications_;
};

}  // namespace pipesort::storage
