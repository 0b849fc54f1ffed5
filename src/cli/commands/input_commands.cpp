#include "cli/commands/commands.h"
#include "cli/input_options.h"
#include "cli/job_runner.h"
#include "cli/schema_options.h"
#include "client/upload.h"
#include "record/formats/file_encoding.h"
#include "record/generator.h"
#include "record/sort_key.h"
#include "util/error.h"
#include "util/request_lists.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

constexpr const char* kDefaultReplicaCount = "2, or 1 on a single node";
constexpr const char* kInputFormatHelp =
    "records, parquet, or csv with --schema (default: by each file's extension). .gz and .zst files are decompressed";
constexpr const char* kExpectRecordsHelp = "Fail unless the files hold N records";
constexpr const char* kExpectFilesHelp = "Fail unless there are N files, none of them empty";

// Returns a function that completes `request` once the command line has been parsed.
template <typename Request>
std::function<void()> add_new_dataset_options(Command command, Request& request,
                                              const std::string& default_replica_count) {
  command.add_string("NAME", "", "Name of the new dataset", *request.mutable_name()).require();
  command.add_option("--record-size", "SIZE", "Bytes per record, up to 1MiB (default: that of --schema, or 100)",
                     [&request](const std::string& value) { request.set_record_size(parse_record_size(value)); });
  const auto schema_options = std::make_shared<SchemaOptions>();
  schema_options->declare(command, "");
  add_output_dataset_options(command, request, default_replica_count);
  return [schema_options, &request] {
    if (const std::optional<pb::Schema> schema = schema_options->load(request.record_size())) {
      *request.mutable_schema() = *schema;
      request.set_record_size(schema->record_size());
    }
    if (request.record_size() == 0) request.set_record_size(record::kDefaultRecordSize);
  };
}

void set_job_action(Context& context, Command command, const std::shared_ptr<JobArguments>& arguments,
                    const std::function<void()>& complete_request) {
  command.set_action([&context, arguments, complete_request] {
    complete_request();
    run_job(context, *arguments);
  });
}

void add_generate_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "generate", "Create a dataset of test records in parallel on the nodes",
      {"generate input --records 10000000", "generate skewed --records 1e8 --distribution heavy-keys --seed 7"});
  const std::shared_ptr<JobArguments> arguments = declare_job(context, command);
  pb::GenerateRequest& request = *arguments->request.mutable_generate();
  set_job_action(context, command, arguments, add_new_dataset_options(command, request, kDefaultReplicaCount));
  command
      .add_option("--records", "N", "Number of records",
                  [&request](const std::string& value) { request.set_record_count(parse_count(value)); })
      .require();
  request.set_distribution(record::GeneratorOptions().distribution);
  command.add_string("--distribution", "D",
                     fmt::format("One of {} (default: uniform)", fmt::join(record::get_distribution_names(), ", ")),
                     *request.mutable_distribution());
  command.add_option("--seed", "S", "Equal seeds give equal records (default: 0)",
                     [&request](const std::string& value) { request.set_seed(parse_count(value)); });
}

void add_put_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "put", "Upload files, spread evenly over nodes and disks",
      {"put input part-1.dat part-2.dat", "put input /data/tonight --replicas 3", "put input - < records.dat"});
  const auto options = std::make_shared<client::UploadOptions>();
  const auto complete_request = add_new_dataset_options(command, *options->request.mutable_put(), kDefaultReplicaCount);
  command.add_strings("PATH", "", "Files, directories, or - for stdin, in input order", options->paths).require();
  add_layout_options(command, *options);
  command.add_option("--format", "FORMAT", kInputFormatHelp, options->format, record::parse_file_format);
  add_decompress_option(command, options->compression);
  command.add_option("--expect-records", "N", kExpectRecordsHelp, options->expected_record_count, parse_count);
  command.add_option("--expect-files", "N", kExpectFilesHelp, options->expected_file_count, parse_count);
  add_job_options(command, options->request);
  command.set_action([&context, options, complete_request] {
    complete_request();
    run_put_job(context, *options);
  });
}

void add_import_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "import", "Register files that lie on the workers' disks in place, or copy them with --parity",
      {"import input --glob 'tonight/part-*' --expect-files 1600 --parity",
       "import input --glob 's3://feeds/tonight/*.gz' --parity", "import input --glob '/mnt/nfs/*.dat' --shared"});
  const std::shared_ptr<JobArguments> arguments = declare_job(context, command);
  pb::ImportRequest& request = *arguments->request.mutable_import();
  set_job_action(context, command, arguments, add_new_dataset_options(command, request, "1"));
  command
      .add_option("--glob", "PATTERN",
                  "A relative pattern is matched under every import root; repeatable, in input order",
                  [&request](const std::string& value) {
                    append_request_value(parse_utf8_string(value), *request.mutable_glob(), *request.mutable_globs());
                  })
      .allow_repeats()
      .require();
  command.add_option("--expect-records", "N", kExpectRecordsHelp,
                     [&request](const std::string& value) { request.set_expected_record_count(parse_count(value)); });
  command.add_option("--expect-files", "N", kExpectFilesHelp,
                     [&request](const std::string& value) { request.set_expected_file_count(parse_count(value)); });
  add_layout_options(command, std::bind_front(&pb::ImportRequest::set_header_bytes, &request),
                     std::bind_front(&pb::ImportRequest::set_trailer_bytes, &request),
                     std::bind_front(&pb::ImportRequest::set_record_format, &request));
  command.add_option("--format", "FORMAT", kInputFormatHelp,
                     [&request](const std::string& value) { request.set_format(record::parse_file_format(value)); });
  const Option shared = command.add_flag("--shared", "All workers see the same files, and divide them",
                                         [&request] { request.set_mode(pb::ImportRequest::shared); });
  command
      .add_flag("--mirrored", "Files with the same path below an import root are copies; reads and compares them",
                [&request] { request.set_mode(pb::ImportRequest::mirrored); })
      .exclude(shared);
  command
      .add_option("--worker", "NAME", "Address only this worker; repeatable (default: all)",
                  [&request](const std::string& value) { request.add_workers(value); })
      .allow_repeats();
}

}  // namespace

void add_input_commands(Context& context, Command root) {
  add_generate_command(context, root);
  add_put_command(context, root);
  add_import_command(context, root);
}

}  // namespace pipesort::cli
