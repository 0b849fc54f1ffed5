#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "proto/common.pb.h"

namespace pipesort::plan {

// A named kind of node, with the input size that it is meant to sort.
struct Profile {
  std::string_view name;
  std::uint64_t input_bytes_per_node = 0;
  std::uint64_t memory_bytes = 0;
  std::uint32_t disk_count = 0;
  double disk_bytes_per_second = 0;
  double seek_seconds = 0;
  double link_bytes_per_second = 0;
  std::uint32_t thread_count = 0;

  pb::NodeHardware to_hardware() const;
};

std::span<const Profile> get_profiles();

// Throws InvalidInputError, listing the valid names.
const Profile& find_profile(std::string_view name);

}  // namespace pipesort::plan
