#pragma once

#include <functional>
#include <memory>

#include "util/buffer.h"

namespace pipesort::storage {

// Returns zeroed heap memory outside the arena, for checksum files and the last block of a file.
Buffer allocate_heap_buffer(std::size_t size);

// Returns a buffer that refers to `bytes`, which lie in `parent`, and keeps `parent` alive. It is only as aligned as
// `bytes` are.
Buffer slice_buffer(std::shared_ptr<const Buffer> parent, MutableBytes bytes);

// Returns a buffer with the memory of `buffer`. `on_release` runs after that memory has returned to its owner.
Buffer observe_release(Buffer buffer, std::function<void()> on_release);

}  // namespace pipesort::storage
