#pragma once

#include <functional>
#include <list>
#include <memory>

#include "util/buffer.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Verified bytes of a managed file on this worker, which were read for a peer or as a column of a rebuild.
struct ServedBytes {
  std::uint64_t dataset_id = 0;
  std::uint64_t file_id = 0;
  std::uint64_t offset = 0;
  // They lie in `owner`, and must not be modified.
  MutableBytes bytes;
  std::shared_ptr<const Buffer> owner;
};

// Shows served bytes to the tasks that would otherwise read them again. Thread-safe.
class ReadObservers {
 public:
  // Must not block. It may keep the owner, which is memory for serving further reads.
  using Observer = std::function<void(const ServedBytes&)>;

  // The observer is called while this object exists.
  class Registration {
   public:
    Registration(ReadObservers& owner, Observer observer) : owner_(owner) {
      const MutexLock lock(owner_.mutex_);
      position_ = owner_.observers_.insert(owner_.observers_.end(), std::move(observer));
    }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() {
      const MutexLock lock(owner_.mutex_);
      owner_.observers_.erase(position_);
    }

   private:
    ReadObservers& owner_;
    std::list<Observer>::iterator position_;
  };

  void notify_observers(const ServedBytes& served) {
    const MutexLock lock(mutex_);
    for (const Observer& observer : observers_) observer(served);
  }

 private:
  Mutex mutex_;
  std::list<Observer> observers_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
