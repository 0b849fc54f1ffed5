#pragma once

#include <cstddef>
#include <cstdint>

namespace pipesort {

// What a thread of a sort's pipeline is blocked on. The values index pb::NodeUsage.blocked_seconds.
enum class Blocker : std::uint8_t {
  // A sender has no free page, because its full ones are not granted or not transmitted yet.
  kGrants,
  // A sender has no chunk that it may send.
  kChunks,
  // A receiver has no memory for records until a spill or the merge frees some.
  kMemory,
  // A merge needs a block of a run that is still being read.
  kRuns,
  // A merge has reached the last key that all senders have delivered.
  kInput,
  // A merge has no free stripe, because its output is not written or sent yet.
  kOutput,
};

inline constexpr std::size_t kBlockerCount = static_cast<std::size_t>(Blocker::kOutput) + 1;

// Counts the current thread as blocked while the object exists. Takes a mutex, so it suits waits for whole buffers.
class ScopedBlock {
 public:
  explicit ScopedBlock(Blocker blocker);
  ScopedBlock(const ScopedBlock&) = delete;
  ScopedBlock& operator=(const ScopedBlock&) = delete;
  ~ScopedBlock();

 private:
  const Blocker blocker_;
};

// Returns the time in which at least one thread has been blocked on `blocker`, including a wait that is not over. Like
// the CPU time, it belongs to the whole process. Thread-safe.
double get_blocked_seconds(Blocker blocker);

}  // namespace pipesort
