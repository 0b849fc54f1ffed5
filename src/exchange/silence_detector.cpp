#include "exchange/silence_detector.h"

#include <algorithm>

#include "util/overload.h"

namespace pipesort::exchange {
namespace {

constexpr std::uint32_t kTicksBeforeProbe = SilenceDetector::kTicksPerTimeout / 4;
constexpr std::uint32_t kTicksAfterProbe = SilenceDetector::kTicksPerTimeout - kTicksBeforeProbe;
constexpr std::uint32_t kTicksPerConnectionProbe = SilenceDetector::kTicksPerTimeout / 8;
// The coordinator waits for up to one more timeout before an eviction.
constexpr auto kMaxSilentTickCount =
    static_cast<std::uint32_t>((kMaxTimeoutFactor - 1) * SilenceDetector::kTicksPerTimeout);

}  // namespace

void SilenceDetector::limit_probes(std::vector<std::uint32_t>& indexes,
                                   const std::function<std::uint32_t(std::uint32_t)>& get_urgency) {
  const std::size_t probe_count = std::min(indexes.size(), kMaxProbesPerTick);
  std::ranges::partial_sort(indexes, indexes.begin() + probe_count, std::greater(), get_urgency);
  indexes.resize(probe_count);
}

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
  limit_probes(indexes, [this](std::uint32_t index) { return peers_[index].silent_tick_count; });
  for (const std::uint32_t index : indexes) {
    Peer& peer = peers_[index];
    peer.probe_tick = peer.silent_tick_count;
    peer.connection_probe_tick = peer.probe_tick + kTicksBeforeProbe;
    peer.timeout_tick = std::max(peer.timeout_tick, peer.probe_tick + kTicksAfterProbe);
  }
  return indexes;
}

std::vector<std::uint32_t> SilenceDetector::choose_connection_probes() {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (peer.probe_tick == 0 || peer.timeout_tick >= kMaxSilentTickCount ||
        peer.silent_tick_count >= kMaxSilentTickCount)
      continue;
    if (peer.silent_tick_count >= peer.connection_probe_tick) indexes.push_back(index);
  }
  limit_probes(indexes, [this](std::uint32_t index) {
    return peers_[index].silent_tick_count - peers_[index].connection_probe_tick;
  });
  for (const std::uint32_t index : indexes) {
    peers_[index].connection_probe_tick = peers_[index].silent_tick_count + kTicksPerConnectionProbe;
  }
  return indexes;
}

void SilenceDetector::extend_timeout(std::uint32_t peer_index) {
  Peer& peer = peers_[peer_index];
  peer.timeout_tick =
      std::max(peer.timeout_tick, std::min(peer.silent_tick_count + kTicksPerTimeout, kMaxSilentTickCount));
  peer.connection_probe_tick = peer.silent_tick_count + kTicksBeforeProbe;
}

bool SilenceDetector::is_stalled(std::uint32_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  return peer.probe_tick != 0 && peer.silent_tick_count >= peer.probe_tick + kTicksAfterProbe;
}

bool SilenceDetector::is_unreachable(std::uint32_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  return peer.probe_tick != 0 && peer.silent_tick_count >= peer.timeout_tick;
}

}  // namespace pipesort::exchange
