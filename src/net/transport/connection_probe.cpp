#include "net/transport/connection_probe.h"

namespace pipesort::net {
namespace {

class ProbeHandler final : public ConnectionHandler {
 public:
  explicit ProbeHandler(std::function<void()> on_answer) : on_answer_(std::move(on_answer)) {}

  void on_open(Connection& connection) override {
    on_answer_();
    connection.close();
  }
  void on_header(std::string /*header*/, std::size_t /*payload_size*/) override {}
  void on_close(const std::string& /*reason*/, bool /*is_corrupt*/) override {}

 private:
  const std::function<void()> on_answer_;
};

}  // namespace

ConnectionProbe::ConnectionProbe(ConnectionContext& context, const Address& address, std::function<void()> on_answer)
    : connection_(
          std::make_shared<Connection>(context, std::make_shared<ProbeHandler>(std::move(on_answer)), FrameLimits{})) {
  connection_->connect(address, {.service = Service::kProbe});
}

}  // namespace pipesort::net
