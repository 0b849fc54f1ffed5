#pragma once

#include <array>
#include <string>
#include <vector>

#include "proto/join.pb.h"
#include "record/key_field.h"
#include "util/buffer.h"

namespace pipesort::record {

// Indexes of the two inputs of a join.
inline constexpr int kLeft = 0;
inline constexpr int kRight = 1;
inline constexpr std::array kJoinSides = {kLeft, kRight};

// The records that a join of two datasets produces before its filter: the left record, the right record, and the byte
// `matched`. docs/joins.md defines the names of their fields, and the bytes of a missing side. Immutable.
class JoinLayout {
 public:
  // Throws InvalidInputError unless both datasets are sorted by alike keys, and their records fit into one.
  JoinLayout(const pb::DatasetHeader& left, const pb::DatasetHeader& right, const pb::JoinOptions& options);

  bool keeps_pairs() const { return type_ != pb::JoinOptions::left_only && type_ != pb::JoinOptions::right_only; }
  // Returns whether the output has the records of `side` whose key the other side lacks.
  bool keeps_unmatched(int side) const;

  std::size_t get_record_size(int side) const { return sides_[side].record_size; }
  // The compared fields, at their offsets in the records of `side`.
  const std::vector<KeyField>& get_key_fields(int side) const { return sides_[side].key; }
  // The same at their offsets in a concatenated key.
  const std::vector<KeyField>& get_concatenated_fields() const { return concatenated_fields_; }
  // Returns the compared fields of a concatenated key of either dataset.
  std::string_view truncate_key(std::string_view key) const {
    return key.substr(0, concatenated_fields_.back().offset + concatenated_fields_.back().length);
  }

  // These three are of the joined records.
  std::size_t get_joined_size() const { return schema_.record_size(); }
  const pb::Schema& get_schema() const { return schema_; }
  const KeyFieldMessages& get_key() const { return key_; }

  // Returns what stands for a missing record of `side`. That of the left side still needs the key.
  Bytes get_filler(int side) const { return sides_[side].filler; }
  // These two return values of `matched`.
  std::byte get_pair_code() const { return pair_code_; }
  std::byte get_unmatched_code(int side) const { return sides_[side].unmatched_code; }

 private:
  struct Side {
    std::size_t record_size = 0;
    std::vector<KeyField> key;
    std::vector<std::byte> filler;
    std::byte unmatched_code{};
  };

  using Headers = std::array<const pb::DatasetHeader*, 2>;

  void resolve_key(const Headers& headers, std::size_t key_prefix);
  // Returns the fields of `side`, with their names in the input.
  std::vector<pb::SchemaField> list_fields(int side, const pb::DatasetHeader& header) const;
  void build_schema(const Headers& headers);

  const pb::JoinOptions::Type type_;
  std::array<Side, 2> sides_;
  std::vector<KeyField> concatenated_fields_;
  pb::Schema schema_;
  KeyFieldMessages key_;
  std::byte pair_code_{};
};

// Type names are those of the command line, such as left-only. Throws InvalidInputError.
pb::JoinOptions::Type parse_join_type(std::string name);

}  // namespace pipesort::record
