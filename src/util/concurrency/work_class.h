#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

namespace pipesort {

// Whom a request serves. Busy disks divide their time among the classes that have requests; see io/fair_queue.h.
struct WorkClass {
  // The values are those of pb::WorkClass::Kind.
  enum class Kind : std::uint8_t { kJob, kLookup, kRepair };

  Kind kind = Kind::kJob;
  // A hash of the job ID. Zero for uploads, downloads and a worker's own work.
  std::uint64_t job_key = 0;
  std::int32_t priority = 0;

  bool operator==(const WorkClass&) const = default;
};

inline constexpr std::int32_t kPrioritiesPerDoubling = 5;
inline constexpr std::int32_t kMaxWeightedPriority = 10;

// Returns 1 at priority 0, and between 1/4 and 4 otherwise, so that no job starves another.
inline double get_job_weight(std::int32_t priority) {
  return std::exp2(std::clamp<double>(priority, -kMaxWeightedPriority, kMaxWeightedPriority) / kPrioritiesPerDoubling);
}

// Sets the class of the requests that the current thread creates while this object exists. Like the kernel's I/O
// priority, it passes to new threads, if ThreadGroup spawns them.
class ScopedWorkClass {
 public:
  explicit ScopedWorkClass(const WorkClass& work_class) : previous_(std::exchange(get_storage(), work_class)) {}
  ScopedWorkClass(const ScopedWorkClass&) = delete;
  ScopedWorkClass& operator=(const ScopedWorkClass&) = delete;
  ~ScopedWorkClass() { get_storage() = previous_; }

  static WorkClass get_current() { return get_storage(); }

 private:
  static WorkClass& get_storage() {
    thread_local WorkClass current;
    return current;
  }

  const WorkClass previous_;
};

}  // namespace pipesort
