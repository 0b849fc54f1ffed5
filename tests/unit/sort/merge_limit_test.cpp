// Tests of a run store whose merge runs while batches still arrive.

#include <future>
#include <map>

#include "record/generator.h"
#include "record/query/aggregation.h"
#include "sort/merge/shared_merge_limit.h"
#include "sort/partition/key_range.h"
#include "sort/run_store_fixture.h"
#include "sort/runs/merge_limit.h"
#include "sort/runs/store_geometry.h"
#include "util/concurrency/wait.h"

namespace pipesort::sort {
namespace {

class MergeLimitTest : public RunStoreTest {
 protected:
  void set_records(const ByteVector& records) {
    tagged_ = tag_records(records, format_.get_record_size());
    sorted_ = sort_stably(tagged_, record::SortKeyFormat(format_.get_tagged_size(), format_.get_fields()));
    ranks_.resize(records.size() / format_.get_record_size());
    for (std::size_t rank = 0; rank < ranks_.size(); ++rank) ranks_[get_ordinal(rank)] = rank;
  }

  std::uint64_t get_ordinal(std::size_t rank) const {
    return record::load_ordinal(&sorted_[rank * format_.get_tagged_size() + format_.get_record_size()]);
  }

  std::string get_sort_key(std::size_t rank) const {
    return format_.encode(&sorted_[rank * format_.get_tagged_size()], get_ordinal(rank));
  }

  std::size_t count_records_below(const std::string& limit) const {
    std::size_t low = 0;
    for (std::size_t high = ranks_.size(); low < high;) {
      const std::size_t middle = (low + high) / 2;
      get_sort_key(middle) < limit ? low = middle + 1 : high = middle;
    }
    return low;
  }

  // Adds the records for which `is_selected(ordinal, rank)` holds, in input order, and returns their number.
  std::size_t add_selected(const std::function<bool(std::size_t, std::size_t)>& is_selected,
                           std::size_t thread_count = 1) {
    ByteVector selected;
    for (std::size_t ordinal = 0; ordinal < ranks_.size(); ++ordinal) {
      const std::byte* record = &tagged_[ordinal * format_.get_tagged_size()];
      if (is_selected(ordinal, ranks_[ordinal]))
        selected.insert(selected.end(), record, record + format_.get_tagged_size());
    }
    add_records(selected, thread_count);
    return selected.size() / format_.get_tagged_size();
  }

  void start_merge(std::size_t stripe_record_count, std::size_t extra_memory_bytes = 0) {
    sink_.emplace(format_.get_record_size(), stripe_record_count);
    merge_ = std::async(std::launch::async,
                        [=, this] { return store_->merge(*sink_, extra_memory_bytes, stop_.get_token()); });
  }

  // Waits for the merge, and expects that it has written the first `record_count` records.
  MergeResult finish_merge(std::size_t record_count) {
    MergeResult result = merge_.get();
    expect_first_records(record_count, *sink_, result);
    return result;
  }

  void expect_first_records(std::size_t record_count, const CollectingSink& sink, const MergeResult& result) const {
    ByteVector expected;
    record::Tally expected_tally;
    for (std::size_t rank = 0; rank < record_count; ++rank) {
      const Bytes record = Bytes(sorted_).subspan(rank * format_.get_tagged_size(), format_.get_record_size());
      expected.insert(expected.end(), record.begin(), record.end());
      expected_tally.add_consecutive(record, record.size(), get_ordinal(rank));
    }
    EXPECT_TRUE(sink.get_records() == expected);
    EXPECT_EQ(result.outputs.front().tally, expected_tally);
  }

  // Waits until the merge has ended, or has written `stripe_count` stripes.
  void wait_for_stripes(std::size_t stripe_count) {
    while (sink_->get_submitted_stripe_count() < stripe_count &&
           merge_.wait_for(Seconds(0.001)) != std::future_status::ready) {
    }
  }

  // Sorts as the senders of a cluster would with space for `capacity` records: each step's records arrive in full
  // before the limit passes its cut point, and the store never has more than `capacity` that it cannot merge.
  MergeResult sort_with_rereads(std::size_t capacity, std::size_t early_spill_count = 0) {
    constexpr std::size_t kStepCount = 16;
    const std::size_t record_count = ranks_.size();
    const std::size_t step_size = (record_count - capacity) / kStepCount + 1;
    // The records of step k have a rank of at least k * step_size, and the lowest ordinals have step 0.
    std::vector<std::size_t> steps(record_count);
    for (std::size_t step = 1, end_ordinal = record_count; step <= kStepCount; ++step) {
      for (std::size_t count = 0; count < step_size && end_ordinal > 0;) {
        if (ranks_[--end_ordinal] < step * step_size) continue;
        steps[end_ordinal] = step;
        ++count;
      }
    }
    store_->set_expected_record_count(std::ranges::count(steps, 0), early_spill_count);
    for (std::size_t step = 0; step <= kStepCount; ++step) {
      add_selected([&](std::size_t ordinal, std::size_t /*rank*/) { return steps[ordinal] == step; });
      if (step == 0) start_merge(1000);
      if (step < kStepCount) store_->raise_merge_limit(get_sort_key((step + 1) * step_size));
      // Batches that arrive before the merge has started would be spilled.
      wait_for_stripes(1);
    }
    store_->finish_input();
    return finish_merge(record_count);
  }

  static constexpr RunStoreSettings kWorkerSettings{.memory_bytes = 48 * kMiB,
                                                    .batch_bytes = 106 * 8000,
                                                    .spill_request_bytes = kMiB,
                                                    .spill_queue_bytes = 4 * kMiB,
                                                    .seek_bytes = 40'000,
                                                    .compression = CompressionMode::kOff};

  void TearDown() override { stop_.request_stop(); }

  ByteVector tagged_;
  ByteVector sorted_;
  // By ordinal.
  std::vector<std::size_t> ranks_;
  std::optional<CollectingSink> sink_;
  std::stop_source stop_;
  std::future<MergeResult> merge_;
};

TEST(MergeLimitOrderTest, ComparesLikeStrings) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, seed % 2 == 0 ? 20 : 400);
    const std::size_t record_size = format.get_record_size();
    const ByteVector tagged = tag_records(draw_records(random, record_size, 2, seed % 3, 2), record_size);
    std::string limit = format.encode(&tagged[seed % 5 == 0 ? 0 : format.get_tagged_size()], random() % 2);
    limit.resize(random() % 2 == 0 ? draw_between(random, 0, limit.size()) : limit.size() + random() % 2,
                 static_cast<char>(random() % 2));
    ASSERT_EQ(MergeLimit(format, limit).admits(tagged.data()), format.encode(tagged.data(), 0) < limit)
        << "seed=" << seed;
    ASSERT_TRUE(MergeLimit::make_infinite(format).admits(tagged.data())) << "seed=" << seed;
  }
}

RunStoreSettings draw_settings(Random& random, const record::SortKeyFormat& format, std::size_t tagged_bytes) {
  return {.memory_bytes = get_min_run_store_bytes(format) * (random() % 3 == 0 ? 2 : draw_between(random, 2, 12)) / 2,
          .batch_bytes = draw_between(random, 8 * kKiB, 400 * kKiB),
          .thread_count = draw_between(random, 1, 2),
          .merge_thread_count = draw_between(random, 1, 4),
          .spill_request_bytes = draw_between(random, 1, 500 * kKiB),
          .spill_queue_bytes = draw_between(random, 0, kMiB),
          .read_request_bytes = draw_between(random, 1, kMiB),
          .seek_bytes = draw_between(random, 0, 1) * kMiB,
          .compression = static_cast<CompressionMode>(draw_between(random, 0, 2)),
          .expected_bytes = tagged_bytes * draw_between(random, 0, 4) / 2};
}

class SeededMergeLimitTest : public MergeLimitTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(SeededMergeLimitTest, MatchesStableSortForRandomLimitsAndSettings) {
  constexpr std::array<std::size_t, 6> kMaxRecordSizes = {1, 16, 130, 130, 2000, 40'000};
  const std::uint64_t seed = GetParam();
  Random random(seed);
  const bool has_huge_records = seed == 47;
  format_ =
      draw_format(random, has_huge_records ? record::kMaxRecordSize : kMaxRecordSizes[seed % kMaxRecordSizes.size()]);
  const std::size_t record_size = format_.get_record_size();
  const std::size_t record_count =
      has_huge_records ? 70 : std::min<std::size_t>(draw_between(random, kMiB, 6 * kMiB) / record_size, 100'000);
  set_records(draw_records(random, record_size, record_count,
                           draw_between(random, 0, std::min<std::size_t>(record_size * 3 / (1 + seed % 5), 5000)),
                           256));
  open_store(draw_settings(random, format_, tagged_.size()), draw_between(random, 1, 3));

  if (seed % 4 == 3) store_->set_expected_record_count(record_count / (1 + seed % 3), record_count / 4);

  std::vector<std::string> limits(draw_between(random, 1, 20));
  for (std::string& limit : limits) {
    limit = get_sort_key(random() % record_count);
    limit.resize(random() % 2 == 0 ? limit.size() : draw_between(random, 0, limit.size()));
  }
  std::ranges::sort(limits);
  const std::size_t merge_step = random() % 3 % limits.size();
  std::vector<bool> is_added(record_count);
  std::size_t added_count = 0;
  for (std::size_t step = 0; step < limits.size(); ++step) {
    // Everything below the next limit, and some records above it.
    const std::size_t end_rank = count_records_below(limits[step]);
    const std::size_t early_divisor = draw_between(random, 1, 20);
    added_count += add_selected(
        [&](std::size_t ordinal, std::size_t rank) {
          if (is_added[ordinal]) return false;
          return static_cast<bool>(is_added[ordinal] = rank < end_rank || random() % early_divisor == 0);
        },
        draw_between(random, 1, 3));
    store_->raise_merge_limit(limits[step]);
    if (step == merge_step) start_merge(1 + 100'000 / record_size, random() % 2 * kExtraMemoryBytes);
  }
  if (seed % 5 == 4) {
    store_->abandon_input();
    finish_merge(count_records_below(limits.back()));
    return;
  }
  added_count += add_selected([&](std::size_t ordinal, std::size_t /*rank*/) { return !is_added[ordinal]; });
  store_->finish_input();
  finish_merge(added_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededMergeLimitTest, testing::Range<std::uint64_t>(0, 48));

using ParallelSpillTest = SeededMergeLimitTest;

// The merge starts at a limit while spills are open, and later batches need further spills.
TEST_P(ParallelSpillTest, MatchesStableSort) {
  constexpr std::array<const char*, 4> kDistributions = {"uniform", "payments", "sorted", "heavy-keys"};
  const std::uint64_t seed = GetParam();
  Random random(seed);
  if (seed % 3 == 2) format_ = record::SortKeyFormat(100, {{.offset = 99, .length = 1}, {.offset = 0, .length = 9}});
  set_records(record::generate_records({kDistributions[seed % kDistributions.size()], 100, 250'000, seed}));
  open_store({.memory_bytes = 10 * kMiB,
              .batch_bytes = draw_between(random, 60 * kKiB, 400 * kKiB),
              .merge_thread_count = 8,
              .spill_request_bytes = draw_between(random, 1, 32 * kKiB),
              .spill_queue_bytes = draw_between(random, 0, kMiB),
              .seek_bytes = 0,
              .compression = seed % 2 == 1 ? CompressionMode::kAlways : CompressionMode::kOff,
              .expected_bytes = tagged_.size() * draw_between(random, 0, 4) / 2});
  ASSERT_GT(StoreGeometry(format_, settings_).spill_thread_count, 1);

  const std::size_t limit_rank = draw_between(random, 1, ranks_.size() - 1);
  const auto is_early = [&](std::size_t ordinal, std::size_t rank) { return rank < limit_rank || ordinal % 8 != 0; };
  add_selected(is_early, 4);
  store_->raise_merge_limit(get_sort_key(limit_rank));
  start_merge(1000);
  add_selected(std::not_fn(is_early), 4);
  store_->finish_input();
  EXPECT_GT(finish_merge(ranks_.size()).spilled_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ParallelSpillTest, testing::Range<std::uint64_t>(0, 12));

// Calls `on_stripe` with the number of each submitted stripe.
class ObservedSink : public CollectingSink {
 public:
  ObservedSink(std::size_t record_size, std::size_t stripe_record_count, std::function<void(std::size_t)> on_stripe)
      : CollectingSink(record_size, stripe_record_count), on_stripe_(std::move(on_stripe)) {}

  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override {
    CollectingSink::submit(std::move(stripe), block_crcs, stop);
    on_stripe_(get_submitted_stripe_count());
  }

 private:
  const std::function<void(std::size_t)> on_stripe_;
};

class InterruptedMergeTest : public MergeLimitTest, public testing::WithParamInterface<pb::UniqueMode> {
 protected:
  // Merges the records from `lower` on in a new store, which is interrupted at its third stripe.
  MergeResult merge_rest(const std::string& lower, std::size_t stripe_record_count, Random& random,
                         ByteVector& output) {
    open_store(draw_settings(random, format_, tagged_.size()));
    const std::size_t first_rank = count_records_below(lower);
    add_selected([&](std::size_t /*ordinal*/, std::size_t rank) { return rank >= first_rank; });
    store_->finish_input();
    ObservedSink sink(format_.get_record_size(), stripe_record_count, [&](std::size_t stripe_count) {
      if (stripe_count == 3) store_->interrupt_merge();
    });
    MergeResult result = store_->merge(sink, 0, {}, {GetParam(), {make_key_range(lower, "")}});
    output.insert(output.end(), sink.get_records().begin(), sink.get_records().end());
    return result;
  }

  ByteVector select_expected_records() const {
    const auto get_record = [&](std::size_t rank) { return &sorted_[rank * format_.get_tagged_size()]; };
    ByteVector expected;
    for (std::size_t rank = 0; rank < ranks_.size(); ++rank) {
      const std::size_t other_rank = GetParam() == pb::first ? rank - 1 : rank + 1;
      if (GetParam() == pb::keep_all || other_rank >= ranks_.size() ||
          format_.compare_keys(get_record(rank), get_record(other_rank)) != 0) {
        expected.insert(expected.end(), get_record(rank), get_record(rank) + format_.get_record_size());
      }
    }
    return expected;
  }
};

TEST_P(InterruptedMergeTest, OutputsOfConsecutiveCutsEqualOneWholeMerge) {
  std::size_t cut_count = 0;
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    // A key has about one record, or 1.5, or 15.
    constexpr std::array<std::size_t, 3> kByteValueCounts = {256, 30, 14};
    format_ = record::SortKeyFormat(100, {{.offset = 0, .length = 3, .descending = seed % 2 == 1}});
    set_records(draw_records(random, 100, 40'000, 1000, kByteValueCounts[seed]));
    const ByteVector expected = select_expected_records();
    ByteVector output;
    record::Tally tally;
    for (std::optional<std::string> lower = ""; lower; ++cut_count) {
      const MergeResult result = merge_rest(*lower, expected.size() / format_.get_record_size() / 20, random, output);
      tally += result.outputs.at(0).tally;
      tally += record::Tally::from_message(result.outputs.at(0).dropped.tally());
      lower = result.cut;
      ASSERT_EQ(tally.record_count, lower ? count_records_below(*lower) : ranks_.size());
    }
    EXPECT_TRUE(output == expected);
  }
  EXPECT_GT(cut_count, 9);
}

INSTANTIATE_TEST_SUITE_P(Modes, InterruptedMergeTest, testing::Values(pb::keep_all, pb::first, pb::last));

TEST_F(MergeLimitTest, InterruptedMergeOfPartialTotalsEndsBetweenKeys) {
  pb::RecordFilter options;
  options.set_counts_records(true);
  pb::Schema schema;
  schema.set_record_size(1);
  record::KeyFieldMessages key;
  key.Add()->set_length(1);
  const record::Aggregation aggregation(options, schema, key);
  format_ = record::SortKeyFormat(aggregation.get_output_schema().record_size(), key);
  const auto append_total = [&](std::byte key_byte, record::Limb count, ByteVector& totals) {
    aggregation.write_partial_values(&count, &*totals.insert(totals.end(), format_.get_record_size(), key_byte));
  };
  Random random(1);
  ByteVector partial_totals;
  std::map<std::byte, record::Limb> counts;
  for (std::size_t index = 0; index < 400'000; ++index) {
    const auto key_byte = static_cast<std::byte>(random());
    append_total(key_byte, index, partial_totals);
    counts[key_byte] += index;
  }
  set_records(partial_totals);
  ByteVector output;
  Uint128 weight = 0;
  std::size_t cut_count = 0;
  for (std::optional<std::string> lower = ""; lower; ++cut_count) {
    open_store(kSmallSettings);
    const std::size_t first_rank = count_records_below(*lower);
    add_selected([&](std::size_t /*ordinal*/, std::size_t rank) { return rank >= first_rank; });
    store_->finish_input();
    ObservedSink sink(format_.get_record_size(), 40, [&](std::size_t /*stripe_count*/) { store_->interrupt_merge(); });
    const MergeResult result = store_->merge(
        sink, 0, {}, {.unique = pb::first, .ranges = {make_key_range(*lower, "")}, .aggregation = &aggregation});
    output.insert(output.end(), sink.get_records().begin(), sink.get_records().end());
    weight += record::Tally::from_message(result.outputs.at(0).dropped.totals()).checksum;
    lower = result.cut;
  }
  ByteVector expected;
  for (const auto& [key_byte, count] : counts) append_total(key_byte, count, expected);
  aggregation.finish_totals(expected);
  EXPECT_TRUE(output == expected);
  EXPECT_TRUE(weight == aggregation.finish_totals(partial_totals));
  EXPECT_GT(cut_count, 2);
}

TEST_F(MergeLimitTest, InterruptionDoesNotWaitForAHungDisk) {
  set_records(record::generate_records({.record_count = 200'000}));
  open_store_with_disk_fault(io::DiskFault::kNone);
  add_records(tagged_);
  start_merge(1000);
  store_->raise_merge_limit(get_sort_key(20'000));
  wait_for_stripes(20);
  io::write_disk_emulation(directory_.get_path() / "emulation", {.fault = io::DiskFault::kHang});
  store_->finish_input();
  ASSERT_EQ(merge_.wait_for(Seconds(0.2)), std::future_status::timeout);
  store_->interrupt_merge();
  merge_.wait();
  const std::size_t record_count = sink_->get_records().size() / format_.get_record_size();
  EXPECT_EQ(count_records_below(finish_merge(record_count).cut.value()), record_count);
  EXPECT_GE(record_count, 20'000);
  EXPECT_TRUE(disks_->get_disk(0).is_usable());
}

TEST_F(MergeLimitTest, KeepsItsOutputIfTheFailureOfADiskIsHandled) {
  set_records(record::generate_records({.record_count = 200'000}));
  open_store_with_disk_fault(io::DiskFault::kNone);
  add_records(tagged_);
  store_->finish_input();
  ObservedSink sink(format_.get_record_size(), 1000, [&](std::size_t stripe_count) {
    if (stripe_count == 20)
      io::write_disk_emulation(directory_.get_path() / "emulation", {.fault = io::DiskFault::kIoError});
  });
  int failure_count = 0;
  const MergeResult result =
      store_->merge(sink, 0, {}, {.on_disk_failure = [&](const io::DiskFailedError& /*error*/) { ++failure_count; }});
  EXPECT_EQ(failure_count, 1);
  const std::size_t record_count = count_records_below(result.cut.value());
  EXPECT_GE(record_count, 20'000);
  expect_first_records(record_count, sink, result);
}

TEST_F(MergeLimitTest, InterruptionAtTheLimitDiscardsLaterBatches) {
  set_records(record::generate_records({.record_count = 100'000}));
  open_store(kSmallSettings);
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank < 1500; });
  start_merge(1000);
  store_->raise_merge_limit(get_sort_key(1000));
  wait_for_stripes(1);
  store_->interrupt_merge();
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank >= 1500; });
  store_->finish_input();
  EXPECT_EQ(count_records_below(finish_merge(1000).cut.value()), 1000);
  EXPECT_EQ(store_->get_progress_bytes(), 0);
}

TEST_F(MergeLimitTest, RejectsARecordBelowTheLimit) {
  set_records(record::generate_records({.record_count = 1000}));
  open_store(kSmallSettings);
  store_->raise_merge_limit(get_sort_key(1));
  const Bytes page = tagged_;
  EXPECT_THROW(store_->add_batch({&page, 1}, {}), ProofError);
}

TEST_F(MergeLimitTest, IgnoresLimitsAndRecordsAfterTheInputIsAbandoned) {
  set_records(record::generate_records({.record_count = 1000}));
  open_store(kSmallSettings);
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank < 350; });
  store_->raise_merge_limit(get_sort_key(300));
  store_->raise_merge_limit(get_sort_key(200));
  store_->abandon_input();
  store_->raise_merge_limit(get_sort_key(400));
  store_->finish_input();
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank >= 350; });
  start_merge(7);
  finish_merge(300);
}

TEST_F(MergeLimitTest, CancelsWhileItWaitsAtTheLimit) {
  std::promise<void> waiting;
  SharedMergeLimit limit(format_, [&](bool /*is_waiting*/) { waiting.set_value(); });
  auto result = std::async(std::launch::async, [&] { return limit.wait_until_above(limit.get(), stop_.get_token()); });
  waiting.get_future().wait();
  stop_.request_stop();
  EXPECT_THROW(result.get(), CancelledError);
}

TEST_F(MergeLimitTest, CancelsBeforeTheInputEnds) {
  set_records(record::generate_records({.record_count = 2000}));
  open_store(kSmallSettings);
  add_records(tagged_);
  start_merge(1000);
  store_->raise_merge_limit(get_sort_key(1000));
  wait_for_stripes(1);
  stop_.request_stop();
  EXPECT_THROW(merge_.get(), CancelledError);
}

TEST_F(MergeLimitTest, SpillsAndMergesInSeveralPassesWhileItWaitsAtTheLimit) {
  set_records(record::generate_records({.record_count = 150'000}));
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = get_min_run_store_bytes(format_);
  open_store(settings);
  start_merge(1000);
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank < 100'000; });
  const std::uint64_t spilled_bytes = store_->get_progress_bytes();
  EXPECT_GT(spilled_bytes, 9'000'000);
  store_->raise_merge_limit(get_sort_key(50'000));
  // These batches get no pages before the intermediate merges have ended.
  add_selected([](std::size_t /*ordinal*/, std::size_t rank) { return rank >= 100'000; });
  EXPECT_GT(store_->get_progress_bytes(), spilled_bytes + 6'000'000);
  store_->finish_input();
  finish_merge(ranks_.size());
}

TEST_F(MergeLimitTest, RereadingAtTheEstimatedCapacitySpillsNothing) {
  set_records(record::generate_records({.record_count = 800'000}));
  RunStoreSettings settings = kWorkerSettings;
  settings.expected_bytes = tagged_.size();
  open_store(settings);
  // The test's short batches at the end of each step waste a page each.
  EXPECT_EQ(sort_with_rereads(store_->estimate_record_capacity() * 995 / 1000).spilled_bytes, 0);
}

TEST_F(MergeLimitTest, AnExcessOverTheCapacityIsSpilledOnce) {
  set_records(record::generate_records({.record_count = 800'000}));
  RunStoreSettings settings = kWorkerSettings;
  settings.expected_bytes = tagged_.size();
  open_store(settings);
  const std::size_t capacity = store_->estimate_record_capacity();
  const std::size_t excess_count = capacity / 25;
  const MergeResult result = sort_with_rereads(capacity + excess_count);
  EXPECT_GT(result.spilled_bytes, 0);
  EXPECT_LT(result.spilled_bytes, excess_count * format_.get_record_size() * 5 / 4);
  EXPECT_EQ(store_->get_progress_bytes(), result.spilled_bytes);
}

TEST_F(MergeLimitTest, AnEarlySpillStartsBeforeMemoryIsFull) {
  constexpr std::size_t kRecordCount = 600'000;
  set_records(record::generate_records({.record_count = kRecordCount}));
  open_store(kWorkerSettings);
  ASSERT_LT(kRecordCount / 2, store_->estimate_record_capacity());
  store_->set_expected_record_count(kRecordCount, /*early_spill_record_count=*/kRecordCount / 3);
  add_selected([](std::size_t ordinal, std::size_t /*rank*/) { return ordinal < kRecordCount / 2; });
  const Stopwatch stopwatch;
  while (store_->get_progress_bytes() < tagged_.size() / 8 && stopwatch.get_seconds() < 30)
    sleep_for(Seconds(0.01), {});
  EXPECT_GE(store_->get_progress_bytes(), tagged_.size() / 8);
  EXPECT_LT(store_->get_progress_bytes(), tagged_.size() / 4);
}

// Whole batches on disk would free too little memory for the second reads, and force further spills.
TEST_F(MergeLimitTest, AnEarlySpillAddsToTheCapacityForRereading) {
  set_records(record::generate_records({.record_count = 1'000'000}));
  RunStoreSettings settings = kWorkerSettings;
  settings.expected_bytes = tagged_.size();
  open_store(settings);
  constexpr std::size_t kEarlySpillCount = 200'000;
  const MergeResult result =
      sort_with_rereads(store_->estimate_record_capacity() * 98 / 100 + kEarlySpillCount, kEarlySpillCount);
  EXPECT_LT(result.spilled_bytes, kEarlySpillCount * format_.get_tagged_size() * 11 / 10);
}

}  // namespace
}  // namespace pipesort::sort
