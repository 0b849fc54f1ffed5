#include "client/mount/mount.h"

#include <poll.h>
#include <pwd.h>
#include <sys/eventfd.h>

#include <array>

#include "client/mount/credentials_watcher.h"
#include "client/mount/dataset_tree.h"
#include "client/mount/mount_point.h"
#include "client/mount/pending_requests.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/thread_pool.h"
#include "util/concurrency/wait.h"
#include "util/file_descriptor.h"
#include "util/logging.h"

namespace pipesort::client {
namespace {

static_assert(kRootInode == FUSE_ROOT_ID);

// The most reads, and the most other requests, that are served at once. Those that wait for a hung disk or for a
// leader hold their threads, which start on demand.
constexpr int kReadThreadCount = 256;
constexpr int kMetadataThreadCount = 256;
constexpr Seconds kThreadIdleTimeout{10};
// With its default of 9 pending reads, the kernel drops read-ahead, and later requests those pages out of order.
constexpr unsigned kMaxBackgroundReadCount = 256;
constexpr Seconds kTickInterval{0.5};
constexpr Seconds kMaxConnectionIdleTime{0.1};
// Attributes never change.
constexpr double kCacheSeconds = 86400;
// Programs take it as the size of their reads.
constexpr blksize_t kPreferredReadBytes = kMiB;

struct MountState {
  DatasetTree& tree;
  const MountOptions& options;
  std::stop_token stop;
  PendingRequests requests = {};
  // Whatever may block runs on these, in the order of arrival.
  // Reads have their own, because the other requests wait for a leader.
  ThreadPool read_threads{kReadThreadCount, kThreadIdleTimeout};
  ThreadPool metadata_threads{kMetadataThreadCount, kThreadIdleTimeout};
};

struct stat make_attributes(const MountOptions& options, const TreeEntry& entry) {
  struct stat attributes {};
  attributes.st_ino = entry.inode;
  attributes.st_mode = (entry.is_directory ? S_IFDIR | 0550 : S_IFREG | 0440) & (options.group_id ? ~0 : ~S_IRWXG);
  attributes.st_nlink = 1;
  attributes.st_uid = geteuid();
  attributes.st_gid = options.group_id.value_or(getegid());
  attributes.st_size = static_cast<off_t>(entry.size);
  attributes.st_blksize = kPreferredReadBytes;
  attributes.st_blocks = static_cast<blkcnt_t>(round_up(entry.size, S_BLKSIZE) / S_BLKSIZE);
  attributes.st_mtim = {entry.modified_unix_ms / 1000, entry.modified_unix_ms % 1000 * 1'000'000};
  attributes.st_atim = attributes.st_ctim = attributes.st_mtim;
  return attributes;
}

// A request that may be answered by an interruption at any time, after which libfuse has freed it.
struct Call {
  explicit Call(fuse_req_t request)
      : state(*static_cast<MountState*>(fuse_req_userdata(request))),
        caller(*fuse_req_ctx(request)),
        request_id(state.requests.add_request(request)) {}

  // Answers with one of the fuse_reply functions. Returns whether the kernel has taken the answer.
  template <typename Function, typename... Arguments>
  bool send_reply(Function function, Arguments... arguments) const {
    fuse_req_t request = state.requests.take_request(request_id);
    return request != nullptr && function(request, arguments...) == 0;
  }

  MountState& state;
  fuse_ctx caller;
  std::uint64_t request_id;
};

// Calls `handler`, and answers with an error number if it throws.
template <typename Handler>
void serve_call(const Call& call, Handler handler) {
  try {
    handler(call);
  } catch (const StaleDatasetError&) {
    call.send_reply(fuse_reply_err, ESTALE);
  } catch (const NotFoundError&) {
    call.send_reply(fuse_reply_err, ENOENT);
  } catch (const std::exception& error) {
    spdlog::warn("mount_request_failed error={}", quote_log_value(error.what()));
    call.send_reply(fuse_reply_err, dynamic_cast<const RefusedError*>(&error) != nullptr ? EACCES : EIO);
  }
}

// Like serve_call(), on one of `threads`.
template <typename Handler>
void post_call(const Call& call, ThreadPool MountState::*threads, Handler handler) {
  serve_call(call, [&](const Call&) {
    (call.state.*threads).post([=](const std::stop_token&) { serve_call(call, handler); });
  });
}

// Returns the number of a user who has no name.
std::string find_user_name(uid_t user_id) {
  passwd entry{};
  passwd* result = nullptr;
  std::vector<char> buffer(16 * kKiB);
  getpwuid_r(user_id, &entry, buffer.data(), buffer.size(), &result);
  return result != nullptr ? entry.pw_name : std::to_string(user_id);
}

void handle_init(void* /*state*/, fuse_conn_info* connection) {
  connection->max_background = kMaxBackgroundReadCount;
  connection->congestion_threshold = kMaxBackgroundReadCount;
}

void handle_lookup(fuse_req_t request, fuse_ino_t directory, const char* name) {
  post_call(Call(request), &MountState::metadata_threads, [=, entry_name = std::string(name)](const Call& call) {
    const TreeEntry entry = call.state.tree.look_up(directory, entry_name, call.caller.pid);
    const fuse_entry_param reply{.ino = entry.inode,
                                 .attr = make_attributes(call.state.options, entry),
                                 .attr_timeout = kCacheSeconds,
                                 .entry_timeout = entry.is_permanent ? kCacheSeconds : 0};
    call.send_reply(fuse_reply_entry, &reply);
  });
}

void handle_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  serve_call(Call(request), [&](const Call& call) {
    const struct stat attributes = make_attributes(call.state.options, call.state.tree.describe(inode));
    call.send_reply(fuse_reply_attr, &attributes, kCacheSeconds);
  });
}

void handle_open(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  post_call(Call(request), &MountState::metadata_threads, [=](const Call& call) {
    const OpenedEntry entry = call.state.tree.open_handle(inode, find_user_name(call.caller.uid));
    fuse_file_info file{};
    file.fh = entry.handle;
    file.keep_cache = entry.has_other_user ? 0 : 1;
    // No release follows an open that was interrupted.
    if (!call.send_reply(fuse_reply_open, &file)) call.state.tree.close_handle(file.fh);
  });
}

void handle_release(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
  serve_call(Call(request), [&](const Call& call) {
    call.state.tree.close_handle(file->fh);
    call.send_reply(fuse_reply_err, 0);
  });
}

void handle_read(fuse_req_t request, fuse_ino_t /*inode*/, std::size_t size, off_t offset, fuse_file_info* file) {
  serve_call(Call(request), [&](const Call& received_call) {
    const StreamPool::PendingRead read = received_call.state.tree.start_read(file->fh, offset, size);
    post_call(received_call, &MountState::read_threads, [=](const Call& call) {
      const Buffer bytes = read(call.state.stop);
      call.send_reply(fuse_reply_buf, reinterpret_cast<const char*>(bytes.data()), bytes.size());
    });
  });
}

void send_entries(const Call& call, std::uint64_t handle, std::size_t size, off_t offset) {
  const auto entries = call.state.tree.list_entries(handle, offset, call.caller.pid);
  std::vector<char> buffer(size);
  call.send_reply([&](fuse_req_t unanswered_request) {
    std::size_t used_size = 0;
    for (off_t index = offset; index < std::ssize(*entries); ++index) {
      const TreeEntry& entry = (*entries)[index];
      const struct stat attributes = make_attributes(call.state.options, entry);
      const std::size_t entry_size = fuse_add_direntry(unanswered_request, buffer.data() + used_size, size - used_size,
                                                       entry.name.c_str(), &attributes, index + 1);
      if (entry_size > size - used_size) break;
      used_size += entry_size;
    }
    return fuse_reply_buf(unanswered_request, buffer.data(), used_size);
  });
}

void handle_readdir(fuse_req_t request, fuse_ino_t /*inode*/, std::size_t size, off_t offset, fuse_file_info* file) {
  const std::uint64_t handle = file->fh;
  serve_call(Call(request), [&](const Call& received_call) {
    if (offset > 0 || !received_call.state.tree.has_outdated_entries(handle))
      return send_entries(received_call, handle, size, offset);
    post_call(received_call, &MountState::metadata_threads, [=](const Call& call) {
      call.state.tree.refresh_entries(handle);
      send_entries(call, handle, size, offset);
    });
  });
}

// A mounted FUSE file system. libfuse's own loops end only after a signal, and the one with threads reorders reads.
class Session {
 public:
  explicit Session(MountState& state) : state_(state), session_(create_session(state), fuse_session_destroy) {
    if (!stop_event_ || !session_ || fuse_session_mount(session_.get(), state.options.directory.c_str()) != 0) {
      throw IoError(
          "cannot mount {}; that needs /dev/fuse, fusermount3, and for --group of a user other than root "
          "user_allow_other in /etc/fuse.conf",
          state.options.directory.string());
    }
    // The kernel withdraws a request whose process is killed after poll() has reported it.
    fcntl(fuse_session_fd(session_.get()), F_SETFL, O_NONBLOCK);
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() {
    state_.read_threads.shut_down();
    state_.metadata_threads.shut_down();
    fuse_session_unmount(session_.get());
  }

  // Returns after the unmount or a stop request.
  void serve_requests(const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [this] { eventfd_write(stop_event_.get(), 1); });
    fuse_buf request{};
    const std::unique_ptr<fuse_buf, void (*)(fuse_buf*)> guard(&request, [](fuse_buf* used) { std::free(used->mem); });
    while (receive_request(request, stop)) fuse_session_process_buf(session_.get(), &request);
  }

 private:
  static fuse_session* create_session(MountState& state) {
    // With auto_unmount, fusermount3 removes the mount of a process that is killed, unless it is killed too.
    std::string options = "-oro,nosuid,nodev,noexec,default_permissions,auto_unmount,fsname=pipesort,subtype=pipesort";
    if (state.options.group_id) options += ",allow_other";
    std::string program = "pipesort";
    std::array values{program.data(), options.data()};
    fuse_args arguments = FUSE_ARGS_INIT(values.size(), values.data());
    const fuse_lowlevel_ops operations{.init = handle_init,
                                       .lookup = handle_lookup,
                                       .getattr = handle_getattr,
                                       .open = handle_open,
                                       .read = handle_read,
                                       .release = handle_release,
                                       .opendir = handle_open,
                                       .readdir = handle_readdir,
                                       .releasedir = handle_release};
    fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &state);
    fuse_opt_free_args(&arguments);
    return session;
  }

  bool receive_request(fuse_buf& request, const std::stop_token& stop) {
    std::array<pollfd, 2> events{
        {{.fd = fuse_session_fd(session_.get()), .events = POLLIN}, {.fd = stop_event_.get(), .events = POLLIN}}};
    while (!stop.stop_requested() && fuse_session_exited(session_.get()) == 0) {
      const int result = fuse_session_receive_buf(session_.get(), &request);
      if (result >= 0) return result > 0;
      if (result != -EAGAIN && result != -EINTR) throw IoError("cannot read /dev/fuse: {}", describe_errno(-result));
      poll(events.data(), events.size(), /*timeout=*/-1);
    }
    return false;
  }

  MountState& state_;
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
  const FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
};

}  // namespace

void run_mount(ApiClient& api, net::Transport& transport, const MountOptions& options, const std::stop_token& stop) {
  CredentialsWatcher credentials(options.credentials_directory, api, transport);
  prepare_mount_point(options.directory);
  std::stop_source end_source;
  const std::stop_callback on_stop(stop, [&] { end_source.request_stop(); });
  DatasetTree tree(api, transport, options.local_workers, end_source.get_token());
  MountState state{tree, options, end_source.get_token()};
  Session session(state);
  ThreadGroup threads(end_source.get_token());
  const std::stop_callback on_failure(threads.get_stop_token(), [&] { end_source.request_stop(); });
  threads.spawn("mount", [&](const std::stop_token& thread_stop) {
    session.serve_requests(thread_stop);
    end_source.request_stop();
  });
  // Each has a thread, because a renewal blocks while the cluster is unreachable.
  const auto spawn_periodic = [&](const char* name, Seconds interval, const std::function<void()>& function) {
    threads.spawn(name, [interval, function](const std::stop_token& thread_stop) {
      while (sleep_unless_stopped(interval, thread_stop)) function();
    });
  };
  spawn_periodic("mount-leases", kTickInterval, [&] { tree.handle_tick(); });
  spawn_periodic("mount-signals", kTickInterval, [&] { state.requests.interrupt_terminated_callers(); });
  spawn_periodic("mount-reload", kTickInterval, [&] { credentials.reload_if_changed(); });
  api.set_connection_reuse(true);
  spawn_periodic("mount-idle", kMaxConnectionIdleTime, [&] { api.close_idle_connection(); });
  options.on_mounted();
  threads.join();
}

}  // namespace pipesort::client
