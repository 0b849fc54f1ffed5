#include "plan/profiles.h"

#include <algorithm>
#include <vector>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::plan {
namespace {

constexpr Profile kProfiles[] = {
    {"ledger", 100'000'000'000, 64'000'000'000, 4, 200e6, 0.008, 1250e6, 16},
    {"tenth", 10'000'000'000, 6'400'000'000, 4, 20e6, 0.008, 125e6, 2},
    {"fortieth", 2'500'000'000, 1'600'000'000, 4, 5e6, 0.008, 31.25e6, 1},
    {"standin", 2'000'000'000, 256 * kMiB, 4, 20e6, 0.008, 125e6, 1},
    {"ratio", 420'000'000, 256 * kMiB, 4, 5e6, 0.008, 31.25e6, 1},
    {"fullspeed", 6'250'000'000, 4'000'000'000, 4, 200e6, 0.008, 1250e6, 4},
    {"thousand", 2'000'000'000, 256 * kMiB, 4, 5e6, 0.008, 31.25e6, 1},
};

}  // namespace

pb::NodeHardware Profile::to_hardware() const {
  pb::NodeHardware hardware;
  for (std::uint32_t index = 0; index < disk_count; ++index) {
    pb::DiskRates& disk = *hardware.add_disks();
    disk.set_read_bytes_per_second(disk_bytes_per_second);
    disk.set_write_bytes_per_second(disk_bytes_per_second);
    disk.set_seek_seconds(seek_seconds);
  }
  hardware.set_memory_bytes(memory_bytes);
  hardware.set_thread_count(thread_count);
  hardware.set_link_bytes_per_second(link_bytes_per_second);
  return hardware;
}

std::span<const Profile> get_profiles() { return kProfiles; }

const Profile& find_profile(std::string_view name) {
  const auto* profile = std::ranges::find(kProfiles, name, &Profile::name);
  if (profile != std::end(kProfiles)) return *profile;
  std::vector<std::string_view> names;
  for (const Profile& known_profile : kProfiles) names.push_back(known_profile.name);
  throw InvalidInputError("profile={} is not one of {}", name, fmt::join(names, ", "));
}

}  // namespace pipesort::plan
