#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "io/disk/disk_emulation.h"
#include "io/disk/disk_set.h"
#include "temporary_directory.h"
#include "util/concurrency/memory_arena.h"
#include "util/numeric.h"

namespace pipesort::io {

class IoTest : public testing::Test {
 protected:
  Buffer make_buffer(std::size_t size, std::byte value = {}) {
    Buffer buffer = arena->allocate(size);
    std::ranges::fill(buffer.get_bytes(), value);
    return buffer;
  }

  DiskRequest make_request(IoDirection direction, const std::shared_ptr<File>& file, std::uint64_t offset,
                           std::size_t size = kIoAlignment) {
    const auto buffer = std::make_shared<Buffer>(make_buffer(size));
    return {direction, file, offset, {buffer->get_bytes()}, buffer};
  }

  // Writes the emulation file `name`, and returns the options of a disk that uses it.
  DiskOptions emulate_disk(const DiskEmulation& emulation, const std::string& name = "disk.toml") {
    write_disk_emulation(directory / name, emulation);
    return {directory, directory / name};
  }

  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
  const std::shared_ptr<MemoryArena> arena = std::make_shared<MemoryArena>(32 * kMiB);
};

}  // namespace pipesort::io
