#pragma once

#include <future>
#include <string>

#include "net/rpc/rpc_client.h"
#include "proto/storage.pb.h"
#include "storage/replica_reader.h"

namespace pipesort::storage {

pb::ReadFileRequest make_read_request(const DataFileInfo& file, const pb::Replica& replica, StoredRange range);

// A worker has answered that its replica is missing, corrupt or changed, so a repeated request would not help.
class RemoteReplicaError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

// A pending read of consecutive bytes from a local or a remote replica. Destruction cancels it. Not thread-safe.
class PieceRead {
 public:
  explicit PieceRead(PendingRead local_read) : local_read_(std::move(local_read)) {}
  // Sends `request` to the worker at `address`.
  PieceRead(const StorageContext& context, const std::string& address, const pb::ReadFileRequest& request,
            Buffer buffer);
  // Makes any call that is answered like a ReadFileRequest for `size` bytes.
  PieceRead(const StorageContext& context, net::RpcRequest request, std::size_t size);
  PieceRead(const PieceRead&) = delete;
  PieceRead& operator=(const PieceRead&) = delete;
  ~PieceRead() { stop_source_.request_stop(); }

  // Returns the buffer with the bytes at its start. Call it once. Throws BadReplicaError for a local replica,
  // UnavailableError for a remote one, InvalidRecordError and CancelledError.
  Buffer wait(const std::stop_token& stop) { return remote_response_.valid() ? wait_remote(stop) : wait_local(stop); }

  // Returns whether the read has ended within `timeout`. Throws CancelledError.
  bool wait_for(Seconds timeout, const std::stop_token& stop);

  // Empty for a local replica.
  const std::string& get_address() const { return address_; }

 private:
  Buffer wait_local(const std::stop_token& stop);
  Buffer wait_remote(const std::stop_token& stop);

  PendingRead local_read_;
  std::string address_;
  std::size_t expected_size_ = 0;
  std::future<net::RpcResponse> remote_response_;
  std::stop_source stop_source_;
};

}  // namespace pipesort::storage
