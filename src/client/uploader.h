#pragma once

#include "client/api_client.h"
#include "client/transfer.h"
#include "client/upload_input.h"
#include "record/tally.h"

namespace pipesort::client {

// Returns a request without files, whose source_fingerprint is the ordinal_hash of `tally`.
pb::PutCommitRequest make_commit_request(record::Tally tally);

// Writes the records of `listing` to the files that the running put job `job_reference` allocates, and returns the
// request that commits them. Keeps the job alive meanwhile.
pb::PutCommitRequest upload_records(ApiClient& api, Transfer& transfer, const std::string& job_reference,
                                    const pb::PutRequest& request, const UploadListing& listing,
                                    const record::InputLayout& layout, const storage::InputExpectation& expectation,
                                    const std::stop_token& stop);

}  // namespace pipesort::client
