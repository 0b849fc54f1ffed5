#include "record/payment_record.h"

#include <algorithm>
#include <array>
#include <bit>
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
  // Writes the last `size` digits of `value`.
  template <std::uint64_t kBase = 10>
  void write_digits(std::size_t size, std::uint64_t value) {
    const MutableBytes field = take_field(size);
    for (std::size_t index = size; index-- > 0; value /= kBase)
      field[index] = static_cast<std::byte>(kCodeAlphabet[value % kBase]);
  }

  void pad_with_spaces() { std::ranges::fill(remaining_, std::byte{' '}); }

 private:
  MutableBytes remaining_;
};

void write_payment_row(std::span<std::byte, kRowSize> row, RecordRandom& random) {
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

// Returns a value in [2^exponent, 2^(exponent + 1)) that `bits` select. Floating-point functions could give replicas on
// different CPUs different records.
std::uint64_t select_in_octave(std::uint64_t exponent, std::uint64_t bits) {
  return std::uint64_t{1} << exponent | (bits & ((std::uint64_t{1} << exponent) - 1));
}

std::uint64_t pack_decimal(std::uint64_t value, bool is_negative) {
  std::uint64_t packed = is_negative ? 0xd : 0xc;
  for (int shift = 4; value > 0; shift += 4, value /= 10) packed |= value % 10 << shift;
  return packed;
}

void write_transaction_row(std::span<std::byte, kRowSize> row, const TransactionOptions& options, std::uint64_t index,
                           RecordRandom& random) {
  constexpr std::array<std::string_view, 10> kLocations = {"USDUS", "USDUS", "USDUS", "USDUS", "USDUS",
                                                           "EURDE", "EURFR", "GBPGB", "CADCA", "JPYJP"};
  constexpr std::array<std::uint16_t, 20> kCategories = {5411, 5411, 5411, 5812, 5812, 5814, 5814, 5541, 5542, 5912,
                                                         5311, 5999, 4121, 4899, 5732, 7011, 4511, 5651, 5942, 6011};
  constexpr std::array<std::uint8_t, 6> kDeclines = {5, 51, 51, 14, 54, 59};
  constexpr std::array<std::uint8_t, 6> kEntryModes = {7, 7, 5, 81, 10, 90};
  constexpr std::uint64_t kRecordsPerCard = 4;
  constexpr std::uint64_t kMerchantOctaveCount = 21;
  constexpr std::size_t kEncryptedSize = 48;

  const std::uint64_t record_count = std::max<std::uint64_t>(1, options.record_count);
  const std::uint64_t card_count = divide_rounding_up(record_count, kRecordsPerCard);
  // Some cards are busier.
  const std::uint64_t first_draw = random.draw_below(card_count);
  const std::uint64_t card = mix_bits(1 + std::min(first_draw, random.draw_below(card_count)));
  // Merchants follow Zipf's law. Half of a card's payments go to its five favourites.
  const std::uint64_t choice =
      random.draw_below(2) == 0 ? random.draw_word() : mix_bits(card + 1 + random.draw_below(5));
  const std::uint64_t merchant = mix_bits(select_in_octave((choice >> 32) % kMerchantOctaveCount, choice));
  const std::uint64_t amount_exponent = 8 + merchant % 3 + std::popcount(random.draw_below(64));
  std::uint64_t cents = select_in_octave(amount_exponent, random.draw_word());
  if (random.draw_below(3) == 0) cents = round_down(cents, 100) + 99 + random.draw_below(2);
  const bool is_approved = random.draw_below(100) < 92;
  const std::string_view location = kLocations[(merchant >> 8) % kLocations.size()];

  RowWriter writer(row);
  writer.write_integer(8, card);
  writer.write_integer(2, mix_bits(card) >> 48);
  writer.write_integer(8, kDayStartUnixMs + static_cast<std::uint64_t>(Uint128{index} * kMsPerDay / record_count) +
                              random.draw_below(2000));
  writer.write_text("7001");  // Reference
  writer.write_digits(8, random.draw_word());
  writer.write_digits(15, merchant);
  writer.write_integer(6, pack_decimal(cents, /*is_negative=*/random.draw_below(100) == 0));
  writer.write_text(location.substr(0, 3));
  writer.write_digits(4, kCategories[(merchant >> 16) % kCategories.size()]);
  writer.write_digits(2, is_approved ? 0 : kDeclines[random.draw_below(kDeclines.size())]);
  is_approved ? writer.write_digits<kCodeAlphabet.size()>(6, random.draw_word()) : writer.write_text("      ");
  writer.write_digits(6, merchant >> 24);  // Terminal
  writer.write_digits(2, random.draw_below(12));
  writer.write_text(location.substr(3));
  writer.write_digits(2, kEntryModes[random.draw_below(kEntryModes.size())]);
  writer.pad_with_spaces();

  const bool is_in_encrypted_part = card >> 62 == 0 || Uint128{index} * 4 / record_count == 2;
  if (options.encryption == Encryption::kAll || (options.encryption == Encryption::kSome && is_in_encrypted_part)) {
    random.fill(row.last(kEncryptedSize));
  }
}

template <typename WriteRow>
void fill_with_rows(MutableBytes record, WriteRow write_row) {
  for (; record.size() >= kRowSize; record = record.subspan(kRowSize)) write_row(record.first<kRowSize>());
  if (record.empty()) return;
  std::array<std::byte, kRowSize> row;
  write_row(std::span(row));
  std::copy_n(row.begin(), record.size(), record.begin());
}

}  // namespace

void write_payment_record(MutableBytes record, RecordRandom& random) {
  fill_with_rows(record, [&](auto row) { write_payment_row(row, random); });
}

void write_transaction_record(MutableBytes record, const TransactionOptions& options, std::uint64_t index,
                              RecordRandom& random) {
  fill_with_rows(record, [&](auto row) { write_transaction_row(row, options, index, random); });
}

}  // namespace pipesort::record
