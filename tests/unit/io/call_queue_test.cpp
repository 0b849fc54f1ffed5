#include "io/disk/call_queue.h"

#include <pthread.h>

#include <semaphore>

#include "io/disk/disk_dispatcher.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

// While it exists, no thread can be created, because the default stack size exceeds the address space.
class ScopedThreadCreationFailure {
 public:
  ScopedThreadCreationFailure() {
    EXPECT_EQ(::pthread_getattr_default_np(&attributes_), 0);
    EXPECT_EQ(::pthread_attr_getstacksize(&attributes_, &previous_stack_size_), 0);
    set_default_stack_size(std::size_t{1} << 60);
  }
  ScopedThreadCreationFailure(const ScopedThreadCreationFailure&) = delete;
  ScopedThreadCreationFailure& operator=(const ScopedThreadCreationFailure&) = delete;
  ~ScopedThreadCreationFailure() {
    set_default_stack_size(previous_stack_size_);
    ::pthread_attr_destroy(&attributes_);
  }

 private:
  void set_default_stack_size(std::size_t size) {
    EXPECT_EQ(::pthread_attr_setstacksize(&attributes_, size), 0);
    EXPECT_EQ(::pthread_setattr_default_np(&attributes_), 0);
  }

  pthread_attr_t attributes_{};
  std::size_t previous_stack_size_ = 0;
};

class CallQueueTest : public IoTest {
 protected:
  struct Gate {
    std::counting_semaphore<> started{0};
    std::counting_semaphore<> released{0};
  };

  // Returns a function that makes `call_count` system calls, each of which hangs until the test releases it.
  std::function<void()> make_hanging_function(int call_count = 1) {
    return [gate = gate, call_count] {
      for (int index = 0; index < call_count; ++index) {
        is_accessible("/");
        gate->started.release();
        gate->released.acquire();
      }
    };
  }

  DiskFuture start_hanging_call(CallOptions options = {}, int call_count = 1) {
    DiskFuture future;
    disk.submit_call(std::move(options), make_hanging_function(call_count), future.make_callback());
    gate->started.acquire();
    return future;
  }

  void check_deadline(int check_count) {
    for (int index = 0; index < check_count; ++index) disk.enforce_deadline();
  }

  const std::shared_ptr<Gate> gate = std::make_shared<Gate>();
  Disk disk{{directory}};
};

TEST_F(CallQueueTest, HungCallFailsTheDiskUntilItReturns) {
  const DiskFuture hung = start_hanging_call();
  check_deadline(kChecksPerIoTimeout);
  EXPECT_FALSE(hung.is_ready());
  check_deadline(1);
  EXPECT_THAT([&] { hung.wait(); }, testing::ThrowsMessage<DiskFailedError>(testing::HasSubstr("io_timeout")));
  EXPECT_THROW(disk.create_scratch_file(), DiskFailedError);
  EXPECT_FALSE(disk.has_resumed());
  gate->released.release();
  while (!disk.has_resumed()) std::this_thread::yield();
  ASSERT_TRUE(disk.try_recover());
  EXPECT_NO_THROW(disk.create_scratch_file());
}

TEST_F(CallQueueTest, DeadlineAppliesToEachSystemCallOfAFunction) {
  const DiskFuture call = start_hanging_call({}, /*call_count=*/2);
  check_deadline(kChecksPerIoTimeout);
  gate->released.release();
  gate->started.acquire();
  check_deadline(kChecksPerIoTimeout);
  gate->released.release();
  EXPECT_NO_THROW(call.wait());
}

TEST_F(CallQueueTest, StallFailsOnlyRedundantCalls) {
  const DiskFuture redundant = start_hanging_call({.stall_policy = StallPolicy::kFail});
  const DiskFuture required = start_hanging_call();
  disk.set_stalled(true);
  EXPECT_THAT([&] { redundant.wait(); }, testing::ThrowsMessage<IoError>(testing::HasSubstr("stalled")));
  gate->released.release(2);
  EXPECT_NO_THROW(required.wait());
}

TEST_F(CallQueueTest, AdoptedFileIsClosedByTheQueueEvenAfterAFailure) {
  const auto calls = std::make_shared<CallQueue>(1);
  calls->submit({}, make_hanging_function(), DiskFuture().make_callback());
  gate->started.acquire();
  std::shared_ptr<File> file = File::create_anonymous(directory);
  const std::weak_ptr<File> open_file = file;
  calls->adopt_file(std::exchange(file, nullptr));
  calls->fail_all_calls(std::make_exception_ptr(IoError("hung")));
  EXPECT_FALSE(open_file.expired());
  gate->released.release();
  while (!open_file.expired()) std::this_thread::yield();
}

TEST_F(CallQueueTest, ShutdownDoesNotWaitForADestructionThatHasNoThread) {
  auto calls = std::make_shared<CallQueue>(1);
  std::shared_ptr<File> file = File::create_anonymous(directory);
  const std::weak_ptr<File> open_file = file;
  {
    const ScopedThreadCreationFailure failure;
    calls->adopt_file(std::exchange(file, nullptr));
    ASSERT_THROW(calls->run({}, [] {}), ResourceLimitError);
  }
  constexpr Seconds kTimeout{60};
  const Stopwatch stopwatch;
  calls->shut_down(kTimeout);
  EXPECT_LT(stopwatch.get_seconds(), kTimeout.count());
  calls.reset();
  EXPECT_TRUE(open_file.expired());
}

TEST_F(CallQueueTest, HungRootFailsNeitherADiskNorAnotherRoot) {
  DiskSet disks({{.directory = directory, .io_timeout = Seconds(1)}});
  const auto calls = disks.get_root_calls("/hung");
  EXPECT_THAT([&] { calls->run({.path = "/hung/file"}, make_hanging_function()); },
              testing::ThrowsMessage<IoError>(testing::HasSubstr("/hung/file exceeded io_timeout=1 s")));
  EXPECT_THROW(calls->run({}, [] {}), IoError);
  EXPECT_TRUE(disks.get_disk(0).is_usable());
  EXPECT_EQ(disks.get_root_calls("/other")->run({}, [] { return 7; }), 7);
  gate->released.release();
  while (calls->has_running_call()) std::this_thread::yield();
  EXPECT_NO_THROW(calls->run({}, [] {}));
}

}  // namespace
}  // namespace pipesort::io
