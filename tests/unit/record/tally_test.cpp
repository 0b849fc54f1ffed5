#include "record/tally.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "record/generator.h"
#include "record/record_crc.h"
#include "util/crc32.h"

#if defined(__x86_64__)
#include "util/crc32_folding.h"
#endif

namespace pipesort::record {
namespace {

std::uint32_t compute_bitwise_crc(Bytes bytes) {
  std::uint32_t crc = ~0U;
  for (const std::byte byte : bytes) {
    crc ^= std::to_integer<std::uint32_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * 0xedb88320;
  }
  return ~crc;
}

void expect_bitwise_crcs(Bytes records, std::size_t record_size) {
  std::vector<std::uint32_t> crcs(records.size() / record_size);
  compute_record_crcs(records, record_size, crcs);
  for (std::size_t index = 0; index < crcs.size(); ++index) {
    ASSERT_EQ(crcs[index], compute_bitwise_crc(records.subspan(index * record_size, record_size)))
        << "record_size=" << record_size << " index=" << index;
  }
#if defined(__x86_64__)
  if (!has_clmul256()) return;
  std::vector<std::uint32_t> avx2_crcs(crcs.size());
  avx2_crcs.resize(compute_record_crcs_avx2(records.data(), record_size, avx2_crcs));
  if (record_size == 100) {
    EXPECT_EQ(avx2_crcs.size(), round_down(crcs.size(), 4));
  }
  crcs.resize(avx2_crcs.size());
  ASSERT_EQ(avx2_crcs, crcs) << "record_size=" << record_size;
#endif
}

Tally compute_consecutive_tally(Bytes records, std::uint64_t first_ordinal = 0) {
  Tally tally;
  tally.add_consecutive(records, 100, first_ordinal);
  return tally;
}

TEST(RecordCrcTest, MatchesBitwiseCrcForEveryRecordSize) {
  for (std::size_t record_size = 1; record_size <= 1100; ++record_size) {
    expect_bitwise_crcs(generate_records({.record_size = record_size, .record_count = 11, .seed = record_size}),
                        record_size);
  }
}

#if defined(__x86_64__)
TEST(Crc32Test, Avx2KernelContinuesACrcForEverySize) {
  if (!has_clmul256()) GTEST_SKIP() << "the CPU lacks VPCLMULQDQ";
  const std::vector<std::byte> storage = generate_records({.record_size = 2000, .record_count = 1, .seed = 1});
  for (std::size_t size = 0; size <= storage.size(); ++size) {
    const Bytes bytes = Bytes(storage).first(size);
    const std::size_t head_size = size % 7;
    ASSERT_EQ(compute_crc32_avx2(bytes.subspan(head_size), compute_bitwise_crc(bytes.first(head_size))),
              compute_bitwise_crc(bytes))
        << "size=" << size;
  }
}
#endif

TEST(RecordCrcTest, AccessesNoMemoryOutsideTheRecords) {
  const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  void* mapping = ::mmap(nullptr, 3 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const MutableBytes page(static_cast<std::byte*>(mapping) + page_size, page_size);
  ASSERT_EQ(::mprotect(page.data(), page.size(), PROT_READ | PROT_WRITE), 0);
  RecordGenerator({.record_size = page_size}).generate(0, page);
  for (const std::size_t record_size : {1, 17, 100}) {
    expect_bitwise_crcs(page.first(8 * record_size), record_size);
    expect_bitwise_crcs(page.last(8 * record_size), record_size);
  }
  ::munmap(mapping, 3 * page_size);
}

TEST(TallyTest, PartsAddUpToTheWhole) {
  const std::vector<std::byte> records = generate_records({.record_count = 5000});
  Tally sum = compute_consecutive_tally(Bytes(records).subspan(123'400), 1234);
  sum += compute_consecutive_tally(Bytes(records).first(123'400));
  EXPECT_EQ(sum, compute_consecutive_tally(records));
  EXPECT_EQ(Tally::from_message(sum.to_message()), sum);
}

TEST(TallyTest, OrdinalHashBindsOrdinalsToContents) {
  std::vector<std::byte> records = generate_records({.record_count = 2});
  const Tally expected = compute_consecutive_tally(records);
  std::rotate(records.begin(), records.begin() + 100, records.end());

  Tally permuted;
  permuted.add_with_ordinals(records, 100, std::vector<std::uint64_t>{1, 0});
  EXPECT_EQ(permuted, expected);
  const Tally relabeled = compute_consecutive_tally(records);
  EXPECT_EQ(relabeled.format_checksum(), expected.format_checksum());
  EXPECT_NE(relabeled.ordinal_hash, expected.ordinal_hash);
}

TEST(TallyTest, ChecksumCarriesPast64Bits) {
  Tally tally{.checksum = ~std::uint64_t{0}};
  tally += Tally{.checksum = 2};
  EXPECT_EQ(Tally::from_message(tally.to_message()).format_checksum(), "10000000000000001");
}

}  // namespace
}  // namespace pipesort::record
