#include <limits>

#include "cli/commands/commands.h"
#include "cli/filter_options.h"
#include "cli/job_runner.h"
#include "cli/progress_line.h"
#include "cli/schema_options.h"
#include "cli/text_output.h"
#include "client/download.h"
#include "io/output_path.h"
#include "util/error.h"
#include "util/json.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

constexpr std::uint32_t kMaxUint32 = std::numeric_limits<std::uint32_t>::max();

client::DownloadResult download_with_progress(Context& context, client::DownloadOptions options) {
  ProgressLine progress(context.is_quiet());
  options.on_progress = [&](std::uint64_t done_bytes, std::uint64_t total_bytes) {
    progress.show_transfer("download", done_bytes, total_bytes);
  };
  return client::download_dataset(context.get_api(), context.get_transport(), options, context.get_stop_token());
}

void run_get(Context& context, client::DownloadOptions options) {
  const bool uses_stdout = io::is_standard_output(options.output_path);
  if (uses_stdout && context.is_json())
    throw InvalidInputError("--json and FILE={} both need stdout", options.output_path);
  record::UnmatchedKeys unmatched_keys;
  options.on_unmatched_keys = [&](const record::UnmatchedKeys& keys) { unmatched_keys = keys; };
  const auto [tally, dropped_count, unmatched_omitted_keys] = download_with_progress(context, options);
  warn_of_unmatched_keys("--keys-from", unmatched_keys);
  warn_of_unmatched_keys("--omit-keys-from", unmatched_omitted_keys);
  if (uses_stdout) return;
  Json result{{"record_count", tally.record_count}, {"checksum", tally.format_checksum()}};
  const bool may_drop = options.filter.has_condition() || options.filter.has_omitted_keys();
  if (may_drop) result["dropped_record_count"] = dropped_count;
  context.print_committed_result(
      format_json(result), fmt::format("wrote {} records{} to {}, checksum {}\n", tally.record_count,
                                       may_drop ? fmt::format(", {} dropped,", dropped_count) : "", options.output_path,
                                       tally.format_checksum()));
}

void add_lookup_options(Command command, client::KeyQuery& query) {
  const auto add_values = [&](const std::string& name, const std::string& description,
                              std::vector<std::string>& values) {
    command.add_option(name, "VALUE", description, [&values](const std::string& value) { values.push_back(value); })
        .allow_repeats();
  };
  add_values("--equals", "Only keys that start with this field, as text or a number; repeatable for the next field",
             query.equal_values);
  command.add_option("--prefix", "TEXT", "Only keys whose next field starts with TEXT", query.prefix,
                     parse_nonempty_string);
  add_values("--from", "First value of the next field to include; repeatable for later fields", query.from_values);
  add_values("--to", "First value of the next field to exclude; repeatable for later fields", query.to_values);
  command.add_flag("--hex", "These values and the files of keys have the fields' bytes in hex", query.is_hex);
  command.add_option("--from-key", "HEX", "First key, or key prefix, to include", query.from_key, parse_hex_bytes);
  command.add_option("--to-key", "HEX", "First key, or key prefix, to exclude", query.to_key, parse_hex_bytes);
}

struct GetArguments {
  client::DownloadOptions options;
  SchemaOptions schema;
  pb::FileFormat format = pb::by_extension;
};

client::DownloadOptions resolve_download_options(const GetArguments& arguments) {
  client::DownloadOptions options = arguments.options;
  record::refuse_other_compression(options.output_path);
  if (options.is_for_spreadsheet && arguments.format != pb::by_extension && arguments.format != pb::csv)
    throw InvalidInputError("--spreadsheet excludes --format {}", pb::FileFormat_Name(arguments.format));
  options.encoding =
      record::choose_file_encoding(options.output_path, options.is_for_spreadsheet ? pb::csv : arguments.format);
  options.filter.set_has_hex_keys(options.query.is_hex);
  // --hex alone is no lookup.
  if (!options.key_lines && options.query == client::KeyQuery{.is_hex = true}) options.query = {};
  options.load_schema = [&arguments](std::uint32_t record_size) { return arguments.schema.load(record_size); };
  return options;
}

void add_get_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "get", "Download a dataset, a partition or a key range, verifying checksums",
      {"get output sorted.dat", "get output - --partition 3 | head -c 1000",
       "get output - --equals 4111111111111111 --from -12.50 --to 100", "get output cards.csv --keys-from cards.txt"});
  const auto arguments = std::make_shared<GetArguments>();
  client::DownloadOptions* const options = &arguments->options;
  command
      .add_string("NAME", "", "Dataset to read, or a pattern such as 'night-*', whose datasets are merged by key",
                  options->name)
      .require();
  command
      .add_path("FILE", "", "Appears atomically; - is stdout; compressed if it ends with .gz or .zst",
                options->output_path)
      .require();
  command.add_option("--partition", "K", "Only this partition, counted from 0", options->partition_index,
                     make_range_parser(0, kMaxUint32));
  add_lookup_options(command, options->query);
  command.add_option("--keys-from", "KEYS",
                     "Only the keys in this file, or - for stdin: one on each line, with tabs between fields",
                     options->key_lines, read_keys_file);
  add_filter_options(command, options->filter);
  command.add_option("--format", "FORMAT", "records, csv or parquet (default: by the extension of FILE)",
                     arguments->format, record::parse_file_format);
  command.add_flag("--spreadsheet", "CSV in which a spreadsheet keeps long numbers and formulas as text",
                   options->is_for_spreadsheet);
  arguments->schema.declare(command, " (default: that of the dataset)");
  command.set_action([&context, arguments] { run_get(context, resolve_download_options(*arguments)); });
}

void add_schema_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "schema", "Print the schema of a dataset or a file as TOML",
                                 {"schema payments > payments.toml", "schema --schema PAYMENT.cpy --encoding ebcdic"});
  const auto name = std::make_shared<std::string>();
  const auto schema_options = std::make_shared<SchemaOptions>();
  command.add_string("NAME", "", "Dataset to describe", *name);
  schema_options->declare(command, ", instead of NAME; needs no cluster");
  command.set_action([&context, name, schema_options] {
    if (name->empty() != schema_options->is_given()) throw InvalidInputError("either NAME or --schema is required");
    std::optional<pb::Schema> schema = schema_options->load(/*record_size=*/0);
    if (!schema) schema = context.get_api().get_layout(*name).schema();
    if (schema->fields().empty()) throw NotFoundError("dataset {} has no schema", *name);
    context.print_result(*schema, record::format_schema(*schema));
  });
}

void add_manifest_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "manifest", "Print a dataset's hosts, paths and key ranges as JSON", {"manifest output"});
  const auto name = std::make_shared<std::string>();
  command.add_string("NAME", "", "Dataset to describe", *name).require();
  command.set_action([&context, name] {
    const pb::DatasetLayout layout = context.get_api().get_layout(*name);
    context.print_result(layout, context.is_json() ? "" : format_json(convert_to_json(layout), /*indent=*/2) + "\n");
  });
}

void add_ls_command(Context& context, Command root) {
  context.add_client_command(root, "ls", "List the datasets and their health", {"ls", "ls --json"})
      .set_action([&context] {
        const pb::DatasetList list = context.get_api().list_checked_datasets();
        context.print_result(list, format_dataset_list(list));
      });
}

void add_rm_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "rm", "Remove a dataset; imported files stay on their disks", {"rm output"});
  const auto name = std::make_shared<std::string>();
  command.add_string("NAME", "", "Dataset to remove", *name).require();
  command.set_action([&context, name] {
    // A job may replace the dataset between the two requests.
    for (bool is_removed = false; !is_removed;) {
      const pb::DatasetList list = context.get_api().list_datasets();
      const auto dataset = std::ranges::find(list.datasets(), *name, &pb::DatasetStatus::name);
      const bool is_listed = dataset != list.datasets().end();
      // No dataset has the ID 0. That request only tells a missing dataset from one that the token's limits hide.
      is_removed = context.get_api().remove_dataset(*name, is_listed ? dataset->dataset_id() : 0);
      if (!is_listed) throw NotFoundError("dataset {:?} does not exist", *name);
    }
    context.print_committed_result(format_json(Json{{"removed", Json::array({*name})}}), "");
  });
}

void add_expire_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "expire", "Remove old datasets",
      {"expire --prefix sorted- --older-than 7d --dry-run", "expire --prefix sorted- --older-than 7d --keep 3"});
  const auto request = std::make_shared<pb::ExpireRequest>();
  command
      .add_option(
          "--older-than", "DURATION", "Only datasets of at least this age",
          [request](const std::string& value) { request->set_older_than_seconds(parse_duration(value).count()); })
      .require();
  command.add_string("--prefix", "PREFIX", "Only names that start with it", *request->mutable_prefix()).require();
  command.add_option(
      "--keep", "N", "Of the datasets with the prefix, keep the N newest and the N last by name, whatever their age",
      [request](const std::string& value) { request->set_keep_count(make_range_parser(0, kMaxUint32)(value)); });
  command.add_flag("--dry-run", "List the datasets without removing them", [request] { request->set_dry_run(true); });
  command.set_action([&context, request] {
    const pb::ExpireResult result = context.get_api().expire_datasets(*request);
    std::vector<TableRow> rows;
    for (const std::string& name : result.removed())
      rows.push_back({request->dry_run() ? "would remove" : "removed", name});
    context.print_committed_result(result, format_table(rows));
  });
}

void add_repair_command(Context& context, Command root) {
  const Command command = context.add_client_command(root, "repair", "Restore the lost replicas of all datasets now",
                                                     {"repair", "repair --scrub"});
  pb::RepairRequest& request = *declare_job(context, command)->request.mutable_repair();
  command.add_flag("--scrub", "Also reread every replica to find corruption", [&request] { request.set_scrub(true); });
}

}  // namespace

void add_dataset_commands(Context& context, Command root) {
  add_get_command(context, root);
  add_schema_command(context, root);
  add_manifest_command(context, root);
  add_ls_command(context, root);
  add_rm_command(context, root);
  add_expire_command(context, root);
  add_repair_command(context, root);
}

}  // namespace pipesort::cli
