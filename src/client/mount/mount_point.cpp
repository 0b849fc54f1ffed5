#include "client/mount/mount_point.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "io/file_system.h"
#include "io/paths.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

// The kernel answers stat() from its cache, but not open(). The error means a FUSE mount without its process.
bool is_disconnected(const std::filesystem::path& directory) {
  return !io::get_file_system().open(directory, O_RDONLY | O_DIRECTORY, /*mode=*/0) && errno == ENOTCONN;
}

// Only root may call umount2(). The unmount is lazy, because consumers may still have files open.
void unmount_lazily(std::string directory) {
  std::string program = "fusermount3";
  std::string options = "-uz";
  std::string end_of_options = "--";
  const std::array<char*, 5> arguments{program.data(), options.data(), end_of_options.data(), directory.data()};
  pid_t process_id = 0;
  const int error_number = posix_spawnp(&process_id, program.c_str(), nullptr, nullptr, arguments.data(), environ);
  if (error_number != 0) throw IoError("cannot run {}: {}", program, describe_errno(error_number));
  waitpid(process_id, nullptr, 0);
}

}  // namespace

void prepare_mount_point(const std::filesystem::path& directory) {
  if (is_disconnected(directory)) unmount_lazily(directory);
  if (io::get_file_type(directory) != S_IFDIR) {
    throw InvalidInputError("mount point {} is not an existing directory", directory.string());
  }
  if (!io::list_names(directory).empty()) throw InvalidInputError("mount point {} is not empty", directory.string());
}

}  // namespace pipesort::client
