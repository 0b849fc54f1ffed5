#include "coordinator/core/job_error.h"

#include "catalog/catalog_store.h"
#include "util/logging.h"

namespace pipesort::coordinator {

Error make_internal_error(const std::exception& error) {
  spdlog::error("internal_error error={}", quote_log_value(error.what()));
  return {ErrorCode::kFailed, "internal error in the coordinator: {}", error.what()};
}

std::optional<Error> catch_job_error(const std::function<void()>& action,
                                     const std::function<void(const Error&)>& on_error) {
  const auto handle_error = [&](const Error& error) {
    if (on_error) on_error(error);
    return error;
  };
  try {
    action();
    return std::nullopt;
  } catch (const Error& error) {
    return handle_error(error);
  } catch (const catalog::LeadershipLost&) {
    throw;
  } catch (const std::exception& error) {
    return handle_error(make_internal_error(error));
  }
}

}  // namespace pipesort::coordinator
