#include "storage/partition/stripe_verifier.h"

#include <array>
#include <atomic>

#include "storage/files/manifest_layout.h"
#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

bool matches_block_crcs(const StripeVerifier::StripeCopy& copy, KnownCrcs block_crcs) {
  std::array<Bytes, 2> spans{copy.bytes, copy.suffix};
  const auto compute_next_crc = [&](std::size_t size) {
    const Bytes first = spans[0].first(std::min(size, spans[0].size()));
    const Bytes second = spans[1].first(std::min(size - first.size(), spans[1].size()));
    spans = {spans[0].subspan(first.size()), spans[1].subspan(second.size())};
    return compute_crc32(second, compute_uncached_crc32(first));
  };
  bool is_intact = compute_next_crc(copy.prefix.size()) == compute_crc32(copy.prefix);
  for (const std::optional<std::uint32_t>& crc : block_crcs) is_intact &= compute_next_crc(kChecksumBlockSize) == crc;
  return is_intact;
}

}  // namespace

struct StripeVerifier::Verification {
  // Only the first call reads the buffer, and later calls wait for it.
  bool verify_copies() {
    const MutexLock lock(mutex);
    for (const StripeCopy& copy : std::exchange(copies, {})) is_intact &= matches_block_crcs(copy, block_crcs);
    is_finished = true;
    return is_intact;
  }

  void throw_if_changed() {
    if (verify_copies()) return;
    throw CorruptionError("an output stripe with block_count={} has changed in memory after its records were checked",
                          block_crcs.size());
  }

  // Empty if some are unknown.
  std::vector<std::optional<std::uint32_t>> block_crcs;
  std::atomic<bool> is_finished = false;
  Mutex mutex;
  std::vector<StripeCopy> copies GUARDED_BY(mutex);
  bool is_intact GUARDED_BY(mutex) = true;
};

std::shared_ptr<const Buffer> StripeVerifier::add_stripe(Buffer stripe, KnownCrcs block_crcs) {
  for (; !verifications_.empty() && verifications_.front()->is_finished; verifications_.pop_front())
    verifications_.front()->throw_if_changed();
  const auto& verification = verifications_.emplace_back(std::make_shared<Verification>());
  if (block_crcs.size() == divide_rounding_up(stripe.size(), kChecksumBlockSize))
    verification->block_crcs.assign(block_crcs.begin(), block_crcs.end());
  const auto buffer = std::make_shared<Buffer>(std::move(stripe));
  return {buffer.get(), [verification, buffer](const Buffer* /*pointer*/) {
            verification->verify_copies();
            *buffer = {};
          }};
}

void StripeVerifier::add_copy(StripeCopy copy) {
  Verification& verification = *verifications_.back();
  const MutexLock lock(verification.mutex);
  if (!verification.block_crcs.empty()) verification.copies.push_back(std::move(copy));
}

void StripeVerifier::verify_all_stripes() {
  for (const auto& verification : std::exchange(verifications_, {})) verification->throw_if_changed();
}

}  // namespace pipesort::storage
