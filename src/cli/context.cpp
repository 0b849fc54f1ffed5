#include "cli/context.h"

#include <cstdlib>
#include <iostream>

#include "io/paths.h"
#include "util/descriptor_limit.h"
#include "util/error.h"
#include "util/json.h"
#include "util/utf8.h"

namespace pipesort::cli {

void Context::add_output_options(Command command) {
  command.add_flag("--json", "Print one JSON document on stdout", json_);
  command.add_flag("-q,--quiet", "Print no progress on stderr", quiet_);
}

void Context::add_client_options(Command command) {
  command.add_path("--cluster", "FILE", "The cluster's client.toml (default: $PIPESORT_CLUSTER)", cluster_path_);
  add_output_options(command);
}

Command Context::add_client_command(Command parent, const std::string& name, const std::string& description,
                                    const std::vector<std::string>& examples) {
  const Command command = parent.add_command(name, description, examples);
  add_client_options(command);
  return command;
}

std::stop_token Context::get_stop_token() {
  if (!interrupt_handler_) interrupt_handler_.emplace([this] { return report_forced_exit(); });
  return interrupt_handler_->get_stop_token();
}

const client::ClientConfig& Context::get_config() {
  if (config_) return *config_;
  const char* environment_value = std::getenv("PIPESORT_CLUSTER");
  std::filesystem::path path = cluster_path_;
  if (path.empty() && environment_value != nullptr) path = environment_value;
  if (path.empty()) throw InvalidInputError("no cluster is selected; pass --cluster FILE or set PIPESORT_CLUSTER");
  return config_.emplace(
      client::load_client_config(io::probe_file_type(path) == S_IFDIR ? path / "client.toml" : path));
}

client::ApiClient& Context::get_api() { return api_ ? *api_ : api_.emplace(get_config()); }

net::Transport& Context::get_transport() {
  if (transport_) return *transport_;
  // A transfer has a few connections to each worker.
  raise_descriptor_limit();
  // The event loop thread must inherit the signal mask.
  get_stop_token();
  const client::ClientConfig& config = get_config();
  // A client has few connections, and no sort that its network threads would disturb.
  return transport_.emplace(
      net::TransportOptions{.credentials = net::load_client_credentials(config.credentials_directory),
                            .force_tls = config.tls,
                            .max_shard_load = 0});
}

void Context::print_result(const std::string& json, const std::string& text) {
  has_printed_result_ = true;
  std::cout << (json_ ? json + "\n" : escape_control_characters(text)) << std::flush;
  if (!std::cout) throw IoError("cannot write to stdout: {}", describe_errno());
}

void Context::print_result(const google::protobuf::Message& message, const std::string& text) {
  print_result(json_ ? format_json(message) : "", text);
}

void Context::print_error(int exit_code, const std::string& message) {
  std::cerr << "pipesort: error: " << escape_control_characters(message) << '\n';
  print_error_document(exit_code, message);
}

void Context::print_error_document(int exit_code, const std::string& message) {
  if (!json_ || has_printed_result_.exchange(true)) return;
  std::cout << format_json(Json{{"error", {{"code", exit_code}, {"message", message}}}}) << '\n' << std::flush;
}

// It leaves stderr alone, because the command may be blocked in a write to it.
ErrorCode Context::report_forced_exit() {
  if (!is_job_pending_) return ErrorCode::kCancelled;
  print_error_document(static_cast<int>(ErrorCode::kUnavailable), "interrupted; the job may be running");
  return ErrorCode::kUnavailable;
}

}  // namespace pipesort::cli
