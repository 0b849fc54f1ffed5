#include "util/units.h"

#include <gtest/gtest.h>

#include "util/error.h"

namespace pipesort {
namespace {

TEST(UnitsTest, SizesTakeSiAndIecUnits) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("100B"), 100);
  EXPECT_EQ(parse_size("20MB"), 20'000'000);
  EXPECT_EQ(parse_size("256 MiB"), 256 << 20);
  EXPECT_EQ(parse_size("6.25GB"), 6'250'000'000);
  EXPECT_EQ(parse_size("400TB"), 400'000'000'000'000);
}

TEST(UnitsTest, ExactSizeIsAWholeNumberOfBytes) {
  for (const char* text : {"49.5", "100.001", "0.1KiB"})
    EXPECT_THROW(parse_exact_size(text), InvalidInputError) << text;
  for (std::uint64_t size = 0; size < 100'000; ++size) {
    ASSERT_EQ(parse_exact_size(fmt::format("{}.{:03}kB", size / 1000, size % 1000)), size);
  }
}

TEST(UnitsTest, AmbiguousAndMalformedSizesAreRefused) {
  for (const char* text : {"", "B", "MB", "-1", "-0", "256M", "10Gb", "1 MB ", "nan", "inf", "1e30", "0x10", "1,5MB"}) {
    EXPECT_THROW(parse_size(text), InvalidInputError) << text;
  }
}

TEST(UnitsTest, RatesDistinguishBitsFromBytes) {
  EXPECT_EQ(parse_rate("20MB/s"), 20e6);
  EXPECT_EQ(parse_rate("10Gb/s"), 1.25e9);
  EXPECT_EQ(parse_rate("1MiB/s"), 1 << 20);
  for (const char* text : {"20", "20MB", "20mb/s", "/s"}) EXPECT_THROW(parse_rate(text), InvalidInputError) << text;
}

TEST(UnitsTest, DurationsNeedAUnitUnlessZero) {
  EXPECT_DOUBLE_EQ(parse_duration("8ms").count(), 0.008);
  EXPECT_EQ(parse_duration("25m").count(), 1500);
  EXPECT_EQ(parse_duration("7d").count(), 604'800);
  EXPECT_EQ(parse_duration("0").count(), 0);
  for (const char* text : {"25", "-1s", "1w", "1e12s"}) EXPECT_THROW(parse_duration(text), InvalidInputError) << text;
}

TEST(UnitsTest, CountsAreExact) {
  EXPECT_EQ(parse_count("18446744073709551615"), UINT64_MAX);
  EXPECT_EQ(parse_count("4e11"), 400'000'000'000);
  for (const char* text : {"", "-1", "1.5", "18446744073709551616", "1e17", "10k"}) {
    EXPECT_THROW(parse_count(text), InvalidInputError) << text;
  }
}

TEST(UnitsTest, FormattingRoundsIntoTheNextUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(999'600), "1 MB");
  EXPECT_EQ(format_size(UINT64_MAX), "18.4 EB");
  EXPECT_EQ(format_rate(20e6), "20 MB/s");
  EXPECT_EQ(format_duration(Seconds(0.008)), "8 ms");
  EXPECT_EQ(format_duration(Seconds(0.9999)), "1 s");
  EXPECT_EQ(format_duration(Seconds(119.7)), "2m 00s");
  EXPECT_EQ(format_duration(Seconds(3720)), "1h 02m");
}

}  // namespace
}  // namespace pipesort
