// Runs one exchange with a process per member and no disks, checks what arrives, and prints the results as JSON.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstring>
#include <fstream>
#include <random>

#include "exchange/exchange.h"
#include "util/clock.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/thread_group.h"
#include "util/error.h"
#include "util/file_descriptor.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::exchange {
namespace {

constexpr std::size_t kMaxMemberCount = 1024;
// A source that waits for a free page continues to read for this long.
constexpr double kReadAheadSeconds = 0.1;

struct Settings {
  std::uint32_t member_count = 8;
  // Each list has a value for each member, or is shorter, and its last value applies to the remaining members.
  std::vector<std::size_t> bytes_per_sender = {1'000'000'000};
  // The rate at which a sender fills pages while it has free ones. Zero means no limit.
  std::vector<double> source_rates = {0};
  std::vector<std::string> namespaces = {""};
  std::vector<std::string> hosts = {"127.0.0.1"};
  // Member i is in rack i mod rack_count.
  std::uint32_t rack_count = 1;
  // Unless zero, a sender sends to one member of each rack, and changes those receivers after this many bytes.
  std::size_t slice_bytes = 0;
  std::size_t send_page_count = 64;
  // All other members send to member 0.
  bool is_incast = false;
  // The members run as this user once they are in their namespaces.
  uid_t user_id = getuid();
  net::TransportOptions transport;
  ExchangeOptions exchange{.round_id = 1, .page_size = 256 * kKiB, .receive_page_count = 64};
};

struct MemberResult {
  std::uint16_t port = 0;
  double connect_seconds = 0;
  double transfer_seconds = 0;
  // Until all pages of this member have arrived.
  double delivery_seconds = 0;
  double cpu_seconds = 0;
  // Growth of the resident set from connecting to all peers.
  double connection_bytes = 0;
  double peak_rss_bytes = 0;
  std::uint64_t received_bytes = 0;
  // Without the first and last tenth of the bytes, and so without the start and the end of the round.
  double sustained_bytes_per_second = 0;
  // Sum of the tags sent minus the tags received.
  std::uint64_t tag_balance = 0;
  std::atomic<bool> has_reported_unreachable = false;
};

struct SharedMemory {
  pthread_barrier_t barrier;
  std::array<MemberResult, kMaxMemberCount> results;
};

template <typename Value>
const Value& get_member_value(const std::vector<Value>& values, std::size_t member_index) {
  return values[std::min(member_index, values.size() - 1)];
}

rusage get_resource_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double get_anonymous_rss_bytes() {
  std::size_t total_pages = 0, resident_pages = 0, shared_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> shared_pages;
  return static_cast<double>(resident_pages - shared_pages) * getpagesize();
}

class Member {
 public:
  Member(Settings settings, std::uint32_t index, SharedMemory& shared)
      : settings_(std::move(settings)), index_(index), shared_(shared), result_(shared.results[index]) {}

  void run() {
    enter_namespace();
    if (setuid(settings_.user_id) != 0) throw IoError("setuid user_id={}: {}", settings_.user_id, describe_errno());
    settings_.transport.listen_address = net::Address{.host = get_member_value(settings_.hosts, index_)};
    if (settings_.rack_count > 1) settings_.transport.rack = fmt::format("rack-{}", index_ % settings_.rack_count);
    net::Transport transport(settings_.transport);
    result_.port = transport.get_listen_address().port;
    wait_for_members();
    list_members();

    // An empty round opens the connections.
    const double rss_before = get_anonymous_rss_bytes();
    result_.connect_seconds = run_round(transport, /*page_count=*/0);
    result_.connection_bytes = get_anonymous_rss_bytes() - rss_before;

    const double cpu_seconds_before = get_cpu_seconds();
    const bool is_sender = !settings_.is_incast || index_ != 0;
    const std::size_t bytes = is_sender ? get_member_value(settings_.bytes_per_sender, index_) : 0;
    result_.transfer_seconds = run_round(transport, bytes / settings_.exchange.page_size);
    result_.cpu_seconds = get_cpu_seconds() - cpu_seconds_before;
    result_.peak_rss_bytes = static_cast<double>(get_resource_usage().ru_maxrss) * kKiB;
  }

 private:
  void wait_for_members() { pthread_barrier_wait(&shared_.barrier); }

  void enter_namespace() const {
    const std::string& name = get_member_value(settings_.namespaces, index_);
    if (name.empty()) return;
    const std::string path = "/run/netns/" + name;
    const FileDescriptor descriptor(open(path.c_str(), O_RDONLY));
    if (!descriptor || setns(descriptor.get(), CLONE_NEWNET) != 0) throw IoError("{}: {}", path, describe_errno());
  }

  // An incast sender knows only the receiver and itself.
  void list_members() {
    for (std::uint32_t index = 0; index < settings_.member_count; ++index) {
      if (settings_.is_incast && index_ != 0 && index != 0 && index != index_) continue;
      if (index == index_) settings_.exchange.member_index = settings_.exchange.members.size();
      const net::Address address{.host = get_member_value(settings_.hosts, index), .port = shared_.results[index].port};
      settings_.exchange.members.push_back({.address = net::format_address(address), .incarnation = index + 1});
    }
  }

  // Returns the seconds until all members have finished.
  double run_round(net::Transport& transport, std::size_t page_count) {
    ExchangeOptions options = settings_.exchange;
    options.round_id = ++settings_.exchange.round_id;
    std::atomic<Exchange*> current_exchange = nullptr;
    options.on_change = [&](const ExchangeStatus& /*status*/) {
      const Exchange* const exchange = current_exchange;
      if (exchange && !exchange->get_status().unreachable_member_indexes.empty())
        result_.has_reported_unreachable = true;
    };
    const Stopwatch stopwatch;
    Exchange exchange(transport, arena_, options);
    current_exchange = &exchange;
    wait_for_members();

    std::uint64_t received_tag_sum = 0;
    ThreadGroup threads;
    threads.spawn("receive", [&](const std::stop_token& stop) { received_tag_sum = receive_pages(exchange, stop); });
    const std::uint64_t sent_tag_sum = send_pages(exchange, page_count);
    exchange.wait_until_delivered({});
    result_.delivery_seconds = stopwatch.get_seconds();
    threads.join();
    result_.tag_balance = sent_tag_sum - received_tag_sum;
    wait_for_members();
    return stopwatch.get_seconds();
  }

  // Each page starts with a random tag. Returns their sum.
  std::uint64_t send_pages(Exchange& exchange, std::size_t page_count) const {
    const std::size_t page_size = settings_.exchange.page_size;
    const std::shared_ptr<BufferPool> pool = exchange.create_send_pool(settings_.send_page_count);
    const double source_rate = get_member_value(settings_.source_rates, index_);
    const Stopwatch stopwatch;
    double ready_seconds = 0;
    std::mt19937_64 random(generate_random_id());
    std::uint64_t tag_sum = 0;
    for (std::size_t page_index = 0; page_index < page_count; ++page_index) {
      if (source_rate > 0) {
        ready_seconds = std::max(ready_seconds, stopwatch.get_seconds() - kReadAheadSeconds) + page_size / source_rate;
        std::this_thread::sleep_for(Seconds(ready_seconds - stopwatch.get_seconds()));
      }
      exchange.set_remaining_bytes((page_count - page_index) * page_size);
      Buffer page = pool->acquire();
      page.resize(page_size);
      const std::uint64_t tag = random();
      std::memset(page.data(), static_cast<int>(tag), page.size());
      std::memcpy(page.data(), &tag, sizeof(tag));
      tag_sum += tag;
      exchange.send(choose_receiver(tag, page_index * page_size), std::move(page));
    }
    exchange.send_marker(kAllSteps);
    return tag_sum;
  }

  std::uint32_t choose_receiver(std::uint64_t tag, std::size_t sent_bytes) const {
    if (settings_.is_incast) return 0;
    if (settings_.slice_bytes == 0) return tag % settings_.member_count;
    const std::uint32_t rack_count = settings_.rack_count;
    const std::size_t position = index_ / rack_count + sent_bytes / settings_.slice_bytes;
    return position % (settings_.member_count / rack_count) * rack_count + tag % rack_count;
  }

  std::uint64_t receive_pages(Exchange& exchange, const std::stop_token& stop) {
    const std::size_t batch_page_count = divide_rounding_up(2 * kMiB, settings_.exchange.page_size);
    std::uint64_t tag_sum = 0;
    const Stopwatch stopwatch;
    // The received bytes and the seconds after each batch.
    std::vector<std::pair<double, double>> progress;
    while (true) {
      const std::vector<Buffer> pages = exchange.receive(batch_page_count, stop);
      if (pages.empty()) break;
      for (const Buffer& page : pages) {
        std::uint64_t tag = 0;
        std::memcpy(&tag, page.data(), sizeof(tag));
        tag_sum += tag;
        result_.received_bytes += page.size();
      }
      progress.emplace_back(result_.received_bytes, stopwatch.get_seconds());
    }
    if (progress.size() > 1) {
      const auto& [first_bytes, first_seconds] = progress[progress.size() / 10];
      const auto& [last_bytes, last_seconds] = progress[progress.size() - 1 - progress.size() / 10];
      result_.sustained_bytes_per_second = (last_bytes - first_bytes) / (last_seconds - first_seconds);
    }
    return tag_sum;
  }

  Settings settings_;
  const std::uint32_t index_;
  SharedMemory& shared_;
  MemberResult& result_;
  const std::shared_ptr<MemoryArena> arena_ =
      std::make_shared<MemoryArena>(round_up(settings_.exchange.page_size, kIoAlignment) *
                                    (settings_.send_page_count + settings_.exchange.receive_page_count));
};

SharedMemory& create_shared_memory(std::uint32_t member_count) {
  void* const memory = mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw IoError("mmap: {}", describe_errno());
  SharedMemory& shared = *new (memory) SharedMemory{};
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.barrier, &attributes, member_count);
  return shared;
}

// The members end with this process.
void run_members(const Settings& settings, SharedMemory& shared) {
  for (std::uint32_t index = 0; index < settings.member_count; ++index) {
    const pid_t process_id = fork();
    if (process_id < 0) throw IoError("fork: {}", describe_errno());
    if (process_id != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    Member(settings, index, shared).run();
    std::_Exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) throw Error(ErrorCode::kFailed, "a member ended with wait status {}", status);
  }
}

void print_results(const Settings& settings, std::span<const MemberResult> results) {
  double gigabytes = 0, cpu_seconds = 0;
  std::uint64_t tag_balance = 0;
  std::size_t false_report_count = 0;
  std::vector<double> delivery_seconds;
  for (const MemberResult& result : results) {
    delivery_seconds.push_back(result.delivery_seconds);
    gigabytes += result.received_bytes / 1e9;
    cpu_seconds += result.cpu_seconds;
    tag_balance += result.tag_balance;
    false_report_count += result.has_reported_unreachable;
  }
  if (tag_balance != 0) throw ProofError("the received pages differ from the sent pages");
  const MemberResult& first = results.front();
  fmt::print(
      "{{\"connect_seconds\": {:.2f}, \"transfer_seconds\": {:.2f}, \"received_megabytes_per_second\": {:.1f}, "
      "\"sustained_megabytes_per_second\": {:.2f}, \"cpu_seconds_per_gigabyte\": {:.3f}, \"bytes_per_peer\": {:.0f}, "
      "\"peak_rss_megabytes\": {:.1f}, "
      "\"false_report_count\": {}, \"delivery_seconds\": [{:.2f}]}}\n",
      first.connect_seconds, first.transfer_seconds, first.received_bytes / first.transfer_seconds / 1e6,
      first.sustained_bytes_per_second / 1e6, cpu_seconds / gigabytes,
      first.connection_bytes / std::max(1U, settings.member_count - 1), first.peak_rss_bytes / 1e6, false_report_count,
      fmt::join(delivery_seconds, ", "));
}

}  // namespace
}  // namespace pipesort::exchange

int main(int argc, char** argv) {
  pipesort::exchange::Settings settings;
  CLI::App app("Measures the exchange alone. Rates and memory are those of member 0.");
  app.option_defaults()->always_capture_default();
  app.add_option("--members", settings.member_count)
      ->check(CLI::Range(std::size_t{1}, pipesort::exchange::kMaxMemberCount));
  app.add_option("--bytes-per-sender", settings.bytes_per_sender);
  app.add_option("--source-bytes-per-second", settings.source_rates);
  app.add_option("--racks", settings.rack_count)->check(CLI::PositiveNumber);
  app.add_option("--slice-bytes", settings.slice_bytes);
  app.add_option("--held-pages", settings.exchange.held_page_count);
  app.add_option("--page-size", settings.exchange.page_size);
  app.add_option("--send-pages", settings.send_page_count);
  app.add_option("--receive-pages", settings.exchange.receive_page_count);
  app.add_option("--max-granted-bytes", settings.exchange.max_granted_bytes);
  app.add_option("--max-grantees", settings.exchange.max_grantee_count);
  app.add_option_function<int>(
      "--failure-timeout-ms", [&](int count) { settings.exchange.failure_timeout = std::chrono::milliseconds(count); });
  app.add_option("--calibrated-bytes-per-second", settings.exchange.link_bytes_per_second);
  app.add_option("--link-bytes-per-second", settings.transport.link_bytes_per_second);
  app.add_option("--cpus", settings.transport.cpu_count);
  app.add_flag("--tls", settings.transport.force_tls);
  app.add_flag("--incast", settings.is_incast);
  app.add_option("--namespaces", settings.namespaces);
  app.add_option("--hosts", settings.hosts);
  app.add_option("--user-id", settings.user_id);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);

  const std::filesystem::path directory = std::filesystem::temp_directory_path() /
                                          ("pipesort-bench-" + pipesort::format_id(pipesort::generate_random_id()));
  const auto switch_user = [](uid_t id) {
    if (seteuid(id) != 0) throw pipesort::IoError("seteuid user_id={}: {}", id, pipesort::describe_errno());
  };
  switch_user(settings.user_id);
  settings.transport.credentials = pipesort::net::create_credentials(directory);
  switch_user(getuid());
  pipesort::exchange::SharedMemory& shared = pipesort::exchange::create_shared_memory(settings.member_count);
  pipesort::exchange::run_members(settings, shared);
  std::filesystem::remove_all(directory);
  pipesort::exchange::print_results(settings, std::span(shared.results).first(settings.member_count));
}
