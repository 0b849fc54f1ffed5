#include "exchange/handshake_window.h"

#include <gtest/gtest.h>

namespace pipesort::exchange {
namespace {

constexpr Seconds kTimeout{10};

TEST(HandshakeWindowTest, GrowsToTheMaximumWhileHandshakesAreFast) {
  HandshakeWindow window;
  window.record_success(Seconds(0.1), kTimeout);
  EXPECT_EQ(window.get_size(), HandshakeWindow::kInitialSize + 1);
  for (int index = 0; index < 100; ++index) window.record_success(Seconds(0.1), kTimeout);
  EXPECT_EQ(window.get_size(), HandshakeWindow::kMaxSize);
}

TEST(HandshakeWindowTest, HalvesToTheMinimumWhileHandshakesAreSlow) {
  HandshakeWindow window;
  for (int index = 0; index < 100; ++index) window.record_success(Seconds(0.1), kTimeout);
  window.record_success(Seconds(2), kTimeout);
  EXPECT_EQ(window.get_size(), HandshakeWindow::kMaxSize / 2);
  for (int index = 0; index < 100; ++index) window.record_success(Seconds(2), kTimeout);
  EXPECT_EQ(window.get_size(), HandshakeWindow::kMinSize);
}

}  // namespace
}  // namespace pipesort::exchange
