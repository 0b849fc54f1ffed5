#include "coordinator/server/leader_state.h"

#include "util/logging.h"

namespace pipesort::coordinator {

void LeaderState::attach(Coordinator& coordinator, const catalog::Leadership& leadership) {
  const MutexLock lock(mutex_);
  coordinator_ = &coordinator;
  leadership_ = &leadership;
  is_attached_ = true;
}

void LeaderState::detach() {
  {
    const MutexLock lock(detach_mutex_);
    is_attached_ = false;
  }
  const MutexLock lock(mutex_);
  state_changed_.notify_all();
}

bool LeaderState::is_leader() const {
  const MutexLock lock(detach_mutex_);
  return is_attached_ && leadership_->is_valid();
}

void LeaderState::discard_coordinator(const std::exception& error) {
  spdlog::error("state_machine_discarded error={}", quote_log_value(error.what()));
  is_attached_ = false;
  throw UnavailableError("the coordinator has stepped down: {}", error.what());
}

void LeaderState::wait_until(const std::function<bool(const Coordinator&)>& condition, Seconds timeout) {
  MutexLock lock(mutex_);
  state_changed_.wait_for(lock, timeout, [&]() REQUIRES(mutex_) { return condition(get_coordinator()); });
}

void LeaderState::check_imports(ImportCheckScope scope) {
  // A paused worker or a hung mount does not answer.
  constexpr Seconds kTimeout{2};
  const std::uint64_t request_number = call(&Coordinator::request_import_check, scope);
  wait_until([&](const Coordinator& coordinator) { return coordinator.are_imports_checked(request_number); }, kTimeout);
}

Coordinator& LeaderState::get_coordinator() const {
  if (!is_leader()) throw UnavailableError("this coordinator is not the leader");
  return *coordinator_;
}

}  // namespace pipesort::coordinator
