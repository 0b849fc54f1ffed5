#include "net/transport/uplink.h"

#include <sys/mman.h>

#include "io/file_system.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::net {
namespace {

// A longer queue was left in the file before a reboot reset the clock.
constexpr std::chrono::seconds kMaxQueueTime{1};

}  // namespace

Uplink::Uplink(EventLoop& loop, const std::filesystem::path& state_file)
    : state_(map_state(state_file)),
      send_link_(loop, /*bytes_per_second=*/0, &state_->send_busy_until),
      receive_link_(loop, /*bytes_per_second=*/0, &state_->receive_busy_until) {}

std::shared_ptr<Uplink::State> Uplink::map_state(const std::filesystem::path& state_file) {
  const FileDescriptor file = io::get_file_system().open(state_file, O_RDWR | O_CREAT, io::kPrivateFileMode);
  void* const address = file && io::get_file_system().ftruncate(file.get(), sizeof(State)) == 0
                            ? mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                            : MAP_FAILED;
  if (address == MAP_FAILED) {
    throw InvalidInputError("cannot map the uplink's state_file={}: {}", state_file.string(), describe_errno());
  }
  std::shared_ptr<State> state(static_cast<State*>(address), [](State* mapped) { munmap(mapped, sizeof(State)); });
  std::uint32_t unset_id = 0;
  state->id.compare_exchange_strong(unset_id, static_cast<std::uint32_t>(generate_random_id()) | 1);
  for (Link::SharedTime* time : {&state->send_busy_until, &state->receive_busy_until}) {
    if (time->load() > Clock::now() + kMaxQueueTime) *time = Clock::now();
  }
  return state;
}

}  // namespace pipesort::net
