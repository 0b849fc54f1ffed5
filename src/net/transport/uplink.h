#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "net/transport/link.h"
#include "net/transport/rack_window.h"

namespace pipesort::net {

// This process's use of its rack's uplink: counts the bytes, and caps their rate if the uplink is emulated. The
// processes of an emulated rack map the same file, and so share one rate. None of them holds a lock, so a paused or
// killed one does not delay the others. Thread safety is that of Link.
class Uplink {
 public:
  // `state_file` is empty without emulation, and is created if it is missing. The rate is unlimited at first. Throws
  // InvalidInputError.
  Uplink(EventLoop& loop, std::string_view rack, const std::filesystem::path& state_file);

  // A nonzero hash of the rack's name.
  std::uint32_t get_rack_id() const { return rack_id_; }

  Link& get_send_link() { return send_link_; }
  Link& get_receive_link() { return receive_link_; }
  // `descriptor` is a socket that is connected to that rack.
  RackWindow& find_or_add_window(std::uint32_t rack_id, int descriptor);

 private:
  struct State {
    Link::SharedTime send_busy_until;
    Link::SharedTime receive_busy_until;
  };

  static std::shared_ptr<State> map_state(const std::filesystem::path& state_file);

  EventLoop& loop_;
  const std::uint32_t rack_id_;
  const std::shared_ptr<State> state_;
  Link send_link_;
  Link receive_link_;
  // By the ID of the other rack.
  std::map<std::uint32_t, RackWindow> windows_;
};

}  // namespace pipesort::net
