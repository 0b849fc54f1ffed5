#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "exchange/exchange_status.h"
#include "sort/partition/holder_table.h"
#include "sort/partition/key_range.h"
#include "worker/round/send_machine.h"

namespace pipesort::worker {

// How far the merge may go.
struct OutputEnd {
  enum class Kind : std::uint8_t {
    // More input will arrive.
    kOpen,
    // All records have been sorted, and there is no limit.
    kComplete,
    // The round was truncated. The output ends at `sort_key`, or there is none if that is empty.
    kTruncated,
  };

  Kind kind = Kind::kOpen;
  // All records below it have been sorted. Empty if that is not known of any.
  std::string sort_key;

  bool operator==(const OutputEnd&) const = default;
};

// One member's round after the sample: its scans, the completion of steps, the merge and the result. It does no I/O, so
// that a simulation can drive it. Not thread-safe.
class RoundMachine {
 public:
  // `input` must outlive the machine.
  RoundMachine(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes);

  // Throws CorruptionError if the ranges or cuts do not match the members.
  void apply_update(const pb::RoundUpdate& update);
  void apply_exchange_status(const exchange::ExchangeStatus& status);

  const pb::RoundUpdate& get_update() const { return update_; }
  bool has_ranges() const { return !update_.ranges().empty(); }
  // The member's own ranges, ascending. It has none in a distribution round.
  const std::vector<pb::KeyRange>& get_own_ranges() const { return own_ranges_; }

  // The scan lasts until the sender has taken its last marker, or the round is truncated.
  bool is_scanning() const { return !sender_.is_finished() && !update_.is_truncated(); }
  SendMachine& get_sender() { return sender_; }
  const SendMachine& get_sender() const { return sender_; }
  // Returns the ranges to which `read` sends records.
  sort::KeyRangeMessages get_target_ranges(const ChunkRead& read) const;

  // Returns the result of sort::HolderTable::find_holders() for `read`, or nothing unless this is a distribution round.
  std::vector<std::optional<std::uint32_t>> find_holders(const ChunkRead& read) const;
  // Of the member's own receiver.
  std::uint32_t get_completed_step_count() const { return status_.completed_step_count; }

  // The next `page_count` pages of the exchange are being sorted. Returns the argument for finish_batch().
  std::uint64_t start_batch(std::size_t page_count);
  void finish_batch(std::uint64_t first_page_index);
  OutputEnd get_merge_limit() const;

  bool can_start_merge() const;
  // Returns false if the member has no output in this round. Then finish_merge() follows at once.
  bool start_merge();
  // The merge does not go on, and later records are discarded. finish_merge() follows once expects_records() is false.
  void abandon_ranges(std::string reason);
  bool has_abandoned_ranges() const { return !abandonment_reason_.empty(); }
  bool expects_records() const { return !update_.is_truncated() && !status_.is_sealed(); }
  void start_sync() { phase_ = pb::RoundProgress::sync; }
  // `output` has an entry, without bounds, for each own range up to the one in which the merge has ended. If
  // it has ended early, the output covers the records below `cut`.
  void finish_merge(pb::RoundResult output, const std::optional<std::string>& cut = std::nullopt);

  // The result is due once the output is synced, and the other members have all that this one has to send.
  bool has_result() const;
  pb::RoundResult get_result() const;
  void fill_progress(pb::RoundProgress& progress) const;

 private:
  bool has_output() const;
  void count_sorted_steps();

  const InputLayout& input_;
  const pb::RoundSpec& spec_;
  SendMachine sender_;
  pb::RoundUpdate update_;
  std::vector<pb::KeyRange> own_ranges_;
  std::optional<sort::HolderTable> holder_table_;
  exchange::ExchangeStatus status_;
  pb::RoundProgress::Phase phase_ = pb::RoundProgress::sample;

  // The completed step count and page count of each status whose pages are not all sorted yet.
  std::deque<std::pair<std::uint32_t, std::uint64_t>> unsorted_steps_;
  std::uint32_t sorted_step_count_ = 0;
  std::uint64_t taken_page_count_ = 0;
  // The first page index of each batch that is being sorted.
  std::set<std::uint64_t> running_batches_;
  std::string abandonment_reason_;
  std::optional<pb::RoundResult> output_;
};

}  // namespace pipesort::worker
