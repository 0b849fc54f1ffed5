#include "worker/round/rebuild_server.h"

#include "util/work_class.h"

namespace pipesort::worker {
namespace {

void serve_call(const InputRebuilder& rebuilder, const WorkClass& work_class, const std::shared_ptr<net::RpcCall>& call,
                const pb::RebuildRequest& request, const std::stop_token& stop) {
  const ScopedWorkClass scope(work_class);
  try {
    call->reply(pb::ReadFileReply(), rebuilder.rebuild_requested_piece(request, stop));
  } catch (const std::exception&) {
    call->fail(std::current_exception());
  }
}

}  // namespace

RebuildServer::RebuildServer(RoundService& service, std::uint64_t round_id, const InputRebuilder& rebuilder,
                             std::size_t thread_count)
    : threads_(thread_count),
      endpoint_(
          service, round_id,
          [this, &rebuilder, work_class = ScopedWorkClass::get_current()](const std::shared_ptr<net::RpcCall>& call,
                                                                          pb::RebuildRequest request) {
            threads_.post(std::bind_front(serve_call, std::cref(rebuilder), work_class, call, std::move(request)));
          }) {}

}  // namespace pipesort::worker
