#include "worker/hardware_store.h"

#include <algorithm>

#include "io/disk/calibration.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "proto/storage.pb.h"
#include "util/json.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

std::filesystem::path get_calibration_path(const io::Disk& disk) { return disk.get_directory() / "calibration.json"; }

std::optional<pb::StoredCalibration> read_calibration(const io::Disk& disk) {
  const std::filesystem::path path = get_calibration_path(disk);
  if (!io::is_accessible(path)) return std::nullopt;
  try {
    auto stored = parse_json<pb::StoredCalibration>(io::read_small_file(path));
    if (stored.format_version() == kFormatVersion) return stored;
    throw CorruptionError("format_version={}, expected {}", stored.format_version(), kFormatVersion);
  } catch (const Error& error) {
    spdlog::warn("calibration_ignored path={} error={}", quote_log_value(path.string()), quote_log_value(error.what()));
    return std::nullopt;
  }
}

}  // namespace

HardwareStore::HardwareStore(const WorkerConfig& config, io::DiskSet& disks, MemoryArena& arena,
                             const std::stop_token& stop)
    : disks_(disks) {
  hardware_.set_memory_bytes(get_plannable_memory_bytes(config));
  hardware_.set_thread_count(config.thread_count);
  hardware_.set_uses_tls(net::is_tls_required(config.advertised_address.host, config.force_tls));
  if (!load_calibration()) {
    const io::DiskCalibration calibration = io::calibrate_disks(disks, arena, io::CalibrationMode::kQuick, stop);
    hardware_.mutable_disks()->Assign(calibration.together.begin(), calibration.together.end());
  }
}

bool HardwareStore::load_calibration() {
  const MutexLock lock(mutex_);
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    io::Disk& disk = disks_.get_disk(index);
    pb::DiskRates& rates = *hardware_.add_disks();
    if (!disk.is_usable()) continue;
    const std::optional<pb::StoredCalibration> stored = read_calibration(disk);
    if (!stored) return false;
    rates = stored->disk();
    disk.set_rates(rates);
    hardware_.set_link_bytes_per_second(stored->link_bytes_per_second());
  }
  return true;
}

// A measurement would compete with a running job for the disk and for memory.
void HardwareStore::add_disk(std::size_t disk_index) {
  io::Disk& disk = disks_.get_disk(disk_index);
  const std::optional<pb::StoredCalibration> stored = read_calibration(disk);
  const MutexLock lock(mutex_);
  pb::DiskRates& rates = *hardware_.mutable_disks(static_cast<int>(disk_index));
  if (rates.read_bytes_per_second() > 0) return;
  rates = stored ? stored->disk() : std::ranges::max(hardware_.disks(), {}, &pb::DiskRates::read_bytes_per_second);
  disk.set_rates(rates);
}

pb::NodeHardware HardwareStore::get_hardware() const {
  const MutexLock lock(mutex_);
  return hardware_;
}

void HardwareStore::set_network_rates(const pb::NodeHardware& measured) {
  const MutexLock lock(mutex_);
  hardware_.set_link_bytes_per_second(measured.link_bytes_per_second());
  hardware_.set_uplink_bytes_per_second(measured.uplink_bytes_per_second());
}

void HardwareStore::store_hardware(const pb::NodeHardware& measured) {
  {
    const MutexLock lock(mutex_);
    *hardware_.mutable_disks() = measured.disks();
    hardware_.set_link_bytes_per_second(measured.link_bytes_per_second());
  }
  for (int index = 0; index < measured.disks_size(); ++index) {
    io::Disk& disk = disks_.get_disk(index);
    if (disk.get_available_bytes() == 0 || measured.disks(index).read_bytes_per_second() == 0) continue;
    pb::StoredCalibration stored;
    stored.set_format_version(kFormatVersion);
    *stored.mutable_disk() = measured.disks(index);
    stored.set_link_bytes_per_second(measured.link_bytes_per_second());
    const std::filesystem::path path = get_calibration_path(disk);
    disk.run_call({.path = path}, [path, text = format_json(stored) + "\n"] { io::write_file_atomically(path, text); });
  }
}

}  // namespace pipesort::worker
