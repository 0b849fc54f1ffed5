#include "cli/interrupt_handler.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>

#include "util/error.h"

namespace pipesort::cli {
namespace {

constexpr int kGracePeriodMs = 15'000;

FileDescriptor redirect_interrupt_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  // A blocked signal is queued even if it is ignored, as under nohup.
  struct sigaction hangup_action {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
}

}  // namespace

InterruptHandler::InterruptHandler(std::function<ErrorCode()> on_forced_exit)
    : on_forced_exit_(std::move(on_forced_exit)),
      signals_(redirect_interrupt_signals()),
      shutdown_event_(::eventfd(0, EFD_CLOEXEC)) {
  if (!signals_ || !shutdown_event_) throw IoError("cannot watch for signals: {}", describe_errno());
  thread_ = std::jthread([this] { watch_signals(); });
}

InterruptHandler::~InterruptHandler() { ::eventfd_write(shutdown_event_.get(), 1); }

void InterruptHandler::watch_signals() {
  std::array<pollfd, 2> events{
      {{.fd = shutdown_event_.get(), .events = POLLIN}, {.fd = signals_.get(), .events = POLLIN}}};
  const auto wait_for_shutdown = [&](int timeout_ms) {
    TEMP_FAILURE_RETRY(::poll(events.data(), events.size(), timeout_ms));
    return events[0].revents != 0;
  };
  signalfd_siginfo signal{};
  if (wait_for_shutdown(-1) || ::read(signals_.get(), &signal, sizeof signal) < 0) return;
  stop_source_.request_stop();
  if (!wait_for_shutdown(kGracePeriodMs)) ::_exit(static_cast<int>(on_forced_exit_()));
}

}  // namespace pipesort::cli
