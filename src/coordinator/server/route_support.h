#pragma once

#include <google/protobuf/empty.pb.h>

#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_state.h"
#include "util/json.h"

// What the handlers of routes share.
namespace pipesort::coordinator {

// Calls `method` on the state machine, and returns its result as a response. The JSON is written outside the mutex.
template <typename Method, typename... Arguments>
HttpResponse respond(LeaderState& state, Method method, const Arguments&... arguments) {
  if constexpr (std::is_void_v<std::invoke_result_t<Method, Coordinator&, Arguments...>>) {
    state.call(method, arguments...);
    return {"{}"};
  } else {
    return {format_json(state.call(method, arguments...))};
  }
}

// For a route without a request document. A field that it ignored could be a condition of the request.
inline void refuse_body_fields(const HttpRequest& request) {
  if (!request.body.empty()) parse_json<google::protobuf::Empty>(request.body);
}

}  // namespace pipesort::coordinator
