#include <atomic>

#include "storage/files/buffers.h"
#include "storage/peer_client.h"
#include "storage/peer_protocol.h"
#include "storage/replica_writer.h"

namespace pipesort::storage {
namespace {

// Passes the outcome of several requests to one callback. Used on the event loop thread only.
struct RequestGroup {
  void finish_request(const std::exception_ptr& request_error) {
    if (!error) error = request_error;
    if (--pending_count == 0) callback(error);
  }

  std::size_t pending_count = 0;
  ReplicaWriter::Callback callback;
  std::exception_ptr error;
};

bool is_unavailable_error(const std::exception_ptr& exception) {
  try {
    if (exception) std::rethrow_exception(exception);
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::kUnavailable;
  }
  return false;
}

class RemoteReplicaWriter final : public ReplicaWriter {
 public:
  RemoteReplicaWriter(const StorageContext& context, std::string address, pb::ReplicaWrite write)
      : peers_(*context.peers),
        failure_timeout_(context.failure_timeout),
        repeats_calls_(context.store == nullptr),
        address_(std::move(address)),
        write_(std::move(write)) {}

  void write(std::uint64_t offset, std::shared_ptr<const Buffer> bytes, Callback callback) override {
    const std::size_t size = bytes->size();
    const std::size_t piece_size =
        round_up(divide_rounding_up(size, divide_rounding_up(size, kMaxTransferSize)), kIoAlignment);
    const auto group = std::make_shared<RequestGroup>(
        RequestGroup{.pending_count = divide_rounding_up(size, piece_size), .callback = std::move(callback)});
    for (std::size_t start = 0; start < size; start += piece_size) {
      const MutableBytes piece = bytes->get_bytes().subspan(start, std::min(piece_size, size - start));
      write_piece(offset + start, std::make_shared<Buffer>(slice_buffer(bytes, piece)), group);
    }
  }

  void finish(std::shared_ptr<const Buffer> checksums, Callback callback) override {
    pb::FinishFileRequest request;
    *request.mutable_write() = write_;
    start_call(kFinishFileMethodId, request, std::move(checksums), stop_source_.get_token(),
               [callback = std::move(callback)](const std::exception_ptr& error, const net::RpcResponse&) {
                 callback(error);
               });
  }

  void cancel() override {
    if (!stop_source_.request_stop() || !has_started_) return;
    pb::AbortFileRequest request;
    request.set_write_id(write_.write_id());
    // If this is lost, the peer discards the file when the dataset is published or abandoned.
    start_call(kAbortFileMethodId, request, nullptr, {}, [](const std::exception_ptr&, const net::RpcResponse&) {});
  }

  double estimate_write_seconds(std::size_t size) const override {
    return peers_.estimate_write_seconds(address_, write_.disk_index(), size);
  }

 private:
  void write_piece(std::uint64_t offset, std::shared_ptr<const Buffer> piece, std::shared_ptr<RequestGroup> group) {
    pb::WriteFileRequest request;
    *request.mutable_write() = write_;
    request.set_offset(offset);
    peers_.record_write_start(address_, write_.disk_index(), piece->size());
    auto on_response = [&peers = peers_, address = address_, disk_index = write_.disk_index(), size = piece->size(),
                        group = std::move(group)](const std::exception_ptr& error, const net::RpcResponse& response) {
      pb::WriteFileReply reply;
      const bool has_reply = !error && reply.ParseFromString(response.body);
      peers.record_write_end(address, disk_index, size, has_reply ? &reply : nullptr);
      group->finish_request(error);
    };
    start_call(kWriteFileMethodId, request, std::move(piece), stop_source_.get_token(), std::move(on_response));
  }

  void start_call(std::uint32_t method_id, const google::protobuf::MessageLite& body,
                  std::shared_ptr<const Buffer> payload, const std::stop_token& stop,
                  net::RpcClient::Callback callback) {
    has_started_ = true;
    const auto send = [&peers = peers_, address = address_, method_id, bytes = body.SerializeAsString(),
                       payload = std::move(payload), timeout = failure_timeout_,
                       stop](net::RpcClient::Callback on_end) {
      peers.start_call({.address = address, .method_id = method_id, .body = bytes, .payload = payload}, timeout, stop,
                       std::move(on_end));
    };
    if (!repeats_calls_) return send(std::move(callback));
    send([send, callback = std::move(callback)](const std::exception_ptr& error, net::RpcResponse response) {
      is_unavailable_error(error) ? send(callback) : callback(error, std::move(response));
    });
  }

  PeerClient& peers_;
  const Seconds failure_timeout_;
  // A client repeats each call once, because all workers may have disconnected it during a pause.
  const bool repeats_calls_;
  const std::string address_;
  const pb::ReplicaWrite write_;
  std::stop_source stop_source_;
  std::atomic<bool> has_started_ = false;
};

}  // namespace

std::shared_ptr<ReplicaWriter> create_remote_writer(const StorageContext& context, const std::string& address,
                                                    const pb::ReplicaWrite& write) {
  return std::make_shared<RemoteReplicaWriter>(context, address, write);
}

}  // namespace pipesort::storage
