#pragma once

#include "proto/api.pb.h"
#include "proto/api_server.pb.h"

namespace pipesort::coordinator {

// Resolves the worker names and file IDs of `manifest` to hosts and paths.
pb::DatasetLayout describe_layout(const pb::Manifest& manifest, const pb::NodeList& nodes);

}  // namespace pipesort::coordinator
