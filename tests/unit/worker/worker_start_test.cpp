#include <gmock/gmock.h>

#include "io/disk/disk_marker.h"
#include "io/small_file.h"
#include "temporary_directory.h"
#include "util/numeric.h"
#include "worker/disk_identity.h"
#include "worker/hardware_store.h"
#include "worker/worker_config.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class WorkerStartTest : public testing::Test {
 protected:
  WorkerStartTest() {
    for (const char* name : {"a", "b"}) fs::create_directory(root / name);
  }

  // `overrides` replace or extend a minimal configuration.
  WorkerConfig load_config(std::map<std::string, std::string> overrides = {}) const {
    overrides.insert({{"coordinators", R"(["127.0.0.1:7400"])"},
                      {"credentials_directory", R"("credentials")"},
                      {"disks", R"(["a", "b"])"},
                      {"memory", R"("256MiB")"}});
    std::string text;
    for (const auto& [key, value] : overrides) text += fmt::format("{} = {}\n", key, value);
    io::write_file_atomically(root / "worker.toml", text);
    return load_worker_config(root / "worker.toml");
  }

  const TemporaryDirectory directory;
  const fs::path root = fs::canonical(directory.get_path());
};

TEST_F(WorkerStartTest, DefaultsAreLoopbackWithoutImportRootsOrEmulation) {
  const WorkerConfig config = load_config();
  EXPECT_TRUE(net::is_loopback_host(config.listen_address.host));
  EXPECT_EQ(config.advertised_address, config.listen_address);
  EXPECT_EQ(config.failure_domain, config.host_name);
  EXPECT_EQ(config.memory_bytes, 256 * kMiB);
  EXPECT_EQ(config.disks.at(1).directory, root / "b");
  EXPECT_TRUE(config.disks.at(1).emulation_file.empty());
  EXPECT_TRUE(config.import_roots.empty());
}

TEST_F(WorkerStartTest, BadValuesNameTheirKey) {
  fs::create_directory_symlink(root / "a", root / "alias");
  const std::vector<std::pair<std::string, std::string>> cases = {{"memory", R"("1MiB")"},
                                                                  {"disks", "[]"},
                                                                  {"disks", R"(["a", "alias"])"},
                                                                  {"disks", R"(["a", "a/b"])"},
                                                                  {"name", R"("")"},
                                                                  {"name", R"("node 17")"},
                                                                  {"coordinators", "[]"},
                                                                  {"listen_address", R"("0.0.0.0:7402")"},
                                                                  {"threads", "0"},
                                                                  {"memroy", "1"},
                                                                  {"io_timeout", R"("0")"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_config({test_case}); }, ThrowsMessage<InvalidInputError>(HasSubstr(test_case.first)));
  }
}

TEST_F(WorkerStartTest, DiskWithoutAMarkerFailsUntilTheOperatorInitializesIt) {
  const std::uint64_t first_id = io::create_disk_marker(root / "a");
  {
    io::DiskSet disks(load_config().disks);
    EXPECT_EQ(DiskIdentities(disks).get_disk_status(0).disk_id(), first_id);
    EXPECT_THAT(disks.get_disk(1).get_status().failure(), HasSubstr("may not be mounted"));
    EXPECT_TRUE(fs::is_empty(root / "b"));
  }
  io::write_file_atomically(root / "b/initialize", "");
  io::DiskSet disks(load_config().disks);
  EXPECT_NE(DiskIdentities(disks).get_disk_status(1).disk_id(), 0);
  EXPECT_FALSE(fs::exists(root / "b/initialize"));
}

// Ends the start as a crash would, when the marker of the directory "b" is about to appear.
struct CrashingFileSystem : io::FileSystem {
  int rename(const Path& old_path, const Path& new_path) override {
    if (new_path.string().ends_with(io::get_disk_marker_path("/b").string())) throw std::logic_error("crash");
    return FileSystem::rename(old_path, new_path);
  }

  const io::ScopedFileSystem scope{*this};
};

TEST_F(WorkerStartTest, InitializationContinuesAfterACrashBetweenTwoMarkers) {
  // The second crash hits a worker that has a marker already.
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    const CrashingFileSystem file_system;
    io::DiskSet disks(load_config().disks);
    EXPECT_THROW(DiskIdentities{disks}, std::logic_error);
  }
  io::DiskSet disks(load_config().disks);
  const DiskIdentities identities(disks);
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(identities.get_disk_status(index).failure(), "");
    EXPECT_FALSE(fs::exists(disks.get_disk(index).get_directory() / "initialize"));
  }
}

TEST_F(WorkerStartTest, SecondWorkerOnADiskIsRefused) {
  io::DiskSet disks(load_config().disks);
  const DiskIdentities identities(disks);
  EXPECT_NE(identities.get_disk_status(0).disk_id(), identities.get_disk_status(1).disk_id());
  EXPECT_THROW(DiskIdentities{disks}, RefusedError);
}

TEST_F(WorkerStartTest, WorkerWithoutAUsableDiskWaitsUntilItIsStopped) {
  io::DiskSet disks(load_config({{"disks", R"(["missing"])"}}).disks);
  const std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(DiskIdentities(disks, stop.get_token()), CancelledError);
}

TEST_F(WorkerStartTest, LateDiskOfANewWorkerIsInitialized) {
  io::DiskSet disks(load_config({{"disks", R"(["a", "late"])"}}).disks);
  DiskIdentities identities(disks);
  EXPECT_FALSE(identities.try_attach_disk(1, [] {}));
  fs::create_directory(root / "late");
  EXPECT_TRUE(identities.try_attach_disk(1, [] {}));
  EXPECT_TRUE(disks.get_disk(1).is_usable());
}

TEST_F(WorkerStartTest, MountPointOfAnUnmountedDiskIsNotInitialized) {
  io::DiskSet disks(load_config().disks);
  DiskIdentities identities(disks);
  const std::uint64_t disk_id = identities.get_disk_status(1).disk_id();
  fs::rename(root / "b", root / "unmounted");
  fs::create_directory(root / "b");
  identities.detect_unmounted_disks();
  EXPECT_TRUE(disks.get_disk(0).is_usable());
  EXPECT_FALSE(disks.get_disk(1).is_usable());
  EXPECT_FALSE(identities.try_attach_disk(1, [] {}));

  fs::rename(root / "unmounted", root / "b");
  ASSERT_TRUE(identities.may_disk_return(1));
  EXPECT_TRUE(identities.try_attach_disk(1, [] {}));
  EXPECT_EQ(identities.get_disk_status(1).disk_id(), disk_id);
  EXPECT_FALSE(identities.may_disk_return(1));
}

TEST_F(WorkerStartTest, StoredCalibrationReplacesTheQuickOne) {
  const WorkerConfig config = load_config();
  io::DiskSet disks(config.disks);
  const auto arena = std::make_shared<MemoryArena>(32 * kMiB);
  HardwareStore store(config, disks, *arena, {});
  pb::NodeHardware hardware = store.get_hardware();
  EXPECT_GT(hardware.disks(1).read_bytes_per_second(), 0);
  hardware.mutable_disks(1)->set_read_bytes_per_second(123);
  store.store_hardware(hardware);
  EXPECT_EQ(HardwareStore(config, disks, *arena, {}).get_hardware().disks(1).read_bytes_per_second(), 123);
  EXPECT_EQ(disks.get_disk(1).get_rates().read_bytes_per_second(), 123);
}

TEST_F(WorkerStartTest, ReadsCalibrationOfRelease020) {
  const WorkerConfig config = load_config();
  for (const io::DiskOptions& disk : config.disks) {
    io::write_file_atomically(disk.directory / "calibration.json",
                              R"({"format_version":1,"disk":{"read_bytes_per_second":123.5,)"
                              R"("write_bytes_per_second":45.0,"seek_seconds":0.006},"link_bytes_per_second":789.0})");
  }
  io::DiskSet disks(config.disks);
  const auto arena = std::make_shared<MemoryArena>(32 * kMiB);
  const pb::NodeHardware hardware = HardwareStore(config, disks, *arena, {}).get_hardware();
  EXPECT_EQ(hardware.disks(1).read_bytes_per_second(), 123.5);
  EXPECT_EQ(hardware.disks(1).write_bytes_per_second(), 45);
  EXPECT_EQ(hardware.disks(1).seek_seconds(), 0.006);
  EXPECT_EQ(hardware.link_bytes_per_second(), 789);
}

}  // namespace
}  // namespace pipesort::worker
