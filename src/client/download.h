#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "client/key_range.h"
#include "proto/record_filter.pb.h"
#include "record/formats/file_encoding.h"
#include "record/query/key_line_checks.h"
#include "record/tally.h"

namespace pipesort::net {
class Transport;
}

namespace pipesort::client {

class ApiClient;

struct DownloadOptions {
  // Or a pattern, whose datasets are merged by key.
  std::string name;
  // "-" for standard output. A regular file appears atomically, by rename.
  std::string output_path;
  std::optional<std::uint32_t> partition_index;
  KeyQuery query;
  // Instead of the values of `query`: one key on each line, with tabs between its fields.
  std::optional<std::string> key_lines;
  // Applies to the records that the members above select.
  pb::RecordFilter filter;
  record::FileEncoding encoding;
  bool is_for_spreadsheet = false;
  // If set, it may return a schema to use instead of the dataset's.
  std::function<std::optional<pb::Schema>(std::uint32_t record_size)> load_schema;
  // If set, it is called on one thread at a time.
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> on_progress;
  // If set, it is called once if any of `key_lines` matches no record.
  std::function<void(const record::UnmatchedKeys& keys)> on_unmatched_keys;
};

struct DownloadResult {
  // Of the records that were written.
  record::Tally tally;
  // By the filter.
  std::uint64_t dropped_record_count = 0;
  record::UnmatchedKeys unmatched_omitted_keys;
};

// Reads one generation of a dataset from the workers under a read lease. Throws NotFoundError, InvalidInputError,
// RefusedError if the output is an imported file, UnavailableError if a file has no readable replica, CorruptionError
// if a checksum differs from the manifest's, IoError and CancelledError.
DownloadResult download_dataset(ApiClient& api, net::Transport& transport, const DownloadOptions& options,
                                const std::stop_token& stop);

}  // namespace pipesort::client
