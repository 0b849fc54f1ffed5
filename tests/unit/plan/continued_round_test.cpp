#include <gtest/gtest.h>

#include <random>

#include "plan/memory_reserve.h"
#include "plan/parity_settings.h"
#include "plan/pipeline_settings.h"
#include "plan/profiles.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// Draws the two rounds in which one member writes a partition.
class ContinuedRoundTest : public testing::Test {
 protected:
  struct PlannedRound {
    PipelineSettings settings;
    storage::StripeLayout stripes;
  };

  std::uint64_t draw_logarithmic(double lower, double upper) {
    return static_cast<std::uint64_t>(lower * std::pow(upper / lower, std::uniform_real_distribution()(random_)));
  }
  bool draw_flag() { return random_() % 2 == 0; }
  std::uint64_t draw_memory_bytes() {
    return draw_logarithmic(kMinWorkerMemoryBytes + 1, draw_flag() ? 96.0 * kMiB : 64e9);
  }

  void draw_sort(bool is_full_size) {
    profile_ = find_profile("ledger");
    if (!is_full_size) {
      profile_.memory_bytes = draw_memory_bytes();
      profile_.disk_count = draw_logarithmic(1, 25);
      profile_.disk_bytes_per_second = static_cast<double>(draw_logarithmic(2e6, 2e9));
    }
    shape_ = {.record_size = draw_flag() ? 100 : draw_logarithmic(1, kMiB),
              .member_count = is_full_size ? 400 : draw_logarithmic(5, 1000),
              .bytes_per_member = draw_logarithmic(1e6, 1e11)};
    unit_record_count_ = choose_parity_unit_record_count(
        std::vector(shape_.member_count, profile_.to_hardware()),
        shape_.member_count * shape_.bytes_per_member / shape_.record_size, shape_.record_size);
    shape_.parity_unit_bytes = random_() % 4 > 0 ? unit_record_count_ * shape_.record_size : 0;
    shape_.output_replica_count = shape_.parity_unit_bytes > 0 ? 1 : 2;
    shape_.input_unit_bytes = draw_flag() ? unit_record_count_ * shape_.record_size : 0;
    shape_.has_input_replicas = shape_.input_unit_bytes == 0;
  }

  void draw_faults() {
    const std::size_t member_count = shape_.member_count - random_() % 3;
    shape_.bytes_per_member = shape_.bytes_per_member * shape_.member_count / member_count;
    shape_.member_count = member_count;
    shape_.range_fraction = std::uniform_real_distribution(0.03, 1.0)(random_);
    shape_.has_rebuilt_input = shape_.input_unit_bytes > 0 && draw_flag();
    if (profile_.disk_count > 1 && random_() % 4 == 0) --profile_.disk_count;
    if (random_() % 4 == 0) profile_.memory_bytes = draw_memory_bytes();
  }

  // Returns nothing if the member refuses the round.
  std::optional<PlannedRound> plan_round(std::uint64_t inherited_record_count) {
    const std::size_t reserve_bytes = get_reserve_bytes(profile_.memory_bytes);
    shape_.reserve_bytes = draw_flag() ? std::min(reserve_bytes, kMinBudgetBytes << random_() % 4) : 0;
    shape_.may_reread = draw_flag();
    shape_.page_bytes = choose_page_bytes(shape_, profile_.memory_bytes);
    PipelineSettings settings;
    try {
      settings = choose_pipeline_settings(profile_.to_hardware(), shape_);
    } catch (const RefusedError&) {
      return std::nullopt;
    }
    return PlannedRound{settings, choose_stripe_layout(settings, shape_, inherited_record_count)};
  }

  void check_stripes(const PlannedRound& round) const {
    const auto& [record_count, sends_parity_units, memory] = round.stripes;
    const std::size_t stripe_bytes = record_count * shape_.record_size;
    const bool has_copy = sends_parity_units && shape_.parity_unit_bytes % kIoAlignment != 0;
    EXPECT_GT(record_count, 0);
    EXPECT_LE(stripe_bytes + (has_copy ? round_up(stripe_bytes, kIoAlignment) : 0), memory.buffer_bytes);
    EXPECT_GE(memory.buffer_count, 2);
    EXPECT_LE(round_up(memory.buffer_bytes, kIoAlignment) * memory.buffer_count,
              round.settings.stripe_buffer_bytes * round.settings.stripe_buffer_count);
    EXPECT_EQ(sends_parity_units, round.settings.parity_row_count > 0 && record_count % unit_record_count_ == 0);
  }

  std::mt19937_64 random_{28};
  Profile profile_{};
  RoundShape shape_;
  std::uint64_t unit_record_count_ = 0;
};

TEST_F(ContinuedRoundTest, InheritedStripesFitEveryLaterRound) {
  int late_parity_count = 0;
  int split_count = 0;
  int full_size_count = 0;
  for (int index = 0; index < 20'000 && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    const bool is_full_size = index % 10 == 0;
    draw_sort(is_full_size);
    const std::optional<PlannedRound> first = plan_round(/*inherited_record_count=*/0);
    if (!first) continue;
    check_stripes(*first);
    EXPECT_EQ(first->stripes.sends_parity_units, first->settings.parity_row_count > 0);
    draw_faults();
    const std::optional<PlannedRound> second = plan_round(first->stripes.stripe_record_count);
    if (!second) continue;
    check_stripes(*second);
    EXPECT_EQ(first->stripes.stripe_record_count % second->stripes.stripe_record_count, 0);
    late_parity_count += second->settings.parity_row_count > 0 && !second->stripes.sends_parity_units ? 1 : 0;
    split_count += second->stripes.stripe_record_count < first->stripes.stripe_record_count ? 1 : 0;
    full_size_count += is_full_size ? 1 : 0;
  }
  EXPECT_GT(late_parity_count, 50);
  EXPECT_GT(split_count, 50);
  EXPECT_GT(full_size_count, 500);
}

TEST_F(ContinuedRoundTest, RebuiltInputFitsWhereverStoredInputDoes) {
  for (int index = 0; index < 5'000 && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    draw_sort(/*is_full_size=*/false);
    if (shape_.input_unit_bytes == 0 || !plan_round(/*inherited_record_count=*/0)) continue;
    shape_.has_rebuilt_input = true;
    EXPECT_NO_THROW(choose_pipeline_settings(profile_.to_hardware(), shape_));
  }
}

}  // namespace
}  // namespace pipesort::plan
