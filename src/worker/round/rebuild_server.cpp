#include "worker/round/rebuild_server.h"

#include "util/concurrency/wait.h"
#include "util/concurrency/work_class.h"

namespace pipesort::worker {
namespace {

void serve_call(const Round& round, const WorkClass& work_class, const std::shared_ptr<net::RpcCall>& call,
                const pb::RebuildRequest& request, const std::stop_token& stop) {
  const ScopedWorkClass scope(work_class);
  // An owner that gives up must not leave this thread and its buffers waiting for a hung column.
  std::stop_source cancellation;
  const auto cancel = [&] { cancellation.request_stop(); };
  const std::stop_callback on_stop(stop, cancel);
  const std::stop_callback on_disconnection(call->get_disconnection_token(), cancel);
  try {
    throw_if_cancelled(cancellation.get_token());
    call->reply(pb::ReadFileReply(), round.rebuilder.value().rebuild_requested_piece(request, round.list_slow_disks(),
                                                                                     cancellation.get_token()));
  } catch (const std::exception&) {
    call->fail(std::current_exception());
  }
}

}  // namespace

RebuildServer::RebuildServer(const Round& round)
    : threads_(round.settings.rebuild.output_buffer_count),
      endpoint_(*round.context.round_service, round.spec.round_id(),
                [this, &round, work_class = ScopedWorkClass::get_current()](const std::shared_ptr<net::RpcCall>& call,
                                                                            pb::RebuildRequest request) {
                  threads_.post(std::bind_front(serve_call, std::cref(round), work_class, call, std::move(request)));
                }) {}

}  // namespace pipesort::worker
