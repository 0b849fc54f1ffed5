// Structured logs on stderr. Code logs through spdlog's default logger, as an event name followed by named fields:
//   spdlog::info("worker_lost worker={} reason={}", name, quote_log_value(reason));
#pragma once

#include <spdlog/spdlog.h>

#include <string>
#include <string_view>

namespace pipesort {

// Makes the default logger write one JSON object per line, with the members time, level, process, event and one per
// name=value field. A message of another shape becomes the member "message". `level` is one of debug, info, warning
// and error; anything else throws InvalidInputError. Call it before starting threads.
void configure_logging(const std::string& process_name, const std::string& level = "info");

// Logs `message` with level info, whatever level is configured.
void log_at_any_level(std::string_view message);

// Blocks while another thread's write to the log does, as when the reader of stderr has stalled. That thread may hold
// any lock or task, so a process calls this before each heartbeat, and is then replaced like a paused one.
void wait_for_log_writes();

// Returns `text` as a JSON string literal, for a field value that may contain spaces or control characters.
std::string quote_log_value(std::string_view text);

// Returns the JSON members, without braces, that represent the log message `message`.
std::string format_log_members(std::string_view message);

}  // namespace pipesort
