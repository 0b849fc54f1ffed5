#pragma once

#include <chrono>
#include <span>
#include <stop_token>
#include <string>

#include "net/transport/transport.h"

// These send filler bytes to other transports, and return their rate in bytes per second. Every
// listening transport answers. They throw UnavailableError and CancelledError.
namespace pipesort::net {

// Sends to `address` for `duration`, or until it has `max_bytes`. With the caller's own address it measures the
// emulated link, or else the loopback device.
double measure_link_rate(Transport& transport, const std::string& address, std::chrono::milliseconds duration,
                         const std::stop_token& stop = {}, std::size_t max_bytes = SIZE_MAX);

// Sends to all of `addresses`, which must not be empty, and returns as soon as the transport's rate, including other
// traffic, has reached `sufficient_rate` in one short interval. Otherwise it returns the mean of several intervals.
// They begin with the first answer, so neither a slow handshake nor one pause fails the check.
double check_link_rate(Transport& transport, std::span<const std::string> addresses, double sufficient_rate,
                       const std::stop_token& stop = {});

// Sends to all of `addresses` at once, while other processes do the same. Only the middle of `duration` counts, so the
// results of processes that share an uplink add up to its rate, although they do not start at the same moment.
double measure_uplink_share(Transport& transport, std::span<const std::string> addresses,
                            std::chrono::milliseconds duration, const std::stop_token& stop = {});

}  // namespace pipesort::net
