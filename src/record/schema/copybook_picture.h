#pragma once

#include "proto/schema.pb.h"
#include "record/schema/copybook_entries.h"

namespace pipesort::record {

// Returns the length, type and scale of an elementary item. `entry` has the usage and sign that it inherits.
// `is_mainframe` selects the native formats of IBM Z instead of x86. Throws InvalidInputError.
pb::SchemaField describe_elementary_item(const CopybookEntry& entry, bool is_mainframe);

}  // namespace pipesort::record
