#pragma once

#include "catalog/catalog_store.h"
#include "proto/stored_manifest.pb.h"

// Manifests are nearly all of the catalog, so it stores them compressed. See journal/catalog-size.md.
namespace pipesort::coordinator {

// The parity groups of `manifest` must be well-formed.
pb::StoredManifest pack_manifest(pb::Manifest manifest);

// Also reads the uncompressed entries of releases before 0.4.0. Throws CorruptionError.
pb::Manifest unpack_manifest(const catalog::CatalogEntries::value_type& entry);

}  // namespace pipesort::coordinator
