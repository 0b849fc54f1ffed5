#include "util/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <optional>

#include "util/error.h"
#include "util/json.h"

namespace pipesort {
namespace {

bool is_identifier(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') || character == '_';
  });
}

// Removes and returns the prefix of `text` up to the first space outside a string literal.
std::string_view take_token(std::string_view& text) {
  bool quoted = false;
  std::size_t size = 0;
  for (; size < text.size() && (quoted || text[size] != ' '); ++size) {
    if (text[size] == '"') quoted = !quoted;
    if (quoted && text[size] == '\\') ++size;
  }
  const std::string_view token = text.substr(0, size);
  text.remove_prefix(std::min(size + 1, text.size()));
  return token;
}

// Returns nothing unless `message` is an event name followed by name=value fields.
std::optional<Json> parse_event(std::string_view message) {
  const std::string_view event = take_token(message);
  if (!is_identifier(event)) return std::nullopt;
  Json members{{"event", event}};
  while (!message.empty()) {
    const std::string_view field = take_token(message);
    const std::size_t separator = field.find('=');
    if (separator == std::string_view::npos || !is_identifier(field.substr(0, separator))) return std::nullopt;
    const std::string_view value = field.substr(separator + 1);
    const Json literal = Json::parse(value, nullptr, /*allow_exceptions=*/false);
    members[std::string(field.substr(0, separator))] = literal.is_string() ? literal : Json(value);
  }
  return members;
}

class MembersFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit MembersFormatter(std::string process_name) : process_name_(std::move(process_name)) {}

  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), R"("process":{},{})", quote_log_value(process_name_),
                   format_log_members({message.payload.data(), message.payload.size()}));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<MembersFormatter>(process_name_);
  }

 private:
  std::string process_name_;
};

}  // namespace

void configure_logging(const std::string& process_name, const std::string& level) {
  if (level != "debug" && level != "info" && level != "warning" && level != "error") {
    throw InvalidInputError("log_level={} is not one of debug, info, warning and error", level);
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<MembersFormatter>('*', process_name)
      .set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%*})");
  auto logger = std::make_shared<spdlog::logger>("pipesort", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(spdlog::level::from_str(level));
  spdlog::set_default_logger(std::move(logger));
}

void log_at_any_level(std::string_view message) {
  const spdlog::details::log_msg entry("pipesort", spdlog::level::info, message);
  for (const spdlog::sink_ptr& sink : spdlog::default_logger()->sinks()) sink->log(entry);
}

// A sink has one mutex for its writes and flushes.
void wait_for_log_writes() { spdlog::default_logger()->flush(); }

std::string quote_log_value(std::string_view text) { return format_json(Json(text)); }

std::string format_log_members(std::string_view message) {
  const std::string object = format_json(parse_event(message).value_or(Json{{"message", message}}));
  return object.substr(1, object.size() - 2);
}

}  // namespace pipesort
