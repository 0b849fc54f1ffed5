#include "coordinator/store/stored_manifest.h"

#include <gtest/gtest.h>

#include <random>

#include "util/error.h"

namespace pipesort::coordinator {
namespace {

// Some columns are empty, and some refer to files that the manifest does not have.
pb::Manifest generate_manifest(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  pb::Manifest manifest;
  manifest.mutable_header()->set_format_version(2);
  manifest.mutable_header()->set_name("output");
  pb::Partition& partition = *manifest.add_partitions();
  partition.add_key_indexes()->mutable_file()->set_id(random());
  while (partition.files_size() < 50) partition.add_files()->set_id(random());
  while (manifest.parity_groups_size() < 20) {
    pb::ParityGroup& group = *manifest.add_parity_groups();
    group.add_files()->set_id(random());
    const std::size_t row_count = random() % 6;
    while (group.columns_size() < 14) {
      pb::ParityColumn& column = *group.add_columns();
      for (std::size_t count = random() % 5; count > 0; --count) {
        column.add_file_ids(random() % 50 == 0 ? random() : partition.files(static_cast<int>(random() % 50)).id());
      }
      for (std::size_t index = 0; index < row_count; ++index) {
        column.add_file_numbers(random() % (column.file_ids_size() + 1));
        column.add_unit_indexes(random() % 100 == 0 ? UINT32_MAX : index);
      }
    }
  }
  return manifest;
}

TEST(StoredManifestTest, PackedAndPlainEntriesGiveTheSameManifest) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const std::string plain = generate_manifest(seed).SerializeAsString();
    const std::string packed = pack_manifest(generate_manifest(seed)).SerializeAsString();
    EXPECT_TRUE(unpack_manifest({"key", plain}).SerializeAsString() == plain) << "seed=" << seed;
    EXPECT_TRUE(unpack_manifest({"key", packed}).SerializeAsString() == plain) << "seed=" << seed;
    EXPECT_LT(packed.size(), plain.size() / 2);
  }
}

TEST(StoredManifestTest, EarlierReleasesSeeAVersionThatTheyRefuse) {
  pb::Manifest manifest;
  ASSERT_TRUE(manifest.ParseFromString(pack_manifest(generate_manifest(1)).SerializeAsString()));
  EXPECT_EQ(manifest.header().format_version(), 3);
}

TEST(StoredManifestTest, TruncatedEntryIsReportedAsCorruption) {
  pb::StoredManifest stored = pack_manifest(generate_manifest(1));
  stored.mutable_packed_manifest()->resize(stored.packed_manifest().size() / 2);
  EXPECT_THROW(unpack_manifest({"key", stored.SerializeAsString()}), CorruptionError);
}

}  // namespace
}  // namespace pipesort::coordinator
