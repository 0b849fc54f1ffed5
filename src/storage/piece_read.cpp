#include "storage/piece_read.h"

#include <cstring>

#include "record/input_validation.h"
#include "storage/peer_client.h"
#include "storage/peer_protocol.h"
#include "storage/work_class_message.h"
#include "util/concurrency/wait.h"

namespace pipesort::storage {

pb::ReadFileRequest make_read_request(const DataFileInfo& file, const pb::Replica& replica, StoredRange range) {
  pb::ReadFileRequest request;
  request.set_dataset_id(file.dataset_id);
  request.set_file_id(file.file_id);
  request.set_record_size(file.record_size);
  request.set_file_size(file.get_stored_size());
  *request.mutable_replica() = replica;
  request.set_offset(range.offset);
  request.set_size(range.size);
  *request.mutable_work_class() = make_work_class_message();
  return request;
}

PieceRead::PieceRead(const StorageContext& context, const std::string& address, const pb::ReadFileRequest& request,
                     Buffer buffer)
    : PieceRead(context,
                {.address = address,
                 .method_id = kReadFileMethodId,
                 .body = request.SerializeAsString(),
                 .response_buffer = std::move(buffer)},
                request.size()) {}

PieceRead::PieceRead(const StorageContext& context, net::RpcRequest request, std::size_t size)
    : address_(request.address), expected_size_(size) {
  const auto promise = std::make_shared<std::promise<net::RpcResponse>>();
  remote_response_ = promise->get_future();
  context.peers->start_call(std::move(request), context.failure_timeout, stop_source_.get_token(),
                            [promise](const std::exception_ptr& error, net::RpcResponse response) {
                              error ? promise->set_exception(error) : promise->set_value(std::move(response));
                            });
}

bool PieceRead::wait_for(Seconds timeout, const std::stop_token& stop) {
  if (!remote_response_.valid()) return local_read_.wait_for(timeout, stop);
  const std::stop_callback cancel(stop, [this] { stop_source_.request_stop(); });
  const bool has_ended = remote_response_.wait_for(timeout) == std::future_status::ready;
  throw_if_cancelled(stop);
  return has_ended;
}

Buffer PieceRead::wait_local(const std::stop_token& stop) {
  RecordBlock block = local_read_.wait(stop);
  if (block.records.data() != block.buffer.data()) {
    std::memmove(block.buffer.data(), block.records.data(), block.records.size());
  }
  block.buffer.resize(block.records.size());
  return std::move(block.buffer);
}

Buffer PieceRead::wait_remote(const std::stop_token& stop) {
  const std::stop_callback cancel(stop, [this] { stop_source_.request_stop(); });
  net::RpcResponse response;
  try {
    response = remote_response_.get();
  } catch (const Error& error) {
    throw_if_cancelled(stop);
    if (error.get_code() == ErrorCode::kFailed) throw RemoteReplicaError("{}", error.what());
    throw UnavailableError("{}", error.what());
  }
  const auto reply = net::parse_message<pb::ReadFileReply>(response.body);
  if (!reply.invalid_record().empty()) throw record::InvalidRecordError("{}", reply.invalid_record());
  if (response.payload.size() != expected_size_) {
    throw UnavailableError("{} sent size={}, expected {}", address_, response.payload.size(), expected_size_);
  }
  return std::move(response.payload);
}

}  // namespace pipesort::storage
