#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "net/rpc/rpc_server.h"
#include "util/concurrency/memory_arena.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Throws UnavailableError if no further request may wait behind `waiting_count` others.
void check_waiting_count(std::size_t waiting_count);

// Buffers for the requests of a PeerService, allocated in order. They come from what the arena has to spare, and
// otherwise from a reserve, so a request never depends on a task releasing memory. Thread-safe.
class TransferMemory final : public std::enable_shared_from_this<TransferMemory> {
 public:
  // Runs on any thread, or inside request(), and must neither block nor throw.
  using Callback = std::function<void(Buffer buffer)>;

  // Use std::make_shared. Takes kPeerServiceReserveBytes from `arena` for its lifetime.
  explicit TransferMemory(std::shared_ptr<MemoryArena> arena);
  // The same with a small reserve outside the arena. `instance_count` objects share the limit on borrowed bytes
  // equally.
  TransferMemory(std::shared_ptr<MemoryArena> arena, std::size_t reserve_bytes, std::size_t instance_count);

  // Throws InvalidInputError if `size` exceeds the reserve, and UnavailableError if too many requests
  // wait. `client_call` is set for the request of a client, which repeats a call that fails.
  void request(std::size_t size, Callback callback, std::shared_ptr<net::RpcCall> client_call = nullptr);

  // If the requests have stopped advancing, fails those of the clients that are paused or cut off. Each of these would
  // otherwise get the memory in its turn, and keep it until it is disconnected.
  void fail_silent_clients();

  // Serves what memory allows. Requests and releases of its own buffers call this, but other changes of the arena do
  // not.
  void serve_requests();

  bool has_waiting_request();
  std::size_t get_max_borrowed_bytes() const { return max_borrowed_bytes_; }

  // Discards the waiting requests.
  void clear();

 private:
  struct Request {
    std::size_t size = 0;
    Callback callback;
    std::shared_ptr<net::RpcCall> client_call;
  };

  const std::shared_ptr<MemoryArena> arena_;
  Buffer allowance_;
  // Has the withheld bytes. Small requests share it, so that several disks can work for them.
  const std::shared_ptr<MemoryArena> reserve_;
  const std::size_t max_borrowed_bytes_;
  Mutex mutex_;
  std::deque<Request> requests_ GUARDED_BY(mutex_);
  std::size_t borrowed_bytes_ GUARDED_BY(mutex_) = 0;
  Stopwatch since_allocation_ GUARDED_BY(mutex_);
  // One call of serve_requests() does the work of all, which keeps the order and bounds the recursion.
  bool is_serving_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort::storage
