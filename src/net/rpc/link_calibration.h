#pragma once

#include <chrono>
#include <stop_token>
#include <string>

#include "net/transport/transport.h"

namespace pipesort::net {

// Sends filler bytes to the transport that listens at `address` for `duration`, and returns the bytes per second that
// it acknowledged. Every listening transport answers. With the caller's own address it measures the emulated link, or
// else the loopback device. Throws UnavailableError and CancelledError.
double measure_link_rate(Transport& transport, const std::string& address, std::chrono::milliseconds duration,
                         const std::stop_token& stop = {});

}  // namespace pipesort::net
