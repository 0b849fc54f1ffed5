#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/parity.pb.h"
#include "storage/files/storage_context.h"

namespace pipesort::storage {

class ParityService;

// The rows that an accumulator needs at least: one open, and one on its way to the disks.
inline constexpr std::size_t kMinAccumulatorRowCount = 2;

// Returns the arena memory of an accumulator that has `row_count` rows of units of `unit_bytes`. It includes what the
// accumulator leaves free, so that the PeerService can receive its predecessor's parity.
std::size_t get_accumulator_memory_bytes(std::size_t unit_bytes, std::size_t row_count);

// Returns the largest row count, at least kMinAccumulatorRowCount, for which that is at most `memory_bytes`.
std::size_t count_accumulator_rows(std::size_t unit_bytes, std::size_t memory_bytes);

// Adds the units that the other members of a plan send to this worker to rows, and writes the first parity of each row
// to a local disk and the second to its partner. Destruction discards the files unless they are finished. Thread-safe.
class ParityAccumulator {
 public:
  // Accepts units from now on. The members of `plan` need names and addresses. Waits until the arena has space for
  // `row_count` rows. Does nothing if this worker is not a member, or `row_count` is zero. Throws CancelledError.
  ParityAccumulator(const StorageContext& context, ParityService& service, const pb::ParityPlan& plan,
                    std::size_t row_count, const std::stop_token& stop);
  ParityAccumulator(const ParityAccumulator&) = delete;
  ParityAccumulator& operator=(const ParityAccumulator&) = delete;
  ~ParityAccumulator();

 private:
  class Encoder;

  ParityService& service_;
  const std::uint64_t encoding_id_;
  std::unique_ptr<Encoder> encoder_;
};

}  // namespace pipesort::storage
