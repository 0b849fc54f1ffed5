#pragma once

#include "storage/files/manifest_layout.h"

namespace pipesort::storage {

// Returns the result of list_files(), and then the files of the key indexes. The order is part of the catalog's format.
std::vector<pb::DataFile*> list_stored_files(pb::Manifest& manifest);
std::vector<const pb::DataFile*> list_stored_files(const pb::Manifest& manifest);

}  // namespace pipesort::storage
