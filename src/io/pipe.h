#pragma once

#include <fcntl.h>

#include "util/numeric.h"

namespace pipesort::io {

// Enlarges the buffer of `descriptor` if it is a pipe. With the default of 64 KiB, the processes at its ends spend most
// of their time waking each other.
inline void enlarge_pipe(int descriptor) { fcntl(descriptor, F_SETPIPE_SZ, static_cast<int>(kMiB)); }

}  // namespace pipesort::io
