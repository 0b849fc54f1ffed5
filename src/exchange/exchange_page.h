#pragma once

#include <cstdint>

#include "util/buffer.h"

namespace pipesort::exchange {

// A page on one hop of an exchange.
struct ExchangePage {
  Buffer buffer;
  // On the hop to a relay: the index of the page's receiver in the relay's group. Otherwise zero.
  std::uint32_t target_index = 0;
};

}  // namespace pipesort::exchange
