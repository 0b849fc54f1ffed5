#pragma once

#include <chrono>
#include <cstddef>

namespace pipesort::net {

struct PathProperties {
  // Positive.
  std::size_t segment_size = 0;
  std::chrono::microseconds round_trip_time{0};
};

// For a connection that has exchanged data.
PathProperties get_path_properties(int descriptor);

// Returns the bytes that the socket has accepted and the peer has not acknowledged.
std::size_t get_unacknowledged_bytes(int descriptor);

// Configures the connected TCP socket of a Connection. Throws UnavailableError.
void set_socket_options(int descriptor, bool is_channel_client);

// Makes the kernel probe a silent connection after a few seconds. A server whose connection is congested may drop it
// without any packet arriving, and a client that only waits for replies would never notice. Throws UnavailableError.
void detect_half_open_connection(int descriptor);

// Returns the time since the latest packet from the peer's kernel, or zero unless that has left a retransmitted segment
// or a probe unanswered. A process that does not read, or is paused, causes no such silence.
std::chrono::milliseconds get_unanswered_time(int descriptor);

// Returns how often the oldest unacknowledged segment has timed out. Any acknowledgement of new bytes resets it.
int get_retransmission_count(int descriptor);

// Makes close() discard the unsent bytes and reset the connection. Throws UnavailableError.
void reset_on_close(int descriptor);

// Replaces BBR by CUBIC, or else by Reno, which by default is the only other algorithm that Linux allows without
// CAP_NET_ADMIN. Logs one warning if both are forbidden. BBR does not slow down for drops, so several senders overflow
// a switch port with it; see journal/exchange-flow-control.md. Other algorithms, such as DCTCP, stay.
// The socket must be listening or not yet connected: once BBR has started, its pacing timer outlasts the replacement.
void avoid_bbr(int descriptor);

// Turns on TCP's pacing if the connection has lost packets, and then returns true. Without it, each grant leaves as a
// burst that overflows a small switch buffer. Its timers cost CPU time, so a network without losses is not paced.
bool try_start_pacing(int descriptor);

}  // namespace pipesort::net
