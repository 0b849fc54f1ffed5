#include "client/mount/pending_requests.h"

#include <csignal>

#include "io/small_file.h"
#include "util/hex.h"

namespace pipesort::client {
namespace {

// A signal without a handler that ends the process is pending as SIGKILL.
constexpr std::uint64_t kTerminationMask = 1U << (SIGKILL - 1) | 1U << (SIGINT - 1) | 1U << (SIGTERM - 1);
constexpr std::size_t kMaskDigitCount = 16;

// Returns no signal if `status` lacks `field`, as for a thread that /proc hides.
std::uint64_t parse_signal_mask(std::string_view status, std::string_view field) {
  const std::size_t index = status.find(field);
  if (index == std::string_view::npos) return 0;
  return parse_hex_number(status.substr(index + field.size(), kMaskDigitCount)).value_or(0);
}

bool has_termination_signal(pid_t thread_id) {
  const std::string status = io::try_read_small_file(fmt::format("/proc/{}/status", thread_id));
  return ((parse_signal_mask(status, "\nSigPnd:\t") | parse_signal_mask(status, "\nShdPnd:\t")) & kTerminationMask) !=
         0;
}

}  // namespace

std::uint64_t PendingRequests::add_request(fuse_req_t request) {
  const MutexLock lock(mutex_);
  requests_[++last_request_id_] = request;
  return last_request_id_;
}

fuse_req_t PendingRequests::take_request(std::uint64_t request_id) {
  const MutexLock lock(mutex_);
  const auto node = requests_.extract(request_id);
  return node ? node.mapped() : nullptr;
}

// It polls, because the kernel announces only the first signal of a request.
void PendingRequests::interrupt_terminated_callers() {
  const MutexLock lock(mutex_);
  std::erase_if(requests_, [](const auto& entry) {
    if (fuse_req_interrupted(entry.second) == 0 || !has_termination_signal(fuse_req_ctx(entry.second)->pid))
      return false;
    fuse_reply_err(entry.second, EINTR);
    return true;
  });
}

}  // namespace pipesort::client
