#pragma once

#include <filesystem>
#include <memory>

#include "net/transport/link.h"

namespace pipesort::net {

// This process's access to the emulated uplink of a rack. The processes of the rack map the same file, and so share its
// rate. None of them holds a lock, so a paused or killed one does not delay the others. For event loop handlers only.
class Uplink {
 public:
  // Creates `state_file` if it is missing. The rate is unlimited at first. Throws InvalidInputError.
  Uplink(EventLoop& loop, const std::filesystem::path& state_file);

  // Nonzero, and the same only for the processes of one rack.
  std::uint32_t get_id() const { return state_->id; }

  Link& get_send_link() { return send_link_; }
  Link& get_receive_link() { return receive_link_; }

 private:
  struct State {
    std::atomic<std::uint32_t> id;
    Link::SharedTime send_busy_until;
    Link::SharedTime receive_busy_until;
  };

  static std::shared_ptr<State> map_state(const std::filesystem::path& state_file);

  const std::shared_ptr<State> state_;
  Link send_link_;
  Link receive_link_;
};

}  // namespace pipesort::net
