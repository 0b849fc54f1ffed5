#pragma once

#include "proto/api.pb.h"

namespace pipesort::coordinator {

// Throws InvalidInputError unless the files of `commit` are distinct, fit `put`, and have the records of its tally.
void validate_put_commit(const pb::PutRequest& put, const pb::PutCommitRequest& commit);

}  // namespace pipesort::coordinator
