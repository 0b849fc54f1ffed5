#include "sort/merge/output_writer.h"

#include <gtest/gtest.h>

#include "sort/sort_test_support.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

// Injects defects between a correct sort and the proof. The parameter is the number of records in a write() call.
class ProofTest : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::size_t kRecordSize = 100;
  static constexpr std::size_t kStripeRecordCount = 50;

  ProofTest() {
    Random random(1);
    const ByteVector input = draw_records(random, kRecordSize, 5000, 20, 256);
    input_tally_.add_consecutive(input, kRecordSize, 0);
    tagged_ = tag_records(input, kRecordSize);
    RecordSorter sorter(format_);
    sorter.add(tagged_);
    const RecordPointers sorted = sorter.sort();
    records_.assign(sorted.begin(), sorted.end());
  }

  void write_part(OutputWriter& writer, std::size_t first_index, std::size_t record_count) const {
    OutputTimes times;
    writer.write(first_index, SortedRecords(RecordPointers(records_).subspan(first_index, record_count)), times, {});
  }

  OutputSummary write_records(OutputSink& sink) {
    OutputWriter writer(format_, sink);
    for (std::size_t index = 0; index < records_.size(); index += GetParam()) {
      write_part(writer, index, std::min(GetParam(), records_.size() - index));
    }
    return writer.finish({});
  }

  OutputSummary write_records() {
    CollectingSink sink(kRecordSize, kStripeRecordCount);
    return write_records(sink);
  }

  std::byte* get_mutable_record(std::size_t index) { return &tagged_[records_[index] - tagged_.data()]; }

  // Returns the index of a record whose successor has the same key and another payload.
  std::size_t find_equal_keys() const {
    const auto match = std::ranges::adjacent_find(records_, [](const std::byte* left, const std::byte* right) {
      return std::memcmp(left, right, 10) == 0 && std::memcmp(left, right, kRecordSize) != 0;
    });
    return match - records_.begin();
  }

  const record::SortKeyFormat format_{kRecordSize, {{.offset = 0, .length = 10}}};
  ByteVector tagged_;
  std::vector<const std::byte*> records_;
  record::Tally input_tally_;
};

TEST_P(ProofTest, AcceptsCorrectOutput) {
  const OutputSummary summary = write_records();
  EXPECT_EQ(summary.tally, input_tally_);
  EXPECT_EQ(summary.first_sort_key,
            format_.encode(records_.front(), record::load_ordinal(records_.front() + kRecordSize)));
  EXPECT_EQ(summary.last_sort_key,
            format_.encode(records_.back(), record::load_ordinal(records_.back() + kRecordSize)));
}

TEST_P(ProofTest, DetectsDroppedRecord) {
  records_.erase(records_.begin() + 1234);
  EXPECT_NE(write_records().tally, input_tally_);
}

TEST_P(ProofTest, DetectsRecordDuplicatedInPlaceOfAnother) {
  records_[1235] = records_[1234];
  EXPECT_THROW(write_records(), ProofError);
}

TEST_P(ProofTest, DetectsAlteredPayload) {
  get_mutable_record(1234)[kRecordSize - 1] ^= std::byte{1};
  EXPECT_NE(write_records().tally.checksum, input_tally_.checksum);
}

TEST_P(ProofTest, DetectsMisorderAcrossStripes) {
  std::swap(records_[kStripeRecordCount - 1], records_[kStripeRecordCount]);
  EXPECT_THROW(write_records(), ProofError);
}

TEST_P(ProofTest, DetectsUnstableOrderOfEqualKeys) {
  const std::size_t index = find_equal_keys();
  std::swap(records_.at(index), records_.at(index + 1));
  EXPECT_THROW(write_records(), ProofError);
}

TEST_P(ProofTest, DetectsPayloadsExchangedBetweenOrdinals) {
  const std::size_t index = find_equal_keys();
  std::swap_ranges(get_mutable_record(index), get_mutable_record(index) + kRecordSize, get_mutable_record(index + 1));
  const record::Tally tally = write_records().tally;
  EXPECT_EQ(tally.checksum, input_tally_.checksum);
  EXPECT_NE(tally.ordinal_hash, input_tally_.ordinal_hash);
}

TEST_P(ProofTest, ReportsTheErrorOfTheSink) {
  class FailingSink final : public CollectingSink {
    using CollectingSink::CollectingSink;
    void submit(Buffer /*stripe*/, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) override {
      throw IoError("injected");
    }
  };
  FailingSink sink(kRecordSize, kStripeRecordCount);
  EXPECT_THROW(write_records(sink), IoError);
}

INSTANTIATE_TEST_SUITE_P(PartSizes, ProofTest, testing::Values(1, 7, 5000));

using OutputWriterTest = ProofTest;

TEST_F(OutputWriterTest, AcceptsPartsInAnyOrder) {
  CollectingSink sink(kRecordSize, records_.size());
  OutputWriter writer(format_, sink);
  write_part(writer, 3000, 2000);
  write_part(writer, 0, 1000);
  EXPECT_TRUE(sink.get_records().empty());
  write_part(writer, 1000, 2000);
  EXPECT_EQ(writer.finish({}).tally, input_tally_);
}

TEST_F(OutputWriterTest, DoesNotSubmitStripeWithMisorderedParts) {
  std::swap(records_[19], records_[20]);
  CollectingSink sink(kRecordSize, kStripeRecordCount);
  OutputWriter writer(format_, sink);
  write_part(writer, 20, 30);
  EXPECT_THROW(write_part(writer, 0, 20), ProofError);
  EXPECT_TRUE(sink.get_records().empty());
}

TEST_F(OutputWriterTest, AcceptsLaterStripesWhileTheSinkTakesOne) {
  class ReentrantSink final : public CollectingSink {
   public:
    using CollectingSink::CollectingSink;
    void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override {
      CollectingSink::submit(std::move(stripe), block_crcs, stop);
      if (on_first_stripe) std::exchange(on_first_stripe, nullptr)();
    }
    std::function<void()> on_first_stripe;
  };
  ReentrantSink sink(kRecordSize, kStripeRecordCount);
  OutputWriter writer(format_, sink);
  sink.on_first_stripe = [&] {
    write_part(writer, kStripeRecordCount, kStripeRecordCount);
    EXPECT_EQ(sink.get_submitted_stripe_count(), 1);
  };
  write_part(writer, 0, kStripeRecordCount);
  EXPECT_EQ(sink.get_submitted_stripe_count(), 2);
}

TEST_F(OutputWriterTest, DetectsGapBetweenParts) {
  CollectingSink sink(kRecordSize, kStripeRecordCount);
  OutputWriter writer(format_, sink);
  write_part(writer, 0, 20);
  write_part(writer, 21, 10);
  EXPECT_THROW(writer.finish({}), ProofError);
}

TEST_F(OutputWriterTest, ChecksumsAllBlocksOfAStripe) {
  class ChecksumSink final : public CollectingSink {
   public:
    using CollectingSink::CollectingSink;
    std::size_t get_checksum_block_size() const override { return 1024; }
    void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override {
      crcs.assign(block_crcs.begin(), block_crcs.end());
      for (std::size_t index = 0; index < block_crcs.size(); ++index) {
        const Bytes rest = stripe.get_bytes().subspan(index * 1024);
        DualCrc expected_crc;
        expected_crc.add_bytes(rest.first(std::min<std::size_t>(1024, rest.size())));
        EXPECT_EQ(block_crcs.crc32c_values[index], expected_crc.crc32c) << "index=" << index;
      }
      CollectingSink::submit(std::move(stripe), block_crcs, stop);
    }
    std::vector<std::optional<std::uint32_t>> crcs;
  };
  ChecksumSink sink(kRecordSize, kStripeRecordCount);
  OutputWriter writer(format_, sink);
  write_part(writer, 0, 15);
  write_part(writer, 15, 35);
  const auto compute_block_crc = [&](std::size_t index) {
    const Bytes rest = Bytes(sink.get_records()).subspan(index * 1024);
    return compute_crc32(rest.first(std::min<std::size_t>(1024, rest.size())));
  };
  const std::vector<std::optional<std::uint32_t>> expected_crcs = {
      compute_block_crc(0), compute_block_crc(1), compute_block_crc(2), compute_block_crc(3), compute_block_crc(4)};
  EXPECT_EQ(sink.crcs, expected_crcs);
}

TEST_F(OutputWriterTest, SharedBlockThatChangesAfterItsCheckGetsNoChecksum) {
  class ExposingSink final : public CollectingSink {
   public:
    using CollectingSink::CollectingSink;
    std::size_t get_checksum_block_size() const override { return 1024; }
    Buffer acquire(const std::stop_token& stop) override {
      Buffer buffer = CollectingSink::acquire(stop);
      address = buffer.data();
      return buffer;
    }
    std::byte* address = nullptr;
  };
  ExposingSink sink(kRecordSize, kStripeRecordCount);
  OutputWriter writer(format_, sink);
  write_part(writer, 0, 15);
  sink.address[15 * kRecordSize - 1] ^= std::byte{1};
  EXPECT_THROW(write_part(writer, 15, 35), CorruptionError);
}

}  // namespace
}  // namespace pipesort::sort
