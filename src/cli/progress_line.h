#pragma once

#include <cstdint>
#include <string>

#include "util/clock.h"

namespace pipesort::cli {

// Live progress on stderr. On a terminal one line is redrawn, and erased on destruction. In a log, a line is printed
// when the phase changes and every 10 s. Not thread-safe.
class ProgressLine {
 public:
  explicit ProgressLine(bool quiet);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void show(const std::string& phase, const std::string& details);
  // Shows the amount and mean rate of a transfer. `total_bytes` is 0 if unknown.
  void show_transfer(const std::string& phase, std::uint64_t done_bytes, std::uint64_t total_bytes);
  // Prints a line that stays.
  void print_notice(const std::string& text) const;

 private:
  const bool quiet_;
  const bool is_terminal_;
  std::string phase_;
  Stopwatch since_phase_start_;
  Stopwatch since_last_line_;
};

}  // namespace pipesort::cli
