#include "cli/commands/commands.h"
#include "cli/filter_options.h"
#include "cli/input_options.h"
#include "cli/job_runner.h"
#include "cli/progress_line.h"
#include "cli/schema_options.h"
#include "cli/sort_file_formats.h"
#include "cli/text_output.h"
#include "io/output_path.h"
#include "io/paths.h"
#include "record/query/join_layout.h"
#include "record/schema/schema.h"
#include "sort/file/file_sort.h"
#include "util/cpu_count.h"
#include "util/error.h"
#include "util/json.h"
#include "util/request_lists.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

void add_key_option(Command command, record::KeyFieldMessages& key, const std::string& default_key = "0:10") {
  command
      .add_option("--key", "FIELD[:desc]",
                  fmt::format("Key field; repeatable (default: {}). FIELD is a name of the schema, or "
                              "OFFSET:LENGTH[:TYPE] with one of the types {}. The suffix :blanks-first accepts numbers "
                              "that are all blanks or low-values",
                              default_key, fmt::join(record::list_key_type_names(), ", ")),
                  [&key](const std::string& value) { *key.Add() = parse_key_field(value); })
      .allow_repeats();
}

void add_unique_option(Command command, const std::function<void(pb::UniqueMode)>& set_mode) {
  command.add_option("--unique", "first|last", "Keep only this record of each key, in input order",
                     [set_mode](const std::string& value) { set_mode(parse_unique_mode(value)); });
}

// INPUT... and OUTPUT are declared as one list, because the parser cannot end a list before a further argument.
void require_input(const std::string& first_input) {
  if (first_input.empty()) throw InvalidInputError("OUTPUT is required after INPUT");
}

void add_sort_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "sort", "Sort datasets stably, and publish the result atomically",
      {"sort input output", "sort input output --job-id nightly-0412 --deadline 25m --priority 10 --json",
       "sort input output --key 20:8:packed:desc --key 0:10 --unique last",
       "sort history tonight history --replace --key 0:16 --job-id merge-0412"});
  const std::shared_ptr<JobArguments> arguments = declare_job(context, command);
  pb::SortRequest& request = *arguments->request.mutable_sort();
  command
      .add_option("NAME", "",
                  "INPUT... OUTPUT: the datasets to sort, or patterns such as 'night-*', in input order, and the name "
                  "of the result",
                  [&request](const std::string& value) {
                    std::string previous = std::exchange(*request.mutable_output(), parse_utf8_string(value));
                    if (previous.empty()) return;
                    append_request_value(std::move(previous), *request.mutable_input(), *request.mutable_inputs());
                  })
      .allow_repeats()
      .require();
  add_key_option(command, *request.mutable_key(), "the key of the sorted INPUTs, or else 0:10");
  add_unique_option(command, [&request](pb::UniqueMode mode) { request.set_unique(mode); });
  const auto filter = std::make_shared<pb::RecordFilter>();
  add_sort_filter_options(command, *filter);
  add_output_dataset_options(command, request,
                             "--parity from 5 failure domains on, otherwise 2; never less safe than INPUT");
  command.add_option("--group-prefix", "N",
                     "Keep records whose first N key fields are equal in one partition; 0 for no groups (default: as "
                     "in the sorted INPUTs)",
                     [&request](const std::string& value) {
                       request.set_group_prefix(make_range_parser(0, record::kMaxKeyFieldCount)(value));
                     });
  command.add_string("--partition-like", "DATASET", "Use the partition bounds and the workers of this sorted dataset",
                     *request.mutable_partition_like());
  command.add_option("--exchange", "ROUTE", "auto, direct, deferred or grouped (default: auto, the planner's choice)",
                     [&request](const std::string& value) { request.set_exchange_route(parse_exchange_route(value)); });
  const auto schema_options = std::make_shared<SchemaOptions>();
  schema_options->declare(command, " (default: that of the INPUTs)");
  const auto dry_run = std::make_shared<bool>();
  command.add_flag("--dry-run", "Check the request and predict its time, without running it", *dry_run);
  command.set_action([&context, arguments, filter, schema_options, dry_run] {
    require_input(list_inputs(arguments->request.sort()).front());
    if (const std::optional<pb::Schema> schema = schema_options->load(/*record_size=*/0))
      *arguments->request.mutable_sort()->mutable_schema() = *schema;
    if (record::RecordFilter::is_needed(*filter)) {
      record::validate_job_filter(*filter);
      *arguments->request.mutable_sort()->mutable_filter() = *filter;
    }
    if (!*dry_run) return run_job(context, *arguments);
    const pb::Prediction prediction = context.get_api().plan_job(arguments->request);
    context.print_result(prediction, format_prediction(prediction));
  });
}

void add_join_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "join", "Join two datasets that are sorted by alike keys, and publish the result atomically",
      {"join payments cards enriched --type left --fields card,amount,holder",
       "join ledger statement breaks --type full --where \"matched <> 'B' OR amount <> right_amount\""});
  pb::JoinRequest& request = *declare_job(context, command)->request.mutable_join();
  command.add_string("LEFT", "", "Sorted dataset whose fields come first", *request.mutable_left()).require();
  command.add_string("RIGHT", "", "Sorted dataset whose fields follow", *request.mutable_right()).require();
  command.add_string("OUTPUT", "", "Name of the result", *request.mutable_output()).require();
  pb::JoinOptions& options = *request.mutable_options();
  command.add_option(
      "--type", "inner|left|right|full|left-only|right-only",
      "Keep the pairs with equal keys, also the unmatched records of a side, or only those (default: inner)",
      [&options](const std::string& value) { options.set_type(record::parse_join_type(value)); });
  command.add_option("--key-prefix", "N", "Compare only the first N key fields (default: all)",
                     [&options](const std::string& value) {
                       options.set_key_prefix(make_range_parser(1, record::kMaxKeyFieldCount)(value));
                     });
  add_selection_options(command, *request.mutable_filter());
  add_output_dataset_options(command, request,
                             "--parity from 5 failure domains on, otherwise 2; never less safe than the inputs");
}

struct SortFileArguments {
  sort::FileSortOptions options;
  // Zero unless it is given.
  std::uint32_t record_size = 0;
  SchemaOptions schema;
  pb::RecordFilter filter;
  record::KeyFieldMessages key;
  bool replace = false;
};

// If OUTPUT has been left out, as in `sort-file *.dat`, the last argument is an input.
void refuse_existing_output(const sort::FileSortOptions& options) {
  if (io::probe_file_type(options.output_path) != S_IFREG || io::resolve_output(options.output_path).stream) return;
  throw RefusedError("the last argument, {}, is OUTPUT and exists; add the missing OUTPUT, or pass --replace",
                     options.output_path.string());
}

sort::FileSortResult sort_file_with_progress(Context& context, sort::FileSortOptions options) {
  ProgressLine progress_line(context.is_quiet());
  options.report_progress = [&](const sort::FileSortProgress& progress) {
    const bool is_merging = progress.written_record_count > 0;
    progress_line.show_transfer(
        is_merging ? "merge" : "read",
        (is_merging ? progress.written_record_count : progress.read_record_count) * options.record_size,
        progress.total_record_count * options.record_size);
  };
  return sort::sort_file(options, context.get_stop_token());
}

void run_sort_file(Context& context, const SortFileArguments& arguments) {
  sort::FileSortOptions options = arguments.options;
  require_input(options.input_paths.empty() ? "" : options.input_paths.front());
  pb::Schema schema = arguments.schema.load(arguments.record_size).value_or(pb::Schema());
  if (schema.fields().empty())
    schema.set_record_size(arguments.record_size > 0 ? arguments.record_size : record::kDefaultRecordSize);
  record::KeyFieldMessages key = arguments.key;
  SortFileFormats formats(options);
  formats.prepare_inputs(schema, key, arguments.filter, context.get_stop_token());
  options.record_size = schema.record_size();
  key = record::resolve_key_names(schema, key);
  if (key.empty()) key.Add()->set_length(options.key.front().length);
  options.key = record::convert_key_fields(key);
  record::validate_unique_mode(arguments.filter, options.unique);
  std::optional<record::RecordFilter> filter;
  if (record::RecordFilter::is_needed(arguments.filter, schema, key))
    options.filter = &filter.emplace(arguments.filter, schema, key);
  formats.prepare_output(schema);
  const bool uses_stdout = io::is_standard_output(options.output_path);
  if (uses_stdout && context.is_json()) {
    throw InvalidInputError("--json and OUTPUT={} both need stdout", options.output_path.string());
  }
  options.may_replace_output = arguments.replace;
  if (!arguments.replace) refuse_existing_output(options);
  const sort::FileSortResult result = sort_file_with_progress(context, options);
  warn_of_unmatched_keys("--omit-keys-from", result.unmatched_omitted_keys);
  if (uses_stdout) return;
  const bool may_drop = options.unique != pb::keep_all || record::RecordFilter::may_drop(arguments.filter);
  context.print_committed_result(
      format_json(Json{{"state", "succeeded"},
                       {"record_count", result.tally.record_count},
                       {"input_record_count", result.input_record_count},
                       {"dropped_record_count", result.dropped_record_count},
                       {"checksum", result.tally.format_checksum()},
                       {"elapsed_seconds", result.elapsed_seconds},
                       {"run_count", result.run_count},
                       {"spilled_bytes", result.spilled_bytes},
                       {"reread_bytes", result.reread_bytes}}),
      fmt::format("sorted {} records{}{} in {}, checksum {}\n", result.tally.record_count,
                  record::Aggregation::is_needed(arguments.filter)
                      ? fmt::format(" with the totals of {}", result.input_record_count - result.dropped_record_count)
                      : "",
                  may_drop ? fmt::format(", {} dropped,", result.dropped_record_count) : "",
                  format_duration(Seconds(result.elapsed_seconds)), result.tally.format_checksum()));
}

void add_sort_file_command(Context& context, Command root) {
  const Command command = root.add_command(
      "sort-file", "Sort files on this machine, without a cluster",
      {"sort-file input.dat output.dat", "sort-file history.dat - output.dat < tonight.dat",
       "sort-file input.dat output.dat --memory 4GiB --threads 8 --temp-directory /disk1 --temp-directory /disk2"});
  context.add_output_options(command);
  const auto arguments = std::make_shared<SortFileArguments>();
  sort::FileSortOptions& options = arguments->options;
  options.thread_count = get_cpu_count();
  command
      .add_option("PATH", "",
                  "INPUT... OUTPUT: files, pipes or - for stdin, in input order, and the result, which appears "
                  "atomically, must not be an INPUT, and may be - for stdout",
                  [&options](const std::string& value) {
                    if (!options.output_path.empty()) options.input_paths.push_back(options.output_path);
                    options.output_path = parse_nonempty_string(value);
                  })
      .allow_repeats()
      .require();
  command.add_flag("--replace", "Replace OUTPUT if it is an existing file", arguments->replace);
  command.add_option("--record-size", "SIZE", "Bytes per record, up to 1MiB (default: that of --schema, or 100)",
                     arguments->record_size, parse_record_size);
  arguments->schema.declare(command, "");
  add_layout_options(command, options);
  SortFileFormats::declare(command, options);
  add_key_option(command, arguments->key);
  add_unique_option(command, [&options](pb::UniqueMode mode) { options.unique = mode; });
  add_sort_filter_options(command, arguments->filter);
  command.add_option("--memory", "SIZE", "Limit for the whole process (default: 256MiB)", options.memory_bytes,
                     parse_size);
  command.add_option("--threads", "T", "Sorting threads (default: one per CPU, as far as the memory allows)",
                     options.thread_count, parse_thread_count);
  command
      .add_option(
          "--temp-directory", "DIR",
          "Directory for runs, one per disk; repeatable (default: that of OUTPUT, or $TMPDIR)",
          [&options](const std::string& value) { options.temp_directories.emplace_back(parse_nonempty_string(value)); })
      .allow_repeats();
  command.set_action([&context, arguments] { run_sort_file(context, *arguments); });
}

void add_verify_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "verify", "Reread a dataset on its nodes, and check order, count and checksum",
                                 {"verify output", "verify output --input input"});
  pb::VerifyRequest& request = *declare_job(context, command)->request.mutable_verify();
  command.add_string("NAME", "", "Dataset to check", *request.mutable_name()).require();
  command
      .add_option("--input", "INPUT",
                  "Also require the count and checksum of this dataset; repeatable, for their sum, or for the two "
                  "sides of a join",
                  [&request](const std::string& value) {
                    append_request_value(parse_utf8_string(value), *request.mutable_input(), *request.mutable_inputs());
                  })
      .allow_repeats();
  add_key_option(command, *request.mutable_key(), "the key that it was sorted by");
}

}  // namespace

void add_sort_commands(Context& context, Command root) {
  add_sort_command(context, root);
  add_sort_file_command(context, root);
  add_join_command(context, root);
  add_verify_command(context, root);
}

}  // namespace pipesort::cli
