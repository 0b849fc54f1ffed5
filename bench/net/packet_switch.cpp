// Forwards IPv4 packets between the TUN devices `eth0` of two network namespaces, as an Ethernet switch would.
//
// Each TCP connection has a link of its own to the switch. All packets of one direction share a port with a finite
// buffer. One thread serves each direction, so a connection's packets stay in order. When its input ends, the program
// prints the counters of the direction from the first namespace to the second as JSON.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <iostream>
#include <limits>
#include <map>
#include <thread>
#include <unordered_map>

#include "util/clock.h"
#include "util/error.h"
#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kMtu = 1500;
constexpr std::size_t kEthernetHeaderSize = 14;
// Of the source and destination ports, after an IPv4 header without options.
constexpr std::size_t kPortsOffset = 20;
constexpr double kMaxSleepSeconds = 0.1;

struct Settings {
  std::vector<std::string> namespaces;
  double bytes_per_second = 125e6;
  double buffer_bytes = 128 * 1024;
  double round_trip_seconds = 0;
};

FileDescriptor open_device(const std::string& namespace_name) {
  const std::string path = "/run/netns/" + namespace_name;
  const FileDescriptor namespace_descriptor(open(path.c_str(), O_RDONLY));
  if (setns(namespace_descriptor.get(), CLONE_NEWNET) != 0) throw IoError("{}: {}", path, describe_errno());
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  std::memcpy(request.ifr_name, "eth0", sizeof("eth0"));
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) throw IoError("{}: eth0: {}", path, describe_errno());
  return device;
}

// One direction. Times are seconds since construction.
class SwitchPort {
 public:
  SwitchPort(const Settings& settings, int input, int output) : settings_(settings), input_(input), output_(output) {}

  void forward_packets(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const bool has_read = read_packet();
      while (!arriving_.empty() && arriving_.begin()->first <= stopwatch_.get_seconds()) {
        auto node = arriving_.extract(arriving_.begin());
        queue_packet(node.key(), std::move(node.mapped()));
      }
      if (!write_packet() && !has_read) wait_for_packet();
    }
  }

  std::uint64_t packet_count = 0;
  std::uint64_t drop_count = 0;

 private:
  double get_transfer_seconds(const std::string& packet) const {
    return static_cast<double>(packet.size() + kEthernetHeaderSize) / settings_.bytes_per_second;
  }

  bool read_packet() {
    std::array<char, kMtu> bytes{};
    const ssize_t size = read(input_, bytes.data(), bytes.size());
    if (size <= 0) return false;
    std::string packet(bytes.data(), size);
    std::uint32_t ports = 0;
    std::memcpy(&ports, &bytes[kPortsOffset], sizeof(ports));
    double& busy_until = links_busy_until_[ports];
    busy_until = std::max(busy_until, stopwatch_.get_seconds()) + get_transfer_seconds(packet);
    arriving_.emplace(busy_until, std::move(packet));
    return true;
  }

  void queue_packet(double arrival_time, std::string packet) {
    ++packet_count;
    if ((port_busy_until_ - arrival_time) * settings_.bytes_per_second > settings_.buffer_bytes) {
      ++drop_count;
      return;
    }
    port_busy_until_ = std::max(port_busy_until_, arrival_time) + get_transfer_seconds(packet);
    departing_.emplace_back(port_busy_until_ + settings_.round_trip_seconds / 2, std::move(packet));
  }

  bool write_packet() {
    if (departing_.empty() || departing_.front().first > stopwatch_.get_seconds()) return false;
    const std::string& packet = departing_.front().second;
    if (write(output_, packet.data(), packet.size()) < 0) ++drop_count;
    departing_.pop_front();
    return true;
  }

  void wait_for_packet() const {
    const double now = stopwatch_.get_seconds();
    double wake_time = now + kMaxSleepSeconds;
    if (!arriving_.empty()) wake_time = std::min(wake_time, arriving_.begin()->first);
    if (!departing_.empty()) wake_time = std::min(wake_time, departing_.front().first);
    const timespec timeout{.tv_nsec = static_cast<long>(std::max(0.0, wake_time - now) * 1e9)};
    pollfd request{.fd = input_, .events = POLLIN};
    ppoll(&request, 1, &timeout, nullptr);
  }

  const Settings& settings_;
  const int input_;
  const int output_;
  Stopwatch stopwatch_;
  // By the connection's two ports.
  std::unordered_map<std::uint32_t, double> links_busy_until_;
  std::multimap<double, std::string> arriving_;
  double port_busy_until_ = 0;
  std::deque<std::pair<double, std::string>> departing_;
};

void run_switch(const Settings& settings) {
  const FileDescriptor first = open_device(settings.namespaces[0]);
  const FileDescriptor second = open_device(settings.namespaces[1]);
  SwitchPort forward(settings, first.get(), second.get());
  SwitchPort backward(settings, second.get(), first.get());
  {
    const std::jthread forward_thread([&](const std::stop_token& stop) { forward.forward_packets(stop); });
    const std::jthread backward_thread([&](const std::stop_token& stop) { backward.forward_packets(stop); });
    std::cout << "ready\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  }
  fmt::print("{{\"packets\": {}, \"drops\": {}}}\n", forward.packet_count, forward.drop_count);
}

}  // namespace
}  // namespace pipesort::net

int main(int argc, char** argv) {
  pipesort::net::Settings settings;
  CLI::App app("Emulates a switch between two network namespaces, until standard input ends.");
  app.option_defaults()->always_capture_default();
  app.add_option("--namespaces", settings.namespaces)->expected(2)->required();
  app.add_option("--bytes-per-second", settings.bytes_per_second)->check(CLI::PositiveNumber);
  app.add_option("--buffer-bytes", settings.buffer_bytes);
  app.add_option("--round-trip-seconds", settings.round_trip_seconds);
  CLI11_PARSE(app, argc, argv);
  pipesort::net::run_switch(settings);
}
