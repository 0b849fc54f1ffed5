#pragma once

#include <functional>
#include <mutex>
#include <shared_mutex>
#include <utility>

#include "util/buffer.h"

namespace pipesort::worker {

// Lets a thread that has filled a page for its own member store the records itself, while they are in its CPU cache.
// The exchange never sees such a page. Its markers stay right, because the records are stored before the next one is
// sent. Thread-safe.
class OwnPageRoute {
 public:
  // Returns whether it has stored the tagged records. It must not block.
  using Receiver = std::function<bool(Bytes tagged_records)>;

  // Sets the receiver while it exists. The destructor waits for the running calls.
  class Registration {
   public:
    Registration(OwnPageRoute& route, Receiver receiver) : route_(route) { route_.set_receiver(std::move(receiver)); }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { route_.set_receiver(nullptr); }

   private:
    OwnPageRoute& route_;
  };

  // Returns false if the page has to pass through the exchange. Throws the errors of the receiver.
  bool try_deliver(Bytes tagged_records) const {
    const std::shared_lock lock(mutex_, std::try_to_lock);
    return lock && receiver_ && receiver_(tagged_records);
  }

 private:
  void set_receiver(Receiver receiver) {
    const std::unique_lock lock(mutex_);
    receiver_ = std::move(receiver);
  }

  mutable std::shared_mutex mutex_;
  Receiver receiver_;
};

}  // namespace pipesort::worker
