#pragma once

#include <functional>
#include <optional>

#include "record/query/join_layout.h"
#include "record/sort_key.h"

namespace pipesort::record {

// Returns the next records, which stay valid until the next call, or nothing at the end. It is not called after that.
using RecordStream = std::function<Bytes()>;

// Two sequences of records, each sorted by its key in a JoinLayout.
struct JoinSources {
  std::array<RecordStream, 2> streams;
  // Reads records of the right stream again. `first_index` counts from its start.
  std::function<RecordStream(std::uint64_t first_index, std::uint64_t record_count)> reread_right;
  // So much of the right records of one key stays in memory. The rest is read again for each left record.
  std::size_t max_group_bytes = 0;
};

// Joins two sorted streams, and reads both to their end. The output is in the order of the key, the left record and the
// right record. Not thread-safe.
class MergeJoin {
 public:
  // `layout` must outlive the object.
  MergeJoin(const JoinLayout& layout, JoinSources sources);

  // Fills `destination`, which has space for whole joined records, unless those end. Returns their size.
  std::size_t read(MutableBytes destination);

  // Reads both streams to their end, and returns the number of further joined records, without producing them.
  std::uint64_t count_rest();

  // The records of `side` that have been consumed, and those among them whose key the other side lacks.
  std::uint64_t get_consumed_count(int side) const { return cursors_[side].get_consumed_count(); }
  std::uint64_t get_unmatched_count(int side) const { return unmatched_counts_[side]; }

 private:
  // A record, and the first 16 bytes of its encoded key.
  struct Key {
    const SortKeyFormat* format = nullptr;
    const std::byte* record = nullptr;
    Uint128 window = 0;
  };

  class Cursor {
   public:
    Cursor(SortKeyFormat format, RecordStream stream) : format_(std::move(format)), stream_(std::move(stream)) {}

    // Returns the next record, or null at the end. Only this and peek_run() invalidate earlier records.
    const Key* peek();
    // Returns the next records that have `key`, as far as the stream's current buffer has them.
    Bytes peek_run(const Key& key);
    void skip(std::size_t byte_count);

    std::size_t get_buffered_bytes() const { return records_.size(); }
    std::uint64_t get_consumed_count() const { return (read_bytes_ - records_.size()) / format_.get_record_size(); }

   private:
    Key load_key(const std::byte* record) const { return {&format_, record, format_.load_window(record, 0)}; }

    const SortKeyFormat format_;
    // Empty after its end.
    RecordStream stream_;
    Bytes records_;
    std::uint64_t read_bytes_ = 0;
    // It is that of the next record if it has the address of that.
    Key key_;
  };

  // The right records with the key of the current left record.
  struct Group {
    bool is_open = false;
    // The first of them, in the right cursor's buffer or in `copied_records`.
    Bytes held_records;
    Key key;
    // Those that did not fit. During the pass for the first left record, the right cursor delivers them.
    bool has_overflow = false;
    bool is_first_pass = false;
    std::uint64_t overflow_index = 0;
    RecordStream overflow_stream;
    // What the current left record is paired with next.
    Bytes pending_records;
    std::vector<std::byte> copied_records;
  };

  static int compare_keys(const Key& left, const Key& right);
  // These return the end of what they have written, which is at most `end`.
  std::byte* write_unmatched(int side, const std::byte* record, std::byte* output) const;
  std::byte* continue_group(std::byte* output, const std::byte* end);
  void open_group(const Key& left, const Key& right);
  // Returns the next records of the group that are not held, or nothing after the last one.
  Bytes read_overflow();

  const JoinLayout& layout_;
  const JoinSources sources_;
  const std::array<std::size_t, 2> record_sizes_;
  const std::array<bool, 2> keeps_unmatched_;
  std::array<Cursor, 2> cursors_;
  Group group_;
  std::array<std::uint64_t, 2> unmatched_counts_{};
  // Present once count_rest() has begun.
  std::optional<std::uint64_t> rest_count_;
};

}  // namespace pipesort::record
