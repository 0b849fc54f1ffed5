#pragma once

#include "net/security/client_identity.h"
#include "proto/access.pb.h"
#include "proto/api.pb.h"
#include "proto/storage.pb.h"

// A named client may read only the replicas of its leases, and write only those of its allocations. The coordinator
// signs each for that client, and the worker checks the signature. An administrator needs none.
namespace pipesort::storage {

void sign_readable_replicas(const net::ClientIdentity& client, const pb::LeaseGrant& grant, pb::Manifest& manifest);
void sign_writable_replicas(const net::ClientIdentity& client, pb::PutAllocation& allocation);

// Both throw PermissionError.
pb::LeaseGrant check_read_signature(const net::ClientIdentity& client, const pb::ReadFileRequest& request);
void check_write_signature(const net::ClientIdentity& client, const pb::ReplicaWrite& write);

}  // namespace pipesort::storage
