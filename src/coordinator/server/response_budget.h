#pragma once

#include <condition_variable>

#include "coordinator/server/http_server.h"
#include "util/concurrency/mutex.h"

namespace pipesort::coordinator {

// Bounds the memory of the responses that can contain a manifest. It must outlive them. Thread-safe.
class ResponseBudget {
 public:
  static constexpr std::size_t kMaxBuilderCount = 8;

  explicit ResponseBudget(std::size_t max_bytes = 1024 * kMiB, Seconds timeout = Seconds(5))
      : max_bytes_(max_bytes), timeout_(timeout) {}

  // Calls `build` once fewer than kMaxBuilderCount calls run, and the unsent responses have less than `max_bytes`.
  // Throws UnavailableError if that takes longer than `timeout`.
  HttpResponse build_response(const std::function<HttpResponse()>& build);

 private:
  // Returns an object whose destruction subtracts `amount` from `counter`.
  std::shared_ptr<void> make_reservation(std::size_t ResponseBudget::*counter, std::size_t amount);

  const std::size_t max_bytes_;
  const Seconds timeout_;
  Mutex mutex_;
  std::condition_variable reservation_released_;
  std::size_t builder_count_ GUARDED_BY(mutex_) = 0;
  std::size_t unsent_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::coordinator
