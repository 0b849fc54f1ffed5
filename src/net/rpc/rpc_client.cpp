#include "net/rpc/rpc_client.h"

#include <future>

#include "net/rpc/rpc_client_session.h"
#include "net/rpc/rpc_dispatcher.h"
#include "net/transport/transport_core.h"
#include "proto/net.pb.h"
#include "util/random_id.h"

namespace pipesort::net {
namespace {

// Calls of different lanes use different connections.
enum class Lane : std::uint8_t { kSmall, kUpload, kDownload, kSingleUse };

// A client opens a further connection to an address when each has this much in flight.
constexpr std::size_t kMinBusySessionBytes = 8 * kMiB;

bool is_busy(const std::shared_ptr<RpcClientSession>& session) {
  return session && session->get_pending_bytes() >= kMinBusySessionBytes;
}

Lane choose_lane(const RpcRequest& request) {
  if (request.needs_new_connection) return Lane::kSingleUse;
  if (request.payload) return Lane::kUpload;
  return request.response_buffer ? Lane::kDownload : Lane::kSmall;
}

OutgoingFrame make_request_frame(std::uint64_t call_id, RpcRequest& request) {
  static const std::uint64_t kCallerId = generate_random_id();
  pb::RpcRequestHeader header;
  header.set_caller_id(kCallerId);
  header.set_call_id(call_id);
  header.set_method_id(request.method_id);
  header.set_body(std::move(request.body));
  return make_rpc_frame(header, std::move(request.payload));
}

std::exception_ptr make_cancelled_error() { return std::make_exception_ptr(CancelledError("call cancelled")); }

}  // namespace

class RpcClient::Pool {
 public:
  explicit Pool(ConnectionContext& context) : context_(context) {}

  // Thread-safe.
  EventLoop& get_loop() const { return context_.loop; }
  std::uint64_t allocate_call_id() { return ++last_call_id_; }
  void add_posted_call() { ++posted_call_count_; }
  bool has_posted_call() const { return posted_call_count_ > 0; }

  // Requires an earlier add_posted_call().
  void start_call(const Address& address, Lane lane, OutgoingCall call) {
    --posted_call_count_;
    if (is_closed_ || call.stop.stop_requested()) return call.callback(make_cancelled_error(), {});
    Sessions& sessions = sessions_[{format_address(address), lane}];
    std::erase_if(sessions, std::mem_fn(&Sessions::value_type::expired));
    std::shared_ptr<RpcClientSession> session = select_session(sessions);
    if (!session) {
      session = std::make_shared<RpcClientSession>(context_, address);
      session->connect();
      sessions.push_back(session);
    }
    session->start_call(std::move(call));
    if (lane == Lane::kSingleUse) session->retire();
  }

  void close() {
    is_closed_ = true;
    for (const auto& [key, sessions] : sessions_) {
      for (const std::weak_ptr<RpcClientSession>& session : sessions) {
        if (const auto locked = session.lock()) locked->close(make_cancelled_error());
      }
    }
  }

 private:
  using Sessions = std::vector<std::weak_ptr<RpcClientSession>>;

  // Returns the session with the fewest pending bytes, or null if the call needs a new one.
  std::shared_ptr<RpcClientSession> select_session(const Sessions& sessions) const {
    std::shared_ptr<RpcClientSession> selected;
    for (const std::weak_ptr<RpcClientSession>& weak_session : sessions) {
      std::shared_ptr<RpcClientSession> session = weak_session.lock();
      if (!session || session->is_retired()) continue;
      if (!selected || session->get_pending_bytes() < selected->get_pending_bytes()) selected = std::move(session);
    }
    // A worker has many peers, and its parity units must not overtake each other.
    const bool is_client = !context_.options.listen_address;
    return is_client && is_busy(selected) && has_spare_shard() ? nullptr : selected;
  }

  // One thread serves a connection, so a client with few peers needs several connections to each.
  bool has_spare_shard() const {
    std::size_t busy_count = 0;
    for (const auto& [key, sessions] : sessions_)
      busy_count += std::ranges::count_if(sessions, is_busy, &Sessions::value_type::lock);
    return busy_count < context_.loop.get_shard_count();
  }

  ConnectionContext& context_;
  std::atomic<std::uint64_t> last_call_id_ = 0;
  std::atomic<std::size_t> posted_call_count_ = 0;
  std::map<std::pair<std::string, Lane>, Sessions> sessions_;
  bool is_closed_ = false;
};

RpcClient::RpcClient(Transport& transport) : pool_(std::make_shared<Pool>(transport.get_core().context)) {}

RpcClient::~RpcClient() {
  pool_->get_loop().run_and_wait([this] { pool_->close(); });
  // Waits for the calls that the callbacks of the cancelled calls have started. A function that the loop posts to
  // itself can run after one that this thread posts later.
  for (bool has_posted_call = true; has_posted_call;) {
    pool_->get_loop().run_and_wait([&] { has_posted_call = pool_->has_posted_call(); });
  }
}

void RpcClient::start_call(RpcRequest request, Callback callback, const std::stop_token& stop) {
  try {
    const Lane lane = choose_lane(request);
    const std::uint64_t call_id = pool_->allocate_call_id();
    Address address = parse_address(request.address);
    OutgoingCall call{.call_id = call_id,
                      .method_id = request.method_id,
                      .frame = make_request_frame(call_id, request),
                      .response_buffer = std::move(request.response_buffer),
                      .timeout = request.timeout,
                      .connection_timeout = request.connection_timeout,
                      .callback = callback,
                      .stop = stop};
    pool_->add_posted_call();
    pool_->get_loop().post([pool = pool_, address = std::move(address), lane, call = std::move(call)]() mutable {
      pool->start_call(address, lane, std::move(call));
    });
  } catch (const InvalidInputError&) {
    pool_->get_loop().post([callback = std::move(callback), error = std::current_exception()] { callback(error, {}); });
  }
}

RpcResponse RpcClient::call(RpcRequest request, const std::stop_token& stop) {
  return wait_for_response([&](Callback callback) { start_call(std::move(request), std::move(callback), stop); });
}

RpcResponse wait_for_response(const std::function<void(RpcClient::Callback)>& start_call) {
  const auto promise = std::make_shared<std::promise<RpcResponse>>();
  std::future<RpcResponse> future = promise->get_future();
  start_call([promise](const std::exception_ptr& error, RpcResponse response) {
    if (error) return promise->set_exception(error);
    promise->set_value(std::move(response));
  });
  return future.get();
}

}  // namespace pipesort::net
