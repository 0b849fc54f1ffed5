#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <optional>
#include <string>

#include "cli/command.h"
#include "cli/interrupt_handler.h"
#include "client/api_client.h"
#include "net/transport/transport.h"

namespace pipesort::cli {

// The options and resources that all commands share. Not thread-safe.
class Context {
 public:
  // Adds --json and --quiet.
  void add_output_options(Command command);
  // Adds --cluster and the output options.
  void add_client_options(Command command);
  // Adds a command that has the client options.
  Command add_client_command(Command parent, const std::string& name, const std::string& description,
                             const std::vector<std::string>& examples);

  // The token is stopped by SIGINT and SIGTERM. The first call must precede the start of any thread.
  std::stop_token get_stop_token();
  // From here on, an exit that a second signal forces has the code of an unknown outcome.
  void mark_job_pending() { is_job_pending_ = true; }
  const client::ClientConfig& get_config();
  client::ApiClient& get_api();
  // Returns a transport for connections to the workers.
  net::Transport& get_transport();

  bool is_json() const { return json_; }
  bool is_quiet() const { return quiet_; }

  // Prints the command's one result on stdout: `json` with --json, and otherwise `text`. Throws IoError.
  void print_result(const std::string& json, const std::string& text);
  void print_result(const google::protobuf::Message& message, const std::string& text);
  // Like print_result(), for a command that has taken effect. It throws UnavailableError, because the exit code of a
  // failure would deny that effect.
  template <typename Document>
  void print_committed_result(const Document& document, const std::string& text) {
    try {
      print_result(document, text);
    } catch (const IoError& error) {
      throw UnavailableError("{}; that does not undo the command", error.what());
    }
  }

  // Prints the error on stderr, and with --json on stdout too unless a result is already there.
  void print_error(int exit_code, const std::string& message);

 private:
  ErrorCode report_forced_exit();
  void print_error_document(int exit_code, const std::string& message);

  std::string cluster_path_;
  bool json_ = false;
  bool quiet_ = false;
  // These two are also read by the thread of interrupt_handler_.
  std::atomic<bool> has_printed_result_ = false;
  std::atomic<bool> is_job_pending_ = false;
  std::optional<InterruptHandler> interrupt_handler_;
  std::optional<client::ClientConfig> config_;
  std::optional<client::ApiClient> api_;
  std::optional<net::Transport> transport_;
};

}  // namespace pipesort::cli
