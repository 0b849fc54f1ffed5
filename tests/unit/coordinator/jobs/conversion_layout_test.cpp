#include "coordinator/jobs/conversion_layout.h"

#include <gtest/gtest.h>

#include <random>

#include "util/error.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kConversionNodeCount = 8;
constexpr std::uint64_t kConversionBatchRecordCount = 100'000;

ImportSource make_encoded_source(std::uint32_t node_index, std::uint64_t record_count, record::FileEncoding encoding) {
  ImportSource source{.record_count = record_count, .holders = {pb::Replica()}, .encoding = encoding};
  source.holders.front().set_worker(std::to_string(node_index));
  source.holders.front().mutable_imported()->set_size(100 * record_count + 7);
  return source;
}

pb::ImportRequest make_conversion_request() {
  pb::ImportRequest request;
  request.set_record_size(100);
  return request;
}

TEST(ConversionLayoutTest, ParquetFileIsCutIntoConsecutiveRowGroupsWithExactCounts) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    ImportSource source = make_encoded_source(0, 0, {pb::parquet});
    const std::uint64_t max_row_count = 1 + random() % (3 * kConversionBatchRecordCount);
    for (int index = 0; index < 40; ++index)
      source.record_count += source.row_group_row_counts.emplace_back(random() % 4 == 0 ? 0 : random() % max_row_count);
    source.holders.front().mutable_imported()->set_size(1 << 30);
    std::uint64_t index = 0;
    for (const ConversionBatch& batch :
         cut_conversion_batches({source}, make_conversion_request(), kConversionBatchRecordCount)) {
      ASSERT_EQ(batch.pieces.front().begin, index);
      std::uint64_t row_count = 0;
      for (; index < std::min<std::uint64_t>(batch.pieces.front().end, 40); ++index)
        row_count += source.row_group_row_counts[index];
      EXPECT_EQ(batch.record_count, row_count);
      EXPECT_LE(row_count, 3 * kConversionBatchRecordCount / 2 + max_row_count);
    }
    EXPECT_EQ(index, 40);
  }
}

struct ConversionLoads {
  double spread_fraction = 0;
  // Of the busiest disk, over the mean.
  double imbalance = 0;
  std::size_t moved_batch_count = 0;
};

ConversionLoads place_encoded_sources(const std::vector<ImportSource>& sources) {
  std::vector<PlacementNode> nodes;
  for (std::uint32_t index = 0; index < kConversionNodeCount; ++index)
    nodes.push_back({std::to_string(index), std::to_string(index), {0, 1, 2}});
  std::vector<ConversionBatch> batches =
      cut_conversion_batches(sources, make_conversion_request(), kConversionBatchRecordCount);
  std::vector<OutputBatch*> pending;
  for (ConversionBatch& batch : batches)
    cut_output_segments(*pending.emplace_back(&batch), kConversionBatchRecordCount, 2);
  ConversionLoads loads{place_output_batches(pending, ReplicaPlacement(nodes))};
  std::map<DiskId, double> counts;
  double total_count = 0;
  for (const ConversionBatch& batch : batches) {
    loads.moved_batch_count +=
        batch.reader == sources[batch.pieces.front().source_index].holders.front().worker() ? 0 : 1;
    total_count += static_cast<double>(batch.record_count);
    for (const OutputSegment& segment : batch.segments) {
      EXPECT_FALSE(segment.files.empty());
      for (const pb::DataFile& file : segment.files) {
        counts[{file.replicas(0).worker(), file.replicas(0).disk_index()}] +=
            static_cast<double>(segment.expected_record_count) / static_cast<double>(segment.files.size());
      }
    }
  }
  for (const auto& [disk, count] : counts)
    loads.imbalance = std::max(loads.imbalance, count * 3 * kConversionNodeCount / total_count);
  return loads;
}

TEST(ConversionLayoutTest, PiecesCoverAllFilesInOrder) {
  std::mt19937 random(1);
  std::vector<ImportSource> sources;
  for (int index = 0; index < 500; ++index) {
    const record::FileEncoding encoding{pb::csv, random() % 2 == 0 ? pb::gzip : pb::uncompressed};
    sources.push_back(make_encoded_source(index / 100, random() % (random() % 10 == 0 ? 900'000 : 9000), encoding));
  }
  std::size_t source_index = 0;
  std::uint64_t offset = 0;
  for (const ConversionBatch& batch :
       cut_conversion_batches(sources, make_conversion_request(), kConversionBatchRecordCount)) {
    for (const ConversionPiece& piece : batch.pieces) {
      ASSERT_EQ(std::pair(piece.source_index, piece.begin), std::pair(source_index, offset));
      const ImportSource& source = sources[source_index];
      if (piece.end - piece.begin < source.get_file_size()) {
        EXPECT_EQ(source.encoding, record::FileEncoding{pb::csv});
        EXPECT_EQ(batch.pieces.size(), 1);
      }
      offset = piece.end % source.get_file_size();
      source_index += offset == 0 ? 1 : 0;
    }
  }
  EXPECT_EQ(source_index, sources.size());
}

TEST(ConversionLayoutTest, PlainFileIsCutBetweenRecordsOrRefusedAtOnce) {
  const std::vector sources{make_encoded_source(0, 300'001, {})};
  pb::ImportRequest request = make_conversion_request();
  EXPECT_THROW(cut_conversion_batches(sources, request, kConversionBatchRecordCount), InvalidInputError);
  request.set_header_bytes(3);
  request.set_trailer_bytes(4);
  const std::vector<ConversionBatch> batches = cut_conversion_batches(sources, request, kConversionBatchRecordCount);
  ASSERT_EQ(batches.size(), 3);
  EXPECT_EQ(batches[1].pieces[0].begin % 100, 3);
  EXPECT_EQ(batches[2].pieces[0].begin % 100, 3);
}

TEST(ConversionLayoutTest, SecondReadKeepsTheBoundsOfWrittenSegments) {
  OutputBatch batch{.record_count = 30};
  cut_output_segments(batch, 10, /*margin=*/2);
  ASSERT_EQ(batch.segments.size(), 5);
  batch.segments[1].written.emplace();
  batch.is_counted = true;
  batch.record_count = 47;
  cut_output_segments(batch, 9, /*margin=*/2);
  std::vector<std::uint64_t> counts;
  for (const OutputSegment& segment : batch.segments) counts.push_back(segment.max_record_count);
  EXPECT_EQ(counts, (std::vector<std::uint64_t>{10, 10, 9, 9, 9}));
}

TEST(ConversionLayoutTest, AllDisksGetAboutAsMuch) {
  const auto place_files = [](std::uint32_t file_count, std::uint32_t holder_count) {
    std::vector<ImportSource> sources;
    for (std::uint32_t index = 0; index < file_count; ++index)
      sources.push_back(
          make_encoded_source(index * holder_count / file_count, 9'600'000 / file_count, {pb::csv, pb::gzip}));
    return place_encoded_sources(sources);
  };
  for (const std::uint32_t file_count : {1, 2, 3, 5, 8, 9, 13, 50, 4000}) {
    for (const std::uint32_t holder_count : {1U, kConversionNodeCount})
      EXPECT_LT(place_files(file_count, holder_count).imbalance, 1.26) << file_count << " " << holder_count;
  }
  EXPECT_EQ(place_files(4000, kConversionNodeCount).moved_batch_count, 0);
  EXPECT_EQ(place_files(4000, 1).spread_fraction, 0);
  EXPECT_EQ(place_files(1, 1).spread_fraction, 1);
}

}  // namespace
}  // namespace pipesort::coordinator
