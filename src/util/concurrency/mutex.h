#pragma once

#include <memory>
#include <mutex>

// Clang's thread safety analysis, which the tidy stage of CI runs:
// https://clang.llvm.org/docs/ThreadSafetyAnalysis.html
#ifdef __clang__
#define THREAD_SAFETY_ATTRIBUTE(attribute) __attribute__((attribute))
#else
#define THREAD_SAFETY_ATTRIBUTE(attribute)
#endif

// The member may be used only while `mutex` is held.
#define GUARDED_BY(mutex) THREAD_SAFETY_ATTRIBUTE(guarded_by(mutex))
// The caller of the function or lambda must hold the mutexes.
#define REQUIRES(...) THREAD_SAFETY_ATTRIBUTE(requires_capability(__VA_ARGS__))
// For a function whose locking the analysis cannot follow. A comment must say why it is right.
#define NO_THREAD_SAFETY_ANALYSIS THREAD_SAFETY_ATTRIBUTE(no_thread_safety_analysis)

namespace pipesort {

// The standard mutex and lock, with the annotations that libstdc++ lacks.
class THREAD_SAFETY_ATTRIBUTE(capability("mutex")) Mutex : public std::mutex {};

class THREAD_SAFETY_ATTRIBUTE(scoped_lockable) MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) THREAD_SAFETY_ATTRIBUTE(acquire_capability(mutex)) : unique_lock(mutex) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() THREAD_SAFETY_ATTRIBUTE(release_capability()) = default;

  void lock() THREAD_SAFETY_ATTRIBUTE(acquire_capability()) { unique_lock::lock(); }
  void unlock() THREAD_SAFETY_ATTRIBUTE(release_capability()) { unique_lock::unlock(); }
};

// Calls `function` with `lock` released, and takes the lock again, also after an exception. Use it in a function that
// gets its lock as a parameter: the analysis follows unlock() only on a local lock.
template <typename Function>
auto run_unlocked(MutexLock& lock, Function function) {
  std::unique_lock<std::mutex>& base = lock;
  base.unlock();
  const auto relock = [](std::unique_lock<std::mutex>* released) { released->lock(); };
  const std::unique_ptr<std::unique_lock<std::mutex>, decltype(relock)> guard(&base, relock);
  return function();
}

}  // namespace pipesort
