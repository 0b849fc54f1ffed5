#pragma once

#include <filesystem>
#include <functional>

#include "util/concurrency/thread_group.h"

namespace pipesort::worker {

// Gives an emulated link or uplink the rate in a link file, and follows changes of that file:
//
//   link_bandwidth = "250Mb/s"  # "0B/s": unlimited
class LinkEmulator {
 public:
  // Calls `set_rate` at once, and from another thread after each change. Does nothing if `link_file` is empty. Throws
  // InvalidInputError if the file is missing or malformed.
  LinkEmulator(const std::filesystem::path& link_file, const std::function<void(double)>& set_rate);

 private:
  ThreadGroup threads_;
};

// Replaces the link file atomically.
void write_link_file(const std::filesystem::path& path, double bytes_per_second);

}  // namespace pipesort::worker
