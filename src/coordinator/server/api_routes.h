#pragma once

#include <vector>

#include "catalog/coordinator_registry.h"
#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_proxy.h"
#include "coordinator/server/leader_state.h"
#include "coordinator/server/metrics.h"
#include "coordinator/server/response_budget.h"

namespace pipesort::coordinator {

// What the routes use. All of it must outlive them.
struct ApiContext {
  LeaderState& state;
  Metrics& metrics;
  const LeaderProxy& proxy;
  const catalog::CoordinatorRegistry& registry;
  const catalog::CatalogOptions& catalog;
  ResponseBudget& response_budget;
};

// Returns the routes of docs/openapi.yaml. A standby forwards those below /v1.
std::vector<Route> create_api_routes(const ApiContext& context);

}  // namespace pipesort::coordinator
