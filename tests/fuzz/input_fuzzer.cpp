// Users' records: the detection of lines and of foreign formats.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz_target.h"
#include "record/input_validation.h"

namespace pipesort::fuzz {

void test_input(std::string_view input) {
  FuzzedDataProvider provider(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  const record::InputLayout layout{.record_size = provider.ConsumeIntegralInRange<std::size_t>(1, 128),
                                   .format = static_cast<pb::RecordFormat>(provider.ConsumeIntegralInRange<int>(
                                       pb::RecordFormat_MIN, pb::RecordFormat_MAX))};
  const std::string header = provider.ConsumeBytesAsString(provider.ConsumeIntegralInRange<std::size_t>(0, 8));
  const std::vector<std::byte> records = provider.ConsumeRemainingBytes<std::byte>();
  allow_refusal<InvalidInputError>([&] {
    record::InputStreamChecker checker("input", layout, header);
    checker.check_bytes(records);
    check_property((records.size() + checker.finish().size()) % layout.record_size == 0,
                   "accepted input is whole records");
  });
}

}  // namespace pipesort::fuzz
