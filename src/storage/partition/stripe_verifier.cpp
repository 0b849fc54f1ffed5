#include "storage/partition/stripe_verifier.h"

#include <array>

#include "storage/files/manifest_layout.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

void verify_stripe(const StripeVerifier::QueuedStripe& stripe) {
  std::array<Bytes, 2> spans{stripe.bytes, stripe.suffix};
  const auto compute_next_crc = [&](std::size_t size) {
    const Bytes first = spans[0].first(std::min(size, spans[0].size()));
    const Bytes second = spans[1].first(std::min(size - first.size(), spans[1].size()));
    spans = {spans[0].subspan(first.size()), spans[1].subspan(second.size())};
    return compute_crc32(second, compute_uncached_crc32(first));
  };
  bool is_intact = compute_next_crc(stripe.prefix.size()) == compute_crc32(stripe.prefix);
  for (const std::optional<std::uint32_t>& crc : stripe.block_crcs)
    is_intact &= compute_next_crc(kChecksumBlockSize) == crc;
  if (!is_intact) {
    throw CorruptionError("an output stripe with block_count={} has changed in memory after its records were checked",
                          stripe.block_crcs.size());
  }
}

}  // namespace

void StripeVerifier::add_stripe(const std::byte* buffer_address, QueuedStripe stripe) {
  const MutexLock lock(mutex_);
  stripes_by_buffer_[buffer_address].push_back(std::move(stripe));
}

void StripeVerifier::verify_buffer(const std::byte* buffer_address) {
  MutexLock lock(mutex_);
  const auto entry = stripes_by_buffer_.extract(buffer_address);
  lock.unlock();
  if (entry) std::ranges::for_each(entry.mapped(), verify_stripe);
}

void StripeVerifier::verify_all_buffers() {
  const MutexLock lock(mutex_);
  for (const auto& [address, stripes] : std::exchange(stripes_by_buffer_, {}))
    std::ranges::for_each(stripes, verify_stripe);
}

}  // namespace pipesort::storage
