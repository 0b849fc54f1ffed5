#include "coordinator/simulation/world.h"

#include <algorithm>

#include "coordinator/simulation/model_worker.h"
#include "record/sort_key.h"
#include "sort/partition/key_range.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr int kKeyShift = 60;
constexpr std::size_t kArenaBytes = 64 * kMiB;

}  // namespace

Record make_record(std::uint64_t seed, std::uint64_t ordinal) { return mix_bits(mix_bits(seed + 1) + ordinal); }

std::uint64_t get_sort_key(Record record, std::uint64_t ordinal) { return (record >> kKeyShift << 56) | ordinal; }

std::uint64_t get_ordinal(std::uint64_t sort_key) { return sort_key % record::kMaxRecordCount; }

std::string encode_sort_key(std::uint64_t sort_key) {
  std::string bytes(sizeof sort_key, '\0');
  for (std::size_t index = 0; index < bytes.size(); ++index)
    bytes[index] = static_cast<char>(sort_key >> (56 - 8 * index));
  return bytes;
}

bool contains_key(const pb::KeyRange& range, std::uint64_t sort_key) {
  const std::string key = encode_sort_key(sort_key);
  return key >= range.lower() && sort::is_below_upper_bound(key, range);
}

record::Tally get_record_tally(Record record, std::uint64_t ordinal) {
  return {.record_count = 1, .checksum = record, .ordinal_hash = mix_bits(record + ordinal)};
}

record::Tally get_file_tally(const Records& records) {
  record::Tally tally;
  for (const Record record : records) tally += {.record_count = 1, .checksum = record};
  return tally;
}

Records sort_stably(Records records) {
  std::ranges::stable_sort(records, {}, [](Record record) { return record >> kKeyShift; });
  return records;
}

World::World(std::uint64_t seed) : random(seed), arena(std::make_shared<MemoryArena>(kArenaBytes)) {}

World::~World() = default;

ModelWorker& World::get_worker(const std::string& name) const { return *workers.at(std::stoul(name.substr(1))); }

bool World::can_communicate(const ModelWorker& first, const ModelWorker& second) const {
  return first.is_executing() && second.is_executing() &&
         !broken_links.contains(std::minmax(first.index, second.index));
}

Records World::read_dataset(const pb::Manifest& manifest) const {
  Records records;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const storage::Extent& extent : storage::list_extents(partition)) {
      const Records& content = file_contents.at(partition.files(static_cast<int>(extent.file_index)).id());
      for (std::uint64_t index = 0; index < extent.record_count; ++index) {
        records.push_back(content.at(extent.first_record + index));
      }
    }
  }
  return records;
}

}  // namespace pipesort::coordinator::simulation
