#pragma once

#include <deque>
#include <map>

#include "coordinator/core/worker_table.h"
#include "coordinator/store/term_state.h"

namespace pipesort::coordinator {

bool has_common_disk(const WorkerInfo& worker, const pb::Registration& registration);

// Decides which process and which machine has a worker's name.
class WorkerIdentities {
 public:
  WorkerIdentities(TermState& term, WorkerTable& table) : term_(term), table_(table) {}

  // For the name of a live or awaited worker. `is_responsive` says that its connection is open, and has not missed
  // several heartbeats. Throws RefusedError if the registration may stem from a second process.
  void check_name_conflict(const pb::Registration& registration, bool is_responsive);
  // Gives the name to the registering process. Call it before `worker` gets the other fields of `registration`. Returns
  // whether the worker has restarted during this term.
  bool assign_name(WorkerInfo& worker, const pb::Registration& registration);
  // A heartbeat proves that a process which was refused since the previous one is no restart.
  void handle_heartbeat(const std::string& name);
  void forget_worker(const std::string& name) { processes_.erase(name); }

  void load_record(const pb::WorkerRecord& record);
  void fill_record(pb::WorkerRecord& record);

 private:
  // The other processes that have had one name.
  struct OtherProcesses {
    std::deque<std::uint64_t> superseded_incarnations;

    void supersede_incarnation(std::uint64_t incarnation);
  };

  TermState& term_;
  WorkerTable& table_;
  std::map<std::string, OtherProcesses> processes_;
};

}  // namespace pipesort::coordinator
