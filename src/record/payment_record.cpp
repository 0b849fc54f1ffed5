#include "record/payment_record.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace pipesort::record {
namespace {

constexpr std::size_t kRowSize = 100;
constexpr std::uint64_t kDayStartUnixMs = 1'798'761'600'000;
constexpr std::uint64_t kMsPerDay = 86'400'000;
constexpr std::string_view kCodeAlphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
// Currency and country. The first is domestic.
constexpr std::array<std::string_view, 4> kRegions = {"USDUS", "EURDE", "GBPGB", "CADCA"};
constexpr std::array<std::uint16_t, 8> kMerchantCategories = {5411, 5499, 5541, 5812, 5814, 5912, 5942, 5999};

// Appends fields to a row.
class RowWriter {
 public:
  explicit RowWriter(MutableBytes row) : remaining_(row) {}

  MutableBytes take_field(std::size_t size) { return std::exchange(remaining_, remaining_.subspan(size)).first(size); }
  void write_integer(std::size_t size, std::uint64_t value) {
    store_leading_bytes(take_field(size), Uint128{value} << (128 - 8 * size));
  }
  void write_text(std::string_view text) { std::memcpy(take_field(text.size()).data(), text.data(), text.size()); }
  void pad_with_spaces() { std::ranges::fill(remaining_, std::byte{' '}); }

 private:
  MutableBytes remaining_;
};

void write_row(std::span<std::byte, kRowSize> row, RecordRandom& random) {
  RowWriter writer(row);
  random.fill(writer.take_field(10));                                       // Transaction ID
  random.fill(writer.take_field(12));                                       // Card token
  writer.write_integer(8, kDayStartUnixMs + random.draw_below(kMsPerDay));  // Time
  const std::uint64_t max_cents = std::uint64_t{512} << random.draw_below(8);
  writer.write_integer(8, 1 + random.draw_below(max_cents));  // Amount
  const std::uint64_t merchant_id = random.draw_below(4'000'000);
  writer.write_integer(8, merchant_id);
  writer.write_integer(4, random.draw_below(10'000));  // Terminal
  writer.write_integer(2, kMerchantCategories[merchant_id % kMerchantCategories.size()]);
  for (std::byte& character : writer.take_field(6)) {  // Authorization code
    character = static_cast<std::byte>(kCodeAlphabet[random.draw_below(kCodeAlphabet.size())]);
  }
  random.fill(writer.take_field(10));  // Retrieval reference
  const std::uint64_t region_draw = random.draw_below(100);
  writer.write_text(kRegions[region_draw < kRegions.size() ? region_draw : 0]);
  writer.write_text(random.draw_below(100) < 3 ? "51" : "00");  // Response code
  writer.write_text("PURCHASE");
  writer.pad_with_spaces();
}

}  // namespace

void write_payment_record(MutableBytes record, RecordRandom& random) {
  for (; record.size() >= kRowSize; record = record.subspan(kRowSize)) write_row(record.first<kRowSize>(), random);
  if (record.empty()) return;
  std::array<std::byte, kRowSize> row;
  write_row(row, random);
  std::copy_n(row.begin(), record.size(), record.begin());
}

}  // namespace pipesort::record
