#include "net/transport/uplink.h"

#include <sys/mman.h>

#include "io/file_system.h"
#include "util/crc32.h"
#include "util/error.h"

namespace pipesort::net {
namespace {

// A longer queue was left in the file before a reboot reset the clock.
constexpr std::chrono::seconds kMaxQueueTime{1};

}  // namespace

Uplink::Uplink(EventLoop& loop, std::string_view rack, const std::filesystem::path& state_file)
    : loop_(loop),
      rack_id_(std::max(1U, compute_crc32(std::as_bytes(std::span(rack))))),
      state_(state_file.empty() ? std::make_shared<State>() : map_state(state_file)),
      send_link_(loop, /*bytes_per_second=*/0, &state_->send_busy_until),
      receive_link_(loop, /*bytes_per_second=*/0, &state_->receive_busy_until) {}

RackWindow& Uplink::find_or_add_window(std::uint32_t rack_id, int descriptor) {
  const PathProperties path = get_path_properties(descriptor);
  RackWindow& window = windows_.try_emplace(rack_id, loop_, path).first->second;
  window.add_path(path);
  return window;
}

std::shared_ptr<Uplink::State> Uplink::map_state(const std::filesystem::path& state_file) {
  const FileDescriptor file = io::get_file_system().open(state_file, O_RDWR | O_CREAT, io::kPrivateFileMode);
  void* const address = file && io::get_file_system().ftruncate(file.get(), sizeof(State)) == 0
                            ? mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                            : MAP_FAILED;
  if (address == MAP_FAILED) {
    throw InvalidInputError("cannot map the uplink's state_file={}: {}", state_file.string(), describe_errno());
  }
  std::shared_ptr<State> state(static_cast<State*>(address), [](State* mapped) { munmap(mapped, sizeof(State)); });
  for (Link::SharedTime* time : {&state->send_busy_until, &state->receive_busy_until}) {
    if (time->load() > Clock::now() + kMaxQueueTime) *time = Clock::now();
  }
  return state;
}

}  // namespace pipesort::net
