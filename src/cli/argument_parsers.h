#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "proto/common.pb.h"
#include "proto/dataset.pb.h"

// Parsers for option values, beside those of util/units.h. Each throws InvalidInputError.
namespace pipesort::cli {

std::string parse_nonempty_string(const std::string& text);
// Also refuses empty text.
std::string parse_utf8_string(const std::string& text);

// Returns a parser of whole numbers in [minimum, maximum].
std::function<std::uint32_t(const std::string&)> make_range_parser(std::uint32_t minimum, std::uint32_t maximum);

std::int32_t parse_signed_integer(const std::string& text);
double parse_real_number(const std::string& text);
std::uint32_t parse_record_size(const std::string& text);
std::uint32_t parse_replica_count(const std::string& text);
std::uint32_t parse_thread_count(const std::string& text);

// Parses a name or OFFSET:LENGTH[:TYPE], followed by an optional :asc or :desc, and :blanks-first.
pb::KeyField parse_key_field(const std::string& text);

// Parses first or last.
pb::UniqueMode parse_unique_mode(const std::string& text);

// Parses auto, direct, deferred, grouped or two-hop.
pb::ExchangeRoute parse_exchange_route(const std::string& text);

// Parses auto, binary or lines.
pb::RecordFormat parse_record_format(const std::string& text);

// Returns the bytes that the hex digits `text` denote.
std::string parse_hex_bytes(const std::string& text);

// Returns the valid values of --profile, for help texts.
std::string list_profile_names();

}  // namespace pipesort::cli
