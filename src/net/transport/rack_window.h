#pragma once

#include <functional>
#include <list>

#include "net/transport/socket_options.h"
#include "net/transport/timer.h"
#include "net/transport/window_controller.h"

namespace pipesort::net {

// Limits the unacknowledged bytes of all connections from this process to one other rack.
//
// TCP keeps at least one packet of each connection in flight, and a new burst starts with ten. Many connections
// therefore overflow the queue of a thin uplink, whatever their congestion control does. Here they take turns in one
// window. journal/rack-windows.md has the measurements. For event loop handlers only.
class RackWindow {
 public:
  // One connection's use of the window, which must outlive it.
  class Flow {
   public:
    // Does not own `descriptor`.
    Flow(RackWindow& window, int descriptor) : window_(window), descriptor_(descriptor) {}
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;
    ~Flow();

    // Returns how many of `size` bytes the flow may write now, and counts them as written. If it returns zero, it calls
    // `on_turn` later, which must not call the window. `is_frame_started` lets a flow keep its turn for a short frame.
    std::size_t reserve_bytes(std::size_t size, bool is_frame_started, std::function<void()> on_turn);
    // The socket has taken the reserved bytes, or fewer.
    void finish_write() { reserved_bytes_ = 0; }
    bool is_waiting() const { return on_turn_ != nullptr; }
    // Ends the wait without calling `on_turn`, for a frame that needs no turn. The flow keeps its position in the queue
    // for a moment.
    void interrupt_wait() { on_turn_ = nullptr; }

   private:
    friend class RackWindow;

    // Returns the bytes that have been acknowledged since the previous call.
    std::size_t update_pending_bytes(Clock::time_point now);

    RackWindow& window_;
    const int descriptor_;
    // Reserved or in the socket, and not acknowledged.
    std::size_t pending_bytes_ = 0;
    std::size_t reserved_bytes_ = 0;
    // The rest of the bytes that were pending at checkpoint_time_.
    std::size_t checkpoint_bytes_ = 0;
    Clock::time_point checkpoint_time_;
    // Its peer is slow, or it waits for a retransmission. It neither occupies the window nor gets a turn.
    bool is_overdue_ = false;
    std::size_t turn_bytes_ = 0;
    bool is_queued_ = false;
    std::function<void()> on_turn_;
  };

  // `path` is that of the first connection to the rack.
  RackWindow(EventLoop& loop, const PathProperties& path);

  // Takes the path of a further connection. The shortest round trip is the one without queues.
  void add_path(const PathProperties& path);

 private:
  void update_flows();
  std::size_t get_free_bytes() const;
  // Returns the first queued flow that is not overdue, or null.
  Flow* find_next_flow() const;
  void dequeue_flow(Flow& flow);
  void wake_next_flow();
  void start_poll_timer();

  const std::size_t segment_size_;
  WindowController controller_;
  // The flows with pending bytes, and the sum of those bytes without the overdue flows.
  std::list<Flow*> pending_flows_;
  std::size_t pending_bytes_ = 0;
  std::list<Flow*> queue_;
  Timer timer_;
  bool is_timer_running_ = false;
};

}  // namespace pipesort::net
