#include "exchange/silence_detector.h"

#include <algorithm>

namespace pipesort::exchange {
namespace {

constexpr std::uint32_t kTicksBeforeProbe = SilenceDetector::kTicksPerTimeout / 4;
constexpr std::uint32_t kTicksAfterProbe = SilenceDetector::kTicksPerTimeout - kTicksBeforeProbe;

}  // namespace

void SilenceDetector::record_tick(std::uint32_t peer_index, bool is_silent) {
  if (is_silent) {
    ++peers_[peer_index].silent_tick_count;
  } else {
    peers_[peer_index] = {};
  }
}

std::vector<std::uint32_t> SilenceDetector::choose_probes() {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].silent_tick_count >= kTicksBeforeProbe && peers_[index].probe_tick == 0) indexes.push_back(index);
  }
  const std::size_t probe_count = std::min(indexes.size(), kMaxProbesPerTick);
  std::ranges::partial_sort(indexes, indexes.begin() + probe_count, std::greater(),
                            [this](std::uint32_t index) { return peers_[index].silent_tick_count; });
  indexes.resize(probe_count);
  for (const std::uint32_t index : indexes) peers_[index].probe_tick = peers_[index].silent_tick_count;
  return indexes;
}

bool SilenceDetector::is_unreachable(std::uint32_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  return peer.probe_tick != 0 && peer.silent_tick_count - peer.probe_tick >= kTicksAfterProbe;
}

}  // namespace pipesort::exchange
