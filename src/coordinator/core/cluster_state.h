#pragma once

#include "coordinator/core/catalog_lineage.h"
#include "coordinator/core/client_table.h"
#include "coordinator/core/dataset_registry.h"
#include "coordinator/core/export_collector.h"
#include "coordinator/core/network_monitor.h"
#include "coordinator/core/space_ledger.h"
#include "coordinator/core/task_dispatcher.h"
#include "coordinator/health/utilization.h"
#include "coordinator/store/job_history.h"

namespace pipesort::coordinator {

// The parts of the state machine that jobs act on.
struct ClusterState {
  // Takes the entries of these parts out of `entries`.
  ClusterState(TermState& leader_term, catalog::CatalogEntries& entries)
      : term(leader_term),
        membership(term, take_catalog_entries<pb::WorkerRecord>(entries, kWorkerPrefix)),
        lineage(term, membership, entries),
        clients(term, membership, entries),
        tasks(membership),
        collector(term, membership, entries),
        datasets(term, membership, tasks, collector, entries),
        space(membership.get_workers()),
        exports(term, membership, entries),
        history(term) {}

  TermState& term;
  Membership membership;
  CatalogLineage lineage;
  ClientTable clients;
  TaskDispatcher tasks;
  NetworkMonitor network{term, membership, tasks};
  GarbageCollector collector;
  DatasetRegistry datasets;
  SpaceLedger space;
  ExportRegistry exports;
  ExportCollector export_collector{term, membership, tasks, exports};
  JobHistory history;
  UtilizationTracker utilization;
};

}  // namespace pipesort::coordinator
