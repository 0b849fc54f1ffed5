#include "util/concurrency/thread_group.h"

#include <pthread.h>

#include <utility>

#include "util/concurrency/work_class.h"

namespace pipesort {

ThreadGroup::ThreadGroup(const std::stop_token& parent)
    : parent_callback_(parent, [this] { stop_source_.request_stop(); }) {}

ThreadGroup::~ThreadGroup() {
  stop_source_.request_stop();
  threads_.clear();
}

void ThreadGroup::spawn(const std::string& name, Function function) {
  constexpr std::size_t kMaxNameLength = 15;
  threads_.emplace_back([this, thread_name = name.substr(0, kMaxNameLength), function = std::move(function),
                         work_class = ScopedWorkClass::get_current()] {
    const ScopedWorkClass scope(work_class);
    pthread_setname_np(pthread_self(), thread_name.c_str());
    run_member(function);
  });
}

void ThreadGroup::run_and_join(const Function& function) {
  run_member(function);
  join();
}

void ThreadGroup::run_member(const Function& function) {
  try {
    function(stop_source_.get_token());
  } catch (...) {
    {
      const MutexLock lock(mutex_);
      if (!first_exception_) first_exception_ = std::current_exception();
    }
    stop_source_.request_stop();
  }
}

void ThreadGroup::join() {
  threads_.clear();
  const MutexLock lock(mutex_);
  if (first_exception_) std::rethrow_exception(std::exchange(first_exception_, nullptr));
}

}  // namespace pipesort
