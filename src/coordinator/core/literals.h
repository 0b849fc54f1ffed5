#pragma once

#include "proto/api.pb.h"

// The literals of a filter may be card numbers. Only the encrypted catalog and the workers get them, and these
// functions remove them from everything else.
namespace pipesort::coordinator {

pb::JobRequest hide_literals(pb::JobRequest request);
pb::JobStatus hide_literals(pb::JobStatus status);
pb::Manifest hide_literals(pb::Manifest manifest);

}  // namespace pipesort::coordinator
