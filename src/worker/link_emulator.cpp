#include "worker/link_emulator.h"

#include "io/config_file.h"
#include "io/small_file.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

constexpr std::chrono::milliseconds kLimitPollInterval{250};

double read_link_file(const std::filesystem::path& path) {
  const ConfigTable table = io::load_config_file(path);
  const double bytes_per_second = table.get_rate("link_bandwidth");
  table.reject_unknown_keys();
  return bytes_per_second;
}

}  // namespace

LinkEmulator::LinkEmulator(const std::filesystem::path& link_file, const std::function<void(double)>& set_rate) {
  if (link_file.empty()) return;
  const double initial_rate = read_link_file(link_file);
  set_rate(initial_rate);
  threads_.spawn("link-emulator", [link_file, set_rate, rate = initial_rate](const std::stop_token& stop) mutable {
    bool has_warned = false;
    while (sleep_unless_stopped(kLimitPollInterval, stop)) {
      try {
        const double new_rate = read_link_file(link_file);
        if (std::exchange(rate, new_rate) != new_rate) set_rate(new_rate);
        has_warned = false;
      } catch (const Error& error) {
        if (!std::exchange(has_warned, true)) spdlog::warn("link_file_ignored error={}", quote_log_value(error.what()));
      }
    }
  });
}

void write_link_file(const std::filesystem::path& path, double bytes_per_second) {
  io::write_file_atomically(path, fmt::format("link_bandwidth = \"{}B/s\"\n", bytes_per_second));
}

}  // namespace pipesort::worker
