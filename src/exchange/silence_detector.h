#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace pipesort::exchange {

// Finds peers that owe an answer and send nothing. It does no I/O.
//
// Time is counted in ticks of the event loop, so a process that was paused does not blame its peers. A peer that
// applies back-pressure is silent too, so silent peers are probed, and only an unanswered probe counts. Few are probed
// per tick, which keeps the cluster's probe rate linear in its size. One connection can stall for long behind a full
// queue, so a peer that answers on new connections gets up to nine timeouts. Not thread-safe.
class SilenceDetector {
 public:
  static constexpr std::uint32_t kTicksPerTimeout = 40;
  static constexpr std::size_t kMaxProbesPerTick = 8;

  explicit SilenceDetector(std::size_t peer_count) : peers_(peer_count) {}

  // Call it once per tick and peer. `is_silent` means that an answer is due, and nothing arrived during the tick.
  void record_tick(std::uint32_t peer_index, bool is_silent);

  // Call it once per tick. Returns the peers to probe now, longest silence first.
  std::vector<std::uint32_t> choose_probes();

  // Call it once per tick. Returns the peers with an unanswered probe to which a new connection is due now.
  std::vector<std::uint32_t> choose_connection_probes();
  // Restarts the timeout of a silent peer, because something other than its failure explains the silence.
  void extend_timeout(std::uint32_t peer_index);
  bool is_silent(std::uint32_t peer_index) const { return peers_[peer_index].silent_tick_count > 0; }

  // Returns whether the peer would be unreachable without extend_timeout().
  bool is_stalled(std::uint32_t peer_index) const;
  bool is_unreachable(std::uint32_t peer_index) const;

 private:
  struct Peer {
    std::uint32_t silent_tick_count = 0;
    // The value of silent_tick_count when the peer was probed, or zero.
    std::uint32_t probe_tick = 0;
    // Likewise values of silent_tick_count. They apply once the peer has been probed.
    std::uint32_t connection_probe_tick = 0;
    std::uint32_t timeout_tick = 0;
  };

  // Keeps the kMaxProbesPerTick of `indexes` with the highest `get_urgency`.
  static void limit_probes(std::vector<std::uint32_t>& indexes,
                           const std::function<std::uint32_t(std::uint32_t)>& get_urgency);

  std::vector<Peer> peers_;
};

}  // namespace pipesort::exchange
