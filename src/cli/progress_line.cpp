#include "cli/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "util/units.h"
#include "util/utf8.h"

namespace pipesort::cli {
namespace {

constexpr double kTerminalIntervalSeconds = 0.2;
constexpr double kLogIntervalSeconds = 10;
constexpr const char* kEraseLine = "\r\033[K";
// A wrapped line could not be erased.
constexpr const char* kDisableWrapping = "\033[?7l";
constexpr const char* kEnableWrapping = "\033[?7h";

}  // namespace

ProgressLine::ProgressLine(bool quiet) : quiet_(quiet), is_terminal_(::isatty(STDERR_FILENO) == 1) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_ && !phase_.empty()) std::cerr << kEraseLine;
}

void ProgressLine::show(const std::string& phase, const std::string& details) {
  const double interval_seconds = is_terminal_ ? kTerminalIntervalSeconds : kLogIntervalSeconds;
  if (quiet_ || (phase == phase_ && since_last_line_.get_seconds() < interval_seconds)) return;
  phase_ = phase;
  since_last_line_.restart();
  const std::string line = escape_control_characters(fmt::format("{}: {}", phase, details));
  std::cerr << (is_terminal_ ? fmt::format("{}{}{}{}", kEraseLine, kDisableWrapping, line, kEnableWrapping)
                             : line + "\n");
}

void ProgressLine::show_transfer(const std::string& phase, std::uint64_t done_bytes, std::uint64_t total_bytes) {
  std::string details = format_size(done_bytes);
  if (total_bytes > 0) details += fmt::format(" of {} ({}%)", format_size(total_bytes), 100 * done_bytes / total_bytes);
  if (phase == phase_) {
    details += ", " + format_rate(static_cast<double>(done_bytes) / since_phase_start_.get_seconds());
  } else {
    since_phase_start_.restart();
  }
  show(phase, details);
}

void ProgressLine::print_notice(const std::string& text) const {
  if (!quiet_) std::cerr << fmt::format("{}{}\n", is_terminal_ ? kEraseLine : "", escape_control_characters(text));
}

}  // namespace pipesort::cli
