#include "storage/files/manifest_layout.h"

#include <gmock/gmock.h>

#include "util/error.h"

namespace pipesort::storage {
namespace {

using testing::ElementsAre;

pb::Partition make_partition(const std::vector<std::uint64_t>& record_counts, std::uint64_t stripe_record_count = 0,
                             const std::vector<std::uint32_t>& file_indexes = {}) {
  pb::Partition partition;
  for (const std::uint64_t record_count : record_counts) partition.add_files()->set_record_count(record_count);
  partition.set_stripe_record_count(stripe_record_count);
  partition.mutable_stripe_file_indexes()->Assign(file_indexes.begin(), file_indexes.end());
  return partition;
}

TEST(ManifestLayoutTest, ConcatenatedFilesAreExtentsUnlessEmpty) {
  EXPECT_THAT(list_extents(make_partition({5, 0, 7})), ElementsAre(Extent{0, 0, 5}, Extent{2, 0, 7}));
}

TEST(ManifestLayoutTest, StripesAdvanceThroughTheirFiles) {
  EXPECT_THAT(list_extents(make_partition({13, 20}, 10, {1, 0, 1, 0})),
              ElementsAre(Extent{1, 0, 10}, Extent{0, 0, 10}, Extent{1, 10, 10}, Extent{0, 10, 3}));
}

TEST(ManifestLayoutTest, RejectsStripesThatDoNotTileTheFiles) {
  EXPECT_THROW(list_extents(make_partition({20}, 10, {0})), CorruptionError);
  EXPECT_THROW(list_extents(make_partition({10}, 10, {0, 0})), CorruptionError);
  EXPECT_THROW(list_extents(make_partition({10}, 10, {1})), CorruptionError);
  EXPECT_THROW(list_extents(make_partition({3, 10}, 10, {0, 1, 0})), CorruptionError);
}

TEST(ManifestLayoutTest, ContinuedPartitionHasAShortStripeInItsMiddle) {
  pb::Partition partition = make_partition({13}, 10, {0, 0});
  append_partition(make_partition({10, 2}, 10, {0, 1}), partition);
  EXPECT_THAT(list_extents(partition),
              ElementsAre(Extent{0, 0, 10}, Extent{0, 10, 3}, Extent{1, 0, 10}, Extent{2, 0, 2}));
}

TEST(ManifestLayoutTest, ContinuationWithSmallerStripesSplitsTheEarlierOnes) {
  pb::Partition partition = make_partition({17, 10}, 10, {0, 1, 0});
  append_partition(make_partition({5, 4}, 5, {0, 1}), partition);
  EXPECT_THAT(list_extents(partition),
              ElementsAre(Extent{0, 0, 5}, Extent{0, 5, 5}, Extent{1, 0, 5}, Extent{1, 5, 5}, Extent{0, 10, 5},
                          Extent{0, 15, 2}, Extent{2, 0, 5}, Extent{3, 0, 4}));
}

TEST(ManifestLayoutTest, OrdinalsContinueAcrossPartitions) {
  pb::Manifest manifest;
  *manifest.add_partitions() = make_partition({std::uint64_t{1} << 40});
  *manifest.add_partitions() = make_partition({13, 10}, 10, {0, 1, 0});
  const std::vector<FileOrdinals> files = list_file_ordinals(manifest);
  const std::uint64_t start = std::uint64_t{1} << 40;
  ASSERT_EQ(files.size(), 3);
  EXPECT_EQ(files[0].stripe_record_count, start);
  EXPECT_THAT(files[0].stripe_first_ordinals, ElementsAre(0));
  EXPECT_THAT(files[1].stripe_first_ordinals, ElementsAre(start, start + 20));
  EXPECT_THAT(files[2].stripe_first_ordinals, ElementsAre(start + 10));
}

TEST(ManifestLayoutTest, RecordCountsAreAsAlignedAsTheLimitAllows) {
  EXPECT_EQ(choose_aligned_record_count(100, 4 * kMiB), 40960);
  EXPECT_EQ(choose_aligned_record_count(100, 400'000), 3072);
  EXPECT_EQ(choose_aligned_record_count(1001, kMiB), 1047);
  EXPECT_EQ(choose_aligned_record_count(kMiB, 0), 1);
}

}  // namespace
}  // namespace pipesort::storage
