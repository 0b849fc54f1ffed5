#include "coordinator/server/response_budget.h"

namespace pipesort::coordinator {

HttpResponse ResponseBudget::build_response(const std::function<HttpResponse()>& build) {
  {
    MutexLock lock(mutex_);
    const auto has_capacity = [this]() REQUIRES(mutex_) {
      return builder_count_ < kMaxBuilderCount && unsent_bytes_ < max_bytes_;
    };
    if (!reservation_released_.wait_for(lock, timeout_, has_capacity)) {
      throw UnavailableError("the coordinator is busy with other manifests: builder_count={} unsent_bytes={}",
                             builder_count_, unsent_bytes_);
    }
    ++builder_count_;
  }
  const std::shared_ptr<void> builder = make_reservation(&ResponseBudget::builder_count_, 1);
  HttpResponse response = build();
  {
    const MutexLock lock(mutex_);
    unsent_bytes_ += response.body.size();
  }
  response.reservation = make_reservation(&ResponseBudget::unsent_bytes_, response.body.size());
  return response;
}

std::shared_ptr<void> ResponseBudget::make_reservation(std::size_t ResponseBudget::*counter, std::size_t amount) {
  return {this, [this, counter, amount](void* /*budget*/) {
            const MutexLock lock(mutex_);
            this->*counter -= amount;
            reservation_released_.notify_all();
          }};
}

}  // namespace pipesort::coordinator
