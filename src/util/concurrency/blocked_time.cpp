#include "util/concurrency/blocked_time.h"

#include <array>

#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort {
namespace {

struct BlockedClock {
  Mutex mutex;
  std::size_t thread_count GUARDED_BY(mutex) = 0;
  // Since thread_count was last zero.
  Stopwatch stopwatch GUARDED_BY(mutex);
  double ended_seconds GUARDED_BY(mutex) = 0;
};

BlockedClock& get_blocked_clock(Blocker blocker) {
  static std::array<BlockedClock, kBlockerCount> clocks;
  return clocks[static_cast<std::size_t>(blocker)];
}

}  // namespace

ScopedBlock::ScopedBlock(Blocker blocker) : blocker_(blocker) {
  BlockedClock& clock = get_blocked_clock(blocker_);
  const MutexLock lock(clock.mutex);
  if (clock.thread_count++ == 0) clock.stopwatch.restart();
}

ScopedBlock::~ScopedBlock() {
  BlockedClock& clock = get_blocked_clock(blocker_);
  const MutexLock lock(clock.mutex);
  if (--clock.thread_count == 0) clock.ended_seconds += clock.stopwatch.get_seconds();
}

double get_blocked_seconds(Blocker blocker) {
  BlockedClock& clock = get_blocked_clock(blocker);
  const MutexLock lock(clock.mutex);
  return clock.ended_seconds + (clock.thread_count > 0 ? clock.stopwatch.get_seconds() : 0);
}

}  // namespace pipesort
