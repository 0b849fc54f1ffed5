#pragma once

#include <httplib.h>

#include "catalog/leadership.h"

namespace pipesort::catalog {

// Forwards requests to etcd.
class EtcdProxy {
 public:
  // Runs after etcd has answered `method`, and may change the response.
  using Interceptor = std::function<void(const std::string& method, httplib::Response& response)>;

  EtcdProxy(const CatalogOptions& options, Interceptor intercept)
      : options_(options),
        gateway_(options.etcd, Seconds(10)),
        server_(options.etcd.credentials.certificate_path.c_str(), options.etcd.credentials.key_path.c_str()) {
    server_.Post("/v3/(.*)", [this, intercept = std::move(intercept)](const auto& request, auto& response) {
      const std::lock_guard lock(mutex_);
      response.body = gateway_.post(request.matches[1], Json::parse(request.body)).dump();
      intercept(request.matches[1], response);
    });
    server_.set_tcp_nodelay(true);
    options_.etcd.endpoints = {{"127.0.0.1", static_cast<std::uint16_t>(server_.bind_to_any_port("127.0.0.1"))}};
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
  }
  ~EtcdProxy() { server_.stop(); }

  const CatalogOptions& get_options() const { return options_; }

 private:
  CatalogOptions options_;
  std::mutex mutex_;
  EtcdGateway gateway_;
  httplib::SSLServer server_;
  std::jthread thread_;
};

}  // namespace pipesort::catalog
