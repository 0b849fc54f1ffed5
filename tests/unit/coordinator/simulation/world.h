#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "proto/sort_round.pb.h"
#include "record/tally.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::coordinator::simulation {

inline constexpr double kStepSeconds = 0.25;
// The members of a round act and exchange messages this often in each step.
inline constexpr int kSubstepCount = 6;
inline constexpr double kSubstepSeconds = kStepSeconds / kSubstepCount;
inline constexpr double kFailureTimeoutSeconds = 2;
// Records are nominally this large, so that a hundred of them are cut into several files per worker.
inline constexpr std::uint32_t kRecordSize = 256 * 1024;

// A promise is broken. It is no Error, so that the coordinator cannot catch it.
class InvariantViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// Stands for a record's bytes. The top bits are its key, of which there are few, so that stability matters.
using Record = std::uint64_t;
using Records = std::vector<Record>;
// Pairs of sort key and record.
using TaggedRecords = std::vector<std::pair<std::uint64_t, Record>>;
using Counters = std::map<std::string, std::uint64_t>;

Record make_record(std::uint64_t seed, std::uint64_t ordinal);
// The big-endian bytes of the result are the sort key.
std::uint64_t get_sort_key(Record record, std::uint64_t ordinal);
std::uint64_t get_ordinal(std::uint64_t sort_key);
std::string encode_sort_key(std::uint64_t sort_key);
bool contains_key(const pb::KeyRange& range, std::uint64_t sort_key);
record::Tally get_record_tally(Record record, std::uint64_t ordinal);
record::Tally get_file_tally(const Records& records);
Records sort_stably(Records records);

class ModelWorker;

// What exists outside the coordinator.
struct World {
  explicit World(std::uint64_t seed);
  ~World();

  // Returns a value in [0, count).
  std::size_t choose(std::size_t count) { return random() % count; }
  bool choose_percent(std::size_t percent) { return choose(100) < percent; }
  std::uint64_t generate_id() { return random() | 1; }

  ModelWorker& get_worker(const std::string& name) const;
  bool can_communicate(const ModelWorker& first, const ModelWorker& second) const;
  // Returns the records of a dataset in order, whether or not any disk still holds them.
  Records read_dataset(const pb::Manifest& manifest) const;

  std::mt19937_64 random;
  double seconds = 0;
  // What the workers report as their calibration.
  double disk_bytes_per_second = 0;
  // For the receive pages of all exchanges.
  const std::shared_ptr<MemoryArena> arena;
  std::vector<std::unique_ptr<ModelWorker>> workers;
  // Pairs of worker indexes, the lower one first.
  std::set<std::pair<std::size_t, std::size_t>> broken_links;
  std::map<std::uint64_t, Records> file_contents;
  // The manifests in the catalog, by dataset ID.
  std::map<std::uint64_t, pb::Manifest> manifests;
  // Of every dataset that has ever been in the catalog.
  std::map<std::uint64_t, Records> dataset_contents;
  // How often the members of rounds have taken paths of which the coordinator records no event.
  Counters path_counts;
};

}  // namespace pipesort::coordinator::simulation
