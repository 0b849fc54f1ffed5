openapi: 3.1.0
info:
  title: pipesort coordinator
  version: "1"
  description: >-
    Responses contain every field, except for objects that are not set. Requests may omit any field, and are refused if
    they contain an unknown one. A standby forwards the /v1 routes to the leader. x-role is the lowest role
    that may use an operation. See api.md.
servers:
  - url: http://127.0.0.1:7401
security:
  - token: []
paths:
  /v1/jobs:
    post:
      operationId: submit_job
      x-role: writer
      summary: Submits a job, or returns the earlier job with the same ID and request.
      parameters: [{$ref: "#/components/parameters/wait_seconds"}, {$ref: "#/components/parameters/view"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_jobs
      x-role: monitor
      summary: Lists the history and the queue, oldest first.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}:
    parameters: [{$ref: "#/components/parameters/job_id"}]
    get:
      operationId: get_job
      x-role: monitor
      summary: Returns the status of a job.
      parameters: [{$ref: "#/components/parameters/wait_seconds"}, {$ref: "#/components/parameters/view"}]
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}/cancel:
    parameters: [{$ref: "#/components/parameters/job_id"}]
    post:
      operationId: cancel_job
      x-role: writer
      summary: Cancels a job. A job that has finished keeps its outcome.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}/allocations:
    parameters: [{$ref: "#/components/parameters/job_id"}]
    post:
      operationId: allocate_put_files
      x-role: writer
      summary: Chooses the workers and disks for files of a put job.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PutAllocationRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/PutAllocation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}/commit:
    parameters: [{$ref: "#/components/parameters/job_id"}]
    post:
      operationId: commit_put
      x-role: writer
      summary: Starts to publish the files of a put job. A further request with another tally or source_fingerprint is refused.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PutCommitRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ticket:
    get:
      operationId: get_ticket
      x-role: monitor
      summary: Issues a value for the header Pipesort-Ticket of one POST or DELETE, which then expires after 10 s.
      parameters:
        - name: replaces
          in: query
          description: "The ticket of the previous try, which becomes invalid. The status is 503 while that try is running."
          schema: {$ref: "#/components/schemas/Id"}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestTicket"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/plan:
    post:
      operationId: plan_job
      x-role: monitor
      summary: Applies the checks of a submission to a sort, and predicts its time. Changes nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Prediction"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets:
    get:
      operationId: list_datasets
      x-role: monitor
      summary: Lists the published datasets.
      parameters:
        - name: check_imports
          in: query
          description: Has the workers confirm their imported files first, for up to 2 s. Otherwise they do every minute.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatasetList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: remove_dataset
      x-role: writer
      summary: Frees the name. The files are deleted when no job or lease pins them.
      parameters:
        - name: dataset_id
          in: query
          description: If the name refers to another dataset, nothing is removed. This makes a retry safe.
          schema: {$ref: "#/components/schemas/Id"}
        - name: request_id
          in: query
          description: Random. A request that is sent again with it removes nothing, and gets the first one's result.
          schema: {$ref: "#/components/schemas/Id"}
      responses:
        "200":
          description: The list is empty if the name refers to another dataset than dataset_id.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExpireResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/manifest:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: get_manifest
      x-role: reader
      summary: Returns the manifest as the catalog stores it.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/layout:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: get_layout
      x-role: reader
      summary: Returns the hosts, paths, offsets and key ranges of a dataset.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatasetLayout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{name}/leases:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: acquire_lease
      x-role: reader
      summary: Pins the current generation of a dataset against deletion.
      parameters:
        - name: format_version
          in: query
          description: The highest manifest version that the reader knows. A dataset with typed keys needs 2, and a compressed one 4.
          schema: {type: integer, default: 1}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadLease"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/{lease_id}/renew:
    parameters: [{name: lease_id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: renew_lease
      x-role: reader
      summary: Extends a lease by its TTL, and returns it. The manifest is included only if the body asks for it.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LeaseUpdate"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadLease"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/{lease_id}:
    parameters: [{name: lease_id, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: release_lease
      x-role: reader
      summary: Releases a lease. Ignores an unknown one.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LeaseUpdate"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imported-files/lookup:
    post:
      operationId: find_importing_datasets
      x-role: reader
      summary: Lists the datasets that have imported a file with this inode, size and mtime_ns.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImportedFile"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatasetList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/expire:
    post:
      operationId: expire_datasets
      x-role: writer
      summary: Removes old datasets. prefix must not be empty, and older_than_seconds or keep_count must be positive.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExpireRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ExpireResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      operationId: get_catalog
      x-role: administrator
      summary: Lists the running workers that the catalog refuses.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/adopt:
    post:
      operationId: adopt_workers
      x-role: administrator
      summary: Admits the refused workers, and confirms the number of workers. Repeat it after status 503.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/AdoptRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clients:
    get:
      operationId: list_clients
      x-role: administrator
      summary: Lists the names of the clients.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ClientList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clients/{name}/tokens:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: create_token
      x-role: administrator
      summary: Lists a token with a new ID, for `credentials token create`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/CreateTokenRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedToken"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clients/{name}/revoke:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: revoke_client
      x-role: administrator
      summary: Revokes the existing tokens with this name.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ClientStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/coordinators:
    get:
      operationId: list_coordinators
      x-role: monitor
      summary: Lists the coordinators that have run in the last 15 seconds.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/CoordinatorList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: list_nodes
      x-role: monitor
      summary: Lists the workers with their disks and utilization.
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: remove_node
      x-role: administrator
      summary: Forgets a worker that is down.
      parameters:
        - name: force
          in: query
          description: Even if it was draining and held a part of an export, or holds files of an unavailable dataset.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: drain_node
      x-role: administrator
      summary: Moves a worker's replicas to other workers, and gives it no new data.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/undrain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: undrain_node
      x-role: administrator
      summary: Returns a draining or drained worker to service.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: get_health
      summary: Answers 200 while the process runs.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
  /readyz:
    get:
      operationId: get_readiness
      summary: Answers 200 on the leader and 503 on a standby.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
  /metrics:
    get:
      operationId: get_metrics
      x-role: monitor
      summary: Returns the Prometheus metrics of a leader or standby.
      responses:
        "200": {description: Success, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The file `token` of a credentials directory.}
  parameters:
    job_id:
      name: job_id
      in: path
      required: true
      description: "ID for the latest attempt of the caller's job, or else of the only job with that ID. OWNER~ID and OWNER~ID~ATTEMPT name others."
      schema: {type: string}
    wait_seconds:
      name: wait_seconds
      in: query
      description: Delays the response until the job has finished, for at most this long.
      schema: {type: number, minimum: 0, maximum: 60, default: 0}
    view:
      name: view
      in: query
      description: The summary of an unfinished job has no nodes, utilization or breakdown.
      schema: {type: string, enum: [full, summary], default: full}
  responses:
    Empty:
      description: Success
      content: {application/json: {schema: {type: object, additionalProperties: false}}}
    Error:
      description: 400 invalid request, 401 wrong token, 403 role too low, 404 not found, 409 refused, 500 failed, 503 no leader
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Health:
      description: The role of this coordinator
      content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
  schemas:
    Id: {type: string, pattern: "^[0-9a-f]{16}$"}
    HexBytes: {type: string, pattern: "^([0-9a-f]{2})*$"}
    Error:
      type: object
      additionalProperties: false
      properties:
        code:
          type: integer
          minimum: 0
          description: "The exit code of the command line."
        message: {type: string}
    RequestTicket:
      type: object
      additionalProperties: false
      properties:
        ticket: {$ref: "#/components/schemas/Id"}
    JobRequest:
      type: object
      additionalProperties: false
      properties:
        job_id:
          type: string
          description: "Generated if empty. Each client has its own IDs. The same ID with the same request attaches to the earlier job."
        priority: {type: integer, description: "Higher values run first."}
        deadline_seconds: {type: number}
        retry_failed: {type: boolean, description: "Runs another attempt of a failed or outdated job."}
        submission_id: {$ref: "#/components/schemas/Id", description: "Identifies a request that is sent again."}
        sort: {$ref: "#/components/schemas/SortRequest"}
        join: {$ref: "#/components/schemas/JoinRequest"}
        generate: {$ref: "#/components/schemas/GenerateRequest"}
        put: {$ref: "#/components/schemas/PutRequest"}
        import: {$ref: "#/components/schemas/ImportRequest"}
        verify: {$ref: "#/components/schemas/VerifyRequest"}
        export: {$ref: "#/components/schemas/ExportRequest"}
        unexport: {$ref: "#/components/schemas/UnexportRequest"}
        repair: {$ref: "#/components/schemas/RepairRequest"}
        calibrate: {$ref: "#/components/schemas/CalibrateRequest"}
    JobStatus:
      type: object
      additionalProperties: false
      properties:
        job_id: {type: string}
        owner: {type: string, description: "The client whose job_id this is. It differs from submitted_by if another client has repeated the same command."}
        attempt: {type: integer, minimum: 0, description: "Counts the attempts of the owner's job_id, from 1."}
        is_unchanged: {type: boolean, description: "The attempt has found the result of an earlier one current, and has kept it."}
        kind: {type: string, description: "Name of the field that is set in JobRequest.kind."}
        state: {type: string, enum: [queued, running, succeeded, failed, cancelled]}
        request: {$ref: "#/components/schemas/JobRequest"}
        error: {$ref: "#/components/schemas/Error"}
        submitted_unix_ms: {type: integer, format: int64}
        elapsed_seconds: {type: number, description: "From submission, queueing included."}
        phase: {type: string}
        progress: {type: number, description: "In [0, 1]. For a sort, the share of its predicted time that has passed. Only a failover lowers it."}
        remaining_seconds: {type: number}
        deadline_at_risk: {type: boolean}
        record_count: {type: integer, format: int64, minimum: 0}
        checksum: {type: string, description: "valsort's hex. Empty if unknown."}
        dropped_record_count: {type: integer, format: int64, minimum: 0, description: "Of a sort with unique or filter, whose record_count and checksum are then those of the output."}
        input_record_count: {type: integer, format: int64, minimum: 0, description: "What a sort or a join reads."}
        left: {$ref: "#/components/schemas/JoinSideCounts"}
        right: {$ref: "#/components/schemas/JoinSideCounts"}
        unmatched_keys: {$ref: "#/components/schemas/UnmatchedKeys"}
        export_directories: {type: array, items: {type: string}, description: "Of an unexport; at most 1,000."}
        recovery_round_count: {type: integer, minimum: 0}
        phases: {type: object, additionalProperties: {type: number}}
        nodes: {type: array, items: {$ref: "#/components/schemas/JobNodeStatus"}}
        events: {type: array, items: {$ref: "#/components/schemas/JobEvent"}}
        counters: {type: object, additionalProperties: {type: integer, format: int64, minimum: 0}}
        bottleneck: {type: string, description: "disk, link, uplink, cpu, or the disk that holds most of an uneven input. Empty while all are nearly idle."}
        stragglers:
          type: array
          items: {type: string}
          description: "Disks and nodes that are much slower than their peers, slowest first."
        utilization: {type: array, items: {$ref: "#/components/schemas/UtilizationSample"}}
        skipped: {$ref: "#/components/schemas/SkippedPaths"}
        prediction: {$ref: "#/components/schemas/Prediction"}
        reserve_bytes: {type: integer, format: int64, minimum: 0, description: "What the job has of each worker's memory reserve. Zero if it has the main memory, or none."}
        lateness_seconds: {type: number, description: "How long after its deadline the job has ended, or is expected to end. Otherwise zero."}
        compression_gain: {$ref: "#/components/schemas/CompressionGain"}
        remaining_is_lower_bound: {type: boolean, description: "remaining_seconds lacks a wait or a job of unknown duration."}
        record_size: {type: integer, minimum: 0, description: "Zero if unknown."}
        submitted_by: {type: string, description: "The client's name. Empty for an automatic repair, and for a job of release 0.3.0."}
        is_upload_complete: {type: boolean, description: "A client of the put has requested the commit, so the job accepts no other records."}
        advice: {type: string, description: "Of a failed job: what to do next."}
        slowdowns: {type: array, items: {$ref: "#/components/schemas/Slowdown"}}
        breakdown: {$ref: "#/components/schemas/SortBreakdown"}
    SortBreakdown:
      description: "Where the time of a sort has gone; see monitoring.md. The five durations from queued_seconds on add up to elapsed_seconds."
      type: object
      additionalProperties: false
      properties:
        limit_seconds: {type: number, description: "The largest of limits, or zero if the disks are not calibrated."}
        limits: {type: array, items: {$ref: "#/components/schemas/ResourceLimit"}}
        rounds: {type: array, items: {$ref: "#/components/schemas/RoundBreakdown"}}
        queued_seconds: {type: number}
        kept_round_seconds: {type: number}
        discarded_round_seconds: {type: number}
        between_rounds_seconds: {type: number}
        before_commit_seconds: {type: number}
        tail_seconds: {type: number}
        before_commit_shares: {$ref: "#/components/schemas/TimeShares"}
        bytes_per_input_byte: {$ref: "#/components/schemas/ByteFactors"}
        is_incomplete: {type: boolean, description: "The leader has changed, so some measurements are missing."}
    ResourceLimit:
      description: "The least time that one resource needs for its bytes, at the calibrated rate of the whole cluster."
      type: object
      additionalProperties: false
      properties:
        resource: {type: string, enum: [disks, links, uplinks]}
        seconds: {type: number}
        bytes_per_second: {type: number}
        input_bytes: {type: integer, format: int64, minimum: 0}
        overflow_bytes: {type: integer, format: int64, minimum: 0}
        output_bytes: {type: integer, format: int64, minimum: 0}
    ByteFactors:
      description: "Bytes per byte of the input."
      type: object
      additionalProperties: false
      properties:
        disk_read: {type: number}
        disk_written: {type: number}
        links: {type: number}
        uplinks: {type: number}
        stored_parity: {type: number}
    RoundBreakdown:
      description: "Times are seconds since the job's submission. Nothing was measured before resumed_seconds."
      type: object
      additionalProperties: false
      properties:
        number: {type: integer, format: int64, minimum: 0}
        kind: {type: string, enum: [direct, distribution, merge]}
        outcome: {type: string, enum: [running, complete, truncated, discarded]}
        reason: {type: string}
        start_seconds: {type: number}
        end_seconds: {type: number}
        resumed_seconds: {type: number}
        rebuilt_input_bytes: {type: integer, format: int64, minimum: 0}
        worker_count: {type: integer, format: int64, minimum: 0}
        phases: {type: array, items: {$ref: "#/components/schemas/PhaseBreakdown"}}
        timelines: {type: array, items: {$ref: "#/components/schemas/WorkerTimeline"}}
    PhaseBreakdown:
      description: "When so many workers had ended the phase, in seconds since the job's submission. A time that is unknown or has not come is absent."
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        start_seconds: {type: number}
        first_seconds: {type: number}
        half_seconds: {type: number}
        ninety_percent_seconds: {type: number}
        all_seconds: {type: number}
        shares: {$ref: "#/components/schemas/TimeShares"}
        tail_workers: {type: array, items: {$ref: "#/components/schemas/TailWorker"}}
        late_worker_count: {type: integer, format: int64, minimum: 0}
    TimeShares:
      description: "Means over workers and time, each in [0, 1]. waiting_for divides waiting by its causes."
      type: object
      additionalProperties: false
      properties:
        cpu: {type: number}
        disks: {type: number}
        links: {type: number}
        uplinks: {type: number}
        waiting: {type: number}
        waiting_for: {type: object, additionalProperties: {type: number}}
    TailWorker:
      description: "A worker that has ended a phase late, has left during it, or has held up the others."
      type: object
      additionalProperties: false
      properties:
        worker: {type: string}
        cause: {type: string, enum: [unknown, fault, slow_disk, slow_link, slow_cpu, more_work, waiting]}
        evidence: {type: string}
        lag_seconds: {type: number}
    WorkerTimeline:
      description: "Milliseconds since the job's submission: the end of each phase that the worker has ended, and when it left the round. Zero means unknown, or never."
      type: object
      additionalProperties: false
      properties:
        worker: {type: string}
        end_ms: {type: array, items: {type: integer, minimum: 0}}
        left_ms: {type: integer, format: int64, minimum: 0}
    Slowdown:
      description: "An interval, in seconds since the job's submission, in which a disk, link or CPU was a straggler."
      type: object
      additionalProperties: false
      properties:
        resource: {type: string}
        description: {type: string}
        start_seconds: {type: number}
        end_seconds: {type: number}
        mean_bytes_per_second: {type: number, description: The mean rate of the resource over the interval.}
    SkippedPaths:
      description: "What put or import leaves out because its name begins with _ or a dot."
      type: object
      additionalProperties: false
      properties:
        path_count: {type: integer, format: int64, minimum: 0}
        paths: {type: array, items: {type: string}, description: "At most 100, with markers such as _SUCCESS last."}
    JobList:
      type: object
      additionalProperties: false
      properties:
        jobs:
          type: array
          items: {$ref: "#/components/schemas/JobStatus"}
          description: "Without nodes, events, utilization, slowdowns and breakdown."
    CompressionGain:
      description: "What compressed input and output would have taken, as parts of what a sort with plain output has taken."
      type: object
      additionalProperties: false
      properties:
        size_fraction: {type: number, description: "Of the output, from a sample of it."}
        time_fraction: {type: number, description: "By the cost model."}
    Prediction:
      type: object
      additionalProperties: false
      properties:
        seconds: {type: number}
        two_pass_seconds: {type: number}
        phases: {type: array, items: {$ref: "#/components/schemas/PlanPhase"}}
        bottleneck: {type: string}
        node_count: {type: integer, minimum: 0}
        runs_per_node: {type: integer, minimum: 0}
        spilled_bytes_per_node: {type: integer, format: int64, minimum: 0}
        reserved_bytes_per_node: {type: integer, format: int64, minimum: 0}
        is_rack_local: {type: boolean, description: "The uplinks would delay the sort, so its parity stays inside the racks."}
        exchange_route: {type: string, enum: [automatic, direct, deferred, grouped]}
        needed_core_count: {type: integer, minimum: 0, description: "Only from the command `plan`."}
        spare_bytes_per_node: {type: integer, format: int64, description: "Only from `plan --disk-capacity`."}
        exchange_reason: {type: string, description: "Why the planner has chosen exchange_route."}
        exchange_options:
          description: "The exchanges that fit in the workers' memory."
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              exchange_route: {type: string, enum: [direct, deferred, grouped]}
              seconds: {type: number}
              seconds_with_loss: {type: number, description: "If a machine is lost at the worst moment. Zero if the input does not survive that."}
    PutAllocationRequest:
      description: "An empty request keeps the put job alive."
      type: object
      additionalProperties: false
      properties:
        record_counts: {type: array, items: {type: integer, format: int64, minimum: 0}}
    PutAllocation:
      type: object
      additionalProperties: false
      properties:
        dataset_id: {$ref: "#/components/schemas/Id"}
        files: {type: array, items: {$ref: "#/components/schemas/DataFile"}}
        worker_addresses: {type: object, additionalProperties: {type: string}}
        preferred_record_count:
          type: integer
          format: int64
          minimum: 0
          description: "The file size that spreads expected_bytes evenly over nodes and disks."
    PutCommitRequest:
      type: object
      additionalProperties: false
      properties:
        files:
          type: array
          items: {$ref: "#/components/schemas/DataFile"}
          description: "In input order, with the replicas that were synced."
        tally: {$ref: "#/components/schemas/Tally"}
        skipped: {$ref: "#/components/schemas/SkippedPaths"}
        source_fingerprint: {$ref: "#/components/schemas/Id"}
        copied_files: {type: array, items: {$ref: "#/components/schemas/CopiedFile"}}
    DatasetList:
      type: object
      additionalProperties: false
      properties:
        datasets: {type: array, items: {$ref: "#/components/schemas/DatasetStatus"}}
    Manifest:
      description: "The dataset is the concatenation of the partitions, which defines each record's ordinal."
      type: object
      additionalProperties: false
      properties:
        header: {$ref: "#/components/schemas/DatasetHeader"}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        parity_groups: {type: array, items: {$ref: "#/components/schemas/ParityGroup"}}
        contained_job_ids: {type: array, items: {type: string}, description: "The requested IDs of the sorts whose records the dataset has."}
        filter: {$ref: "#/components/schemas/SortFilter"}
        join: {$ref: "#/components/schemas/JoinOptions", description: "Present if a join has written the dataset."}
        input_ordinal_hash: {$ref: "#/components/schemas/Id", description: "Of the order of the input, if unique has dropped records."}
        equivalent_ordinal_hashes:
          type: array
          items: {$ref: "#/components/schemas/Id"}
          description: Of the sort's input, and of the inputs from which sorts by the same key have produced it.
        has_mirrors: {type: boolean, description: "The imported replicas of a file are separate copies, whatever their inode and ctime."}
        source_files: {type: array, items: {$ref: "#/components/schemas/SourceFiles"}}
        copied_files: {type: array, items: {$ref: "#/components/schemas/CopiedFile"}}
    CopiedFile:
      description: A user's file that a put or an import with parity has copied. Errors name it. Lists are in input order.
      type: object
      additionalProperties: false
      properties:
        path: {type: string}
        worker: {type: string, description: "Empty for a put."}
        record_count: {type: integer, format: int64, minimum: 0}
    SourceFiles:
      description: The files that an import with parity has listed on one disk.
      type: object
      additionalProperties: false
      properties:
        worker: {type: string}
        disk_id: {$ref: "#/components/schemas/Id"}
        fingerprints: {$ref: "#/components/schemas/HexBytes"}
        path_fingerprints: {$ref: "#/components/schemas/HexBytes"}
        content_fingerprints: {$ref: "#/components/schemas/HexBytes"}
        import_root: {$ref: "#/components/schemas/HexBytes"}
    ParityGroup:
      description: "Rows of a Reed-Solomon code that share their parity files; see storage-format.md."
      type: object
      additionalProperties: false
      properties:
        columns: {type: array, items: {$ref: "#/components/schemas/ParityColumn"}}
        is_unverified: {type: boolean, description: "Release 0.4.0 or 0.4.1 may have computed it wrongly. A repair replaces it."}
        files: {type: array, items: {$ref: "#/components/schemas/DataFile"}}
    ParityColumn:
      type: object
      additionalProperties: false
      properties:
        file_ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
        file_numbers: {type: array, items: {type: integer, minimum: 0}}
        unit_indexes: {type: array, items: {type: integer, minimum: 0}}
    DatasetLayout:
      description: "A manifest for other programs: hosts and paths in place of worker names and file IDs."
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        dataset_id: {$ref: "#/components/schemas/Id"}
        record_size: {type: integer, minimum: 0}
        schema: {$ref: "#/components/schemas/Schema"}
        record_count: {type: integer, format: int64, minimum: 0}
        checksum: {type: string, description: "valsort's hex. Empty if unknown."}
        key: {type: array, items: {$ref: "#/components/schemas/KeyField"}}
        replica_count: {type: integer, minimum: 0}
        created_unix_ms: {type: integer, format: int64}
        group_prefix: {type: integer, minimum: 0, description: "Unless zero, records whose first group_prefix key fields are equal lie in one partition."}
        unique: {$ref: "#/components/schemas/UniqueMode"}
        format_version: {type: integer, minimum: 0, description: "From 2 on, key fields have types. From 3 on, a stripe inside a partition may be short."}
        partitions: {type: array, items: {$ref: "#/components/schemas/PartitionLayout"}}
        parity_count: {type: integer, minimum: 0}
        parity_files: {type: array, items: {$ref: "#/components/schemas/FileLayout"}}
    ExpireRequest:
      description: >-
        Removes the datasets whose name starts with `prefix` and that are older than `older_than_seconds`, except for
        the `keep_count` newest datasets with that prefix and the `keep_count` last by name.
      type: object
      additionalProperties: false
      properties:
        prefix: {type: string}
        older_than_seconds: {type: number}
        keep_count: {type: integer, minimum: 0}
        dry_run: {type: boolean}
        request_id: {$ref: "#/components/schemas/Id", description: "Random. A request that is sent again with it removes nothing, and gets the first one's result."}
    ExpireResult:
      type: object
      additionalProperties: false
      properties:
        removed: {type: array, items: {type: string}}
    ReadLease:
      description: >-
        Pins one generation of a dataset against deletion until the lease is released or not renewed in time.
      type: object
      additionalProperties: false
      properties:
        lease_id: {$ref: "#/components/schemas/Id"}
        ttl_seconds: {type: number}
        manifest: {$ref: "#/components/schemas/Manifest"}
        worker_addresses: {type: object, additionalProperties: {type: string}, description: "Live workers only."}
    NodeList:
      type: object
      additionalProperties: false
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        coordinator_version: {type: string}
        is_measuring_network: {type: boolean, description: The links of workers that have just started are being measured.}
    Health:
      type: object
      additionalProperties: false
      properties:
        role: {type: string, enum: [standby, leader]}
    ClientStatus:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        role: {type: string, description: "Of the newest token, or empty."}
        created_unix_ms: {type: integer}
        revoked_unix_ms: {type: integer, description: It is below created_unix_ms exactly if the newest token is valid.}
        postdated_unix_ms:
          description: The creation times of single tokens that release 0.5.0 has revoked.
          type: array
          items: {type: integer}
        read_prefixes: {type: array, items: {type: string}}
        write_prefixes: {type: array, items: {type: string}}
        max_priority: {type: integer, description: Absent if the token may use any priority.}
    LeaseUpdate:
      type: object
      additionalProperties: false
      properties:
        reads: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/ReadTotal"}}
        placement_version:
          type: integer
          description: >-
            Renewal: that of the reader's manifest. The answer has the manifest if files have moved since, and the lease
            stops keeping them at their earlier locations.
        needs_manifest: {type: boolean, description: "Renewal: the answer has the manifest in any case."}
    ReadTotal:
      type: object
      additionalProperties: false
      description: What the client has delivered since it acquired the lease, for the audit log.
      properties:
        local_user: {type: string}
        record_count: {type: integer, minimum: 0}
        byte_count: {type: integer, minimum: 0}
    ClientList:
      type: object
      additionalProperties: false
      properties:
        clients: {type: array, items: {$ref: "#/components/schemas/ClientStatus"}}
    RevokeRequest:
      type: object
      additionalProperties: false
      properties:
        unix_ms: {type: integer, description: Ignored.}
    CreateTokenRequest:
      type: object
      additionalProperties: false
      required: [role]
      properties:
        role: {enum: [monitor, reader, writer]}
        read_prefixes: {type: array, items: {type: string}}
        write_prefixes: {type: array, items: {type: string}}
        max_priority: {type: integer}
    CreatedToken:
      type: object
      additionalProperties: false
      properties:
        claims: {type: string, description: The token without its secret.}
    AdoptRequest:
      type: object
      additionalProperties: false
      required: [worker_count]
      properties:
        worker_count: {type: integer, description: It includes the workers that are down.}
    CatalogStatus:
      type: object
      additionalProperties: false
      properties:
        is_unconfirmed: {type: boolean, description: "The catalog was restored, and needs `catalog adopt`."}
        refused_workers:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              process_id: {type: integer}
              reason: {type: string}
    CoordinatorList:
      type: object
      additionalProperties: false
      properties:
        api_addresses: {type: array, items: {type: string}}
    SortRequest:
      type: object
      additionalProperties: false
      properties:
        input: {type: string}
        inputs: {type: array, maxItems: 1000, items: {type: string}, description: "Instead of input: several datasets, in input order."}
        output: {type: string}
        key: {type: array, items: {$ref: "#/components/schemas/KeyField"}, description: "Default: the key of the sorted inputs, or without any, offset 0 and length 10."}
        group_prefix: {type: integer, minimum: 0, description: "Unless zero, records whose first group_prefix key fields are equal lie in one partition. Default: that of the sorted inputs."}
        schema: {$ref: "#/components/schemas/Schema", description: "Default: that of the inputs."}
        partition_like: {type: string, description: "The output gets the partition bounds and the workers of this dataset."}
        unique: {$ref: "#/components/schemas/UniqueMode"}
        filter: {$ref: "#/components/schemas/RecordFilter"}
        replica_count: {type: integer, minimum: 0, description: "Default: parity from five failure domains on, otherwise 2; the input's count if that is safer."}
        replace: {type: boolean}
        parity: {type: boolean, description: "One copy with Reed-Solomon parity. Excludes replica_count."}
        exchange_route: {type: string, enum: [automatic, direct, two_hop, deferred, grouped], description: "Default: automatic. two_hop is like grouped, but the sort is direct instead of refused if memory or space do not suffice."}
        compress: {type: boolean, description: "Stores the output compressed. Default: whether all inputs with records are compressed."}
        allow_empty: {type: boolean, description: "Accepts a result without records under replace."}
    JoinRequest:
      description: "Both inputs must be sorted by alike keys."
      type: object
      additionalProperties: false
      properties:
        left: {type: string}
        right: {type: string}
        output: {type: string}
        options: {$ref: "#/components/schemas/JoinOptions"}
        filter: {$ref: "#/components/schemas/RecordFilter", description: "Only a condition and fields, of the joined records."}
        replica_count: {type: integer, minimum: 0, description: "Default: as for a sort."}
        parity: {type: boolean, description: "One copy with Reed-Solomon parity. Excludes replica_count."}
        replace: {type: boolean}
        allow_empty: {type: boolean, description: "Accepts a result without records under replace."}
        compress: {type: boolean, description: "Stores the output compressed. Default: whether all inputs with records are compressed."}
    JoinOptions:
      type: object
      additionalProperties: false
      properties:
        type: {type: string, enum: [inner, left, right, full, left_only, right_only]}
        key_prefix: {type: integer, minimum: 0, description: "The number of leading key fields to compare. Default: all."}
    JoinSideCounts:
      description: "Of one input of a join that has read it, whatever the type and the filter."
      type: object
      additionalProperties: false
      properties:
        record_count: {type: integer, format: int64, minimum: 0}
        unmatched_count: {type: integer, format: int64, minimum: 0, description: "The other side has no record with their key."}
    GenerateRequest:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        record_count: {type: integer, format: int64, minimum: 0}
        record_size: {type: integer, minimum: 0}
        schema: {$ref: "#/components/schemas/Schema"}
        distribution: {type: string}
        seed: {type: integer, format: int64, minimum: 0}
        replica_count: {type: integer, minimum: 0}
        replace: {type: boolean}
        parity: {type: boolean, description: "One copy with Reed-Solomon parity. Excludes replica_count."}
        compress: {type: boolean, description: "Stores the dataset compressed."}
        allow_empty: {type: boolean, description: "Accepts a result without records under replace."}
    PutRequest:
      description: >-
        The client allocates files with PutAllocationRequest, writes them to the workers, and sends PutCommitRequest.
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        record_size: {type: integer, minimum: 0}
        schema: {$ref: "#/components/schemas/Schema"}
        replica_count: {type: integer, minimum: 0}
        replace: {type: boolean}
        parity: {type: boolean, description: "One copy with Reed-Solomon parity. Excludes replica_count."}
        expected_bytes: {type: integer, format: int64, minimum: 0, description: "Zero if unknown."}
        source_paths: {type: array, items: {type: string}, description: "The client's paths in input order."}
        source_fingerprint: {$ref: "#/components/schemas/Id", description: "If it differs from the commit's, a repeated job is outdated."}
        compress: {type: boolean, description: "The client writes compressed files."}
        allow_empty: {type: boolean, description: "Accepts a result without records under replace."}
    ImportRequest:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        glob: {type: string}
        globs: {type: array, maxItems: 1000, items: {type: string}, description: "Instead of glob: several patterns, in input order."}
        record_size: {type: integer, minimum: 0}
        schema: {$ref: "#/components/schemas/Schema"}
        replica_count: {type: integer, minimum: 0}
        replace: {type: boolean}
        expected_record_count: {type: integer, format: int64, minimum: 0}
        expected_file_count: {type: integer, format: int64, minimum: 0}
        parity: {type: boolean, description: "Copies the records into a dataset with Reed-Solomon parity. Excludes replica_count."}
        mode: {type: string, enum: [local, shared, mirrored]}
        header_bytes: {type: integer, format: int64, minimum: 0}
        trailer_bytes: {type: integer, format: int64, minimum: 0}
        workers: {type: array, items: {type: string}, description: "Default: all workers."}
        record_format: {type: string, enum: [auto_detect, binary, lines]}
        format: {type: string, enum: [by_extension, records, csv, parquet], description: "Files in CSV, Parquet, gzip or zstd need `parity`."}
        compress: {type: boolean, description: "Stores the copies compressed. Needs parity."}
        allow_empty: {type: boolean, description: "Accepts empty files under expected_file_count, and under replace."}
    VerifyRequest:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        input: {type: string}
        inputs: {type: array, maxItems: 1000, items: {type: string}, description: "Instead of input: the datasets that were sorted together."}
        key:
          type: array
          items: {$ref: "#/components/schemas/KeyField"}
          description: "The order to check. Default: the key that the dataset was sorted by, if any."
    ExportRequest:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        directory:
          type: string
          description: "A relative directory is resolved below the export roots of each worker. It may also be s3://BUCKET/PATH."
        replace: {type: boolean, description: "Replaces a completed export, once the new files have been written."}
        format: {type: string, enum: [by_extension, records, csv, parquet], description: "Default: records."}
        compression: {type: string, enum: [uncompressed, gzip, zstd]}
    UnexportRequest:
      type: object
      additionalProperties: false
      properties:
        directory: {type: string}
        older_than_seconds: {type: number, description: "Selects every export of at least this age in or below the directory."}
        dry_run: {type: boolean}
    RepairRequest:
      type: object
      additionalProperties: false
      properties:
        scrub:
          type: boolean
          description: "Also reads every managed replica, to find corruption that no reader has met yet."
        datasets:
          type: array
          items:
            type: string
          description: "Repairs only the datasets with these names. Empty means all."
    CalibrateRequest:
      type: object
      additionalProperties: false
    JobNodeStatus:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        scanned_record_count: {type: integer, format: int64, minimum: 0, description: In the running round of a sort.}
        output_record_count: {type: integer, format: int64, minimum: 0}
        run_count: {type: integer, minimum: 0}
        peak_rss_bytes: {type: integer, format: int64, minimum: 0}
        disks: {type: array, items: {$ref: "#/components/schemas/DiskUsage"}}
        link_bytes_sent: {type: integer, format: int64, minimum: 0}
        link_bytes_received: {type: integer, format: int64, minimum: 0}
        cpu_seconds: {type: number}
        spilled_bytes: {type: integer, format: int64, minimum: 0}
        stage_times: {type: array, items: {$ref: "#/components/schemas/StageTime"}}
    JobEvent:
      type: object
      additionalProperties: false
      properties:
        elapsed_seconds: {type: number}
        kind: {type: string, description: "The name of the counter that the event increments, such as worker_lost."}
        message: {type: string}
        omitted_event_count:
          type: integer
          minimum: 0
          description: "A job keeps its first 50 and its latest 50 events. This many are missing between the previous event and this one."
    UtilizationSample:
      description: "Mean utilization of the cluster, each in [0, 1]."
      type: object
      additionalProperties: false
      properties:
        elapsed_seconds: {type: number}
        disk: {type: number}
        link: {type: number}
        uplink: {type: number, description: Of the busiest rack.}
        cpu: {type: number}
    PlanPhase:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        seconds: {type: number}
        bottleneck: {type: string, description: "disk, link, uplink, cpu, or the disk that holds most of an uneven input."}
        disk_bytes_per_node: {type: integer, format: int64, minimum: 0, description: "Of input, runs, output and its parity."}
    DataFile:
      description: "The unit of replication: bytes that are identical in all replicas."
      type: object
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/Id", description: "Random, and never reused for other content."}
        record_count: {type: integer, format: int64, minimum: 0}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        frames: {$ref: "#/components/schemas/FrameLayout"}
    FrameLayout:
      description: "How a compressed file holds its records. A plain file has none."
      type: object
      additionalProperties: false
      properties:
        frame_record_count: {type: integer, minimum: 0}
        stored_size: {type: integer, format: int64, minimum: 0, description: "The size of the file in bytes."}
    Tally:
      description: "Order-independent summary of a multiset of records."
      type: object
      additionalProperties: false
      properties:
        record_count: {type: integer, format: int64, minimum: 0}
        checksum_low:
          $ref: "#/components/schemas/Id"
          description: "128-bit sum of the CRC-32 of each record, as valsort computes it."
        checksum_high: {$ref: "#/components/schemas/Id"}
        ordinal_hash:
          $ref: "#/components/schemas/Id"
          description: "Sum of mix(ordinal, CRC-32). Zero where records have no ordinals."
    DatasetStatus:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        health: {type: string, enum: [healthy, degraded, unavailable]}
        record_count: {type: integer, format: int64, minimum: 0}
        record_size: {type: integer, minimum: 0}
        checksum: {type: string}
        key: {type: array, items: {$ref: "#/components/schemas/KeyField"}}
        replica_count: {type: integer, minimum: 0}
        partition_count: {type: integer, minimum: 0}
        created_unix_ms: {type: integer, format: int64}
        dataset_id: {$ref: "#/components/schemas/Id"}
        parity_count: {type: integer, minimum: 0, description: "Zero if the dataset has only replicas."}
        survives_rack_loss:
          type: boolean
          description: Whether any one rack can be lost without losing a record. Absent with fewer than two racks.
        stored_bytes: {type: integer, format: int64, minimum: 0, description: "Of the data files, without replicas, parity and key indexes."}
        is_compressed: {type: boolean}
        is_checking: {type: boolean, description: "The health and the tolerated losses are the last known ones, and are being updated."}
        tolerated_loss_count:
          type: integer
          minimum: 0
          description: "The number of further failure domains that can be lost without losing a record."
    DatasetHeader:
      type: object
      additionalProperties: false
      properties:
        format_version: {type: integer, minimum: 0}
        name: {type: string}
        dataset_id: {$ref: "#/components/schemas/Id", description: "Random. Identifies immutable content."}
        placement_version: {type: integer, format: int64, minimum: 0, description: "Incremented when replicas move."}
        record_size: {type: integer, minimum: 0}
        schema: {$ref: "#/components/schemas/Schema"}
        tally: {$ref: "#/components/schemas/Tally"}
        has_checksum: {type: boolean, description: "False for imported data, which is registered without being read."}
        key:
          type: array
          items: {$ref: "#/components/schemas/KeyField"}
          description: "Empty unless the dataset is sorted."
        group_prefix: {type: integer, minimum: 0, description: "Unless zero, records whose first group_prefix key fields are equal lie in one partition."}
        unique: {$ref: "#/components/schemas/UniqueMode"}
        dropped_tally: {$ref: "#/components/schemas/Tally", description: "Of the input records that unique has dropped."}
        replica_count: {type: integer, minimum: 0}
        created_unix_ms: {type: integer, format: int64}
        job_id: {type: string}
        requested_job_id: {type: string, description: "The job ID in the request, which all attempts of a job share. Empty in datasets of release 0.4.1 and earlier."}
        command_fingerprint: {$ref: "#/components/schemas/Id"}
        source_fingerprints: {type: object, additionalProperties: {$ref: "#/components/schemas/Id"}}
        parity_count: {type: integer, minimum: 0}
        parity_unit_record_count: {type: integer, format: int64, minimum: 0}
        keeps_rack_protection: {type: boolean, description: "It, or a dataset that it has replaced, survived the loss of a rack, so it crosses racks even if that takes more space."}
        had_balanced_racks: {type: boolean, description: "It was published or repaired while most workers had a rack."}
    KeyIndex:
      description: "Every stride_record_count-th key of consecutive records of a sorted partition."
      type: object
      additionalProperties: false
      properties:
        first_record: {type: integer, format: int64, minimum: 0}
        record_count: {type: integer, format: int64, minimum: 0}
        stride_record_count: {type: integer, format: int64, minimum: 0}
        first_key: {type: string, description: "Key fields of the first record, concatenated."}
        file: {$ref: "#/components/schemas/DataFile"}
    Partition:
      description: "A consecutive part of a dataset. In a sorted dataset it is one sort-key range."
      type: object
      additionalProperties: false
      properties:
        assigned_worker: {type: string, description: "The worker of a partition without files."}
        is_corrupt: {type: boolean}
        has_wrong_parity: {type: boolean, description: "Unverified parity cannot give its files."}
        key_indexes: {type: array, items: {$ref: "#/components/schemas/KeyIndex"}}
        files:
          type: array
          items: {$ref: "#/components/schemas/DataFile"}
          description: "If stripe_file_indexes is empty, the partition is the concatenation of these files."
        stripe_record_count:
          type: integer
          format: int64
          minimum: 0
          description: >-
            Otherwise stripe i is the next stripe_record_count records of files[stripe_file_indexes[i]], or all that
            remain in that file if they are fewer. From manifest version 3 on, that can also happen before the last stripe.
        stripe_file_indexes: {type: array, items: {type: integer, minimum: 0}}
        tally: {$ref: "#/components/schemas/Tally", description: "Only record_count is known for imported data."}
        lower_key: {type: string, description: "Hex. With partition_like, the first group_prefix key fields of the lower bound."}
        first_key:
          $ref: "#/components/schemas/HexBytes"
          description: "Key fields of the first and last record, concatenated. Empty unless sorted."
        last_key: {$ref: "#/components/schemas/HexBytes"}
    KeyField:
      type: object
      additionalProperties: false
      properties:
        offset: {type: integer, minimum: 0}
        length: {type: integer, minimum: 0}
        descending: {type: boolean}
        blanks_first: {type: boolean, description: "A packed, zoned or decimal field of only blanks or zero bytes precedes all numbers."}
        type: {type: string, enum: [bytes, uint_be, uint_le, int_be, int_le, float_be, float_le, packed, zoned, decimal, ebcdic]}
        name: {type: string, description: "A field of the schema. In a request, it can replace offset, length and type."}
    RecordFilter:
      description: "The options of filters.md. In every response, condition and omitted_keys are empty."
      type: object
      additionalProperties: false
      properties:
        condition: {type: string, description: "As for --where."}
        omitted_keys: {type: string, description: "The hex digits of the file of --omit-keys-from, which may have 4 MiB."}
        has_hex_keys: {type: boolean}
        fields: {type: array, items: {type: string}}
        sum_fields: {type: array, items: {type: string}}
        counts_records: {type: boolean}
    SortFilter:
      description: "The filter of the sort that has written a dataset, with the schema and the key of its input."
      type: object
      additionalProperties: false
      properties:
        options: {$ref: "#/components/schemas/RecordFilter"}
        schema: {$ref: "#/components/schemas/Schema"}
        key: {type: array, items: {$ref: "#/components/schemas/KeyField"}}
        input_record_count: {type: integer, minimum: 0}
    UnmatchedKeys:
      description: "The distinct lines of omitted_keys that match no record."
      type: object
      additionalProperties: false
      properties:
        unmatched_count: {type: integer, format: int64, minimum: 0}
        key_count: {type: integer, format: int64, minimum: 0}
        first_line_number: {type: integer, format: int64, minimum: 0}
        is_upper_bound: {type: boolean, description: "A lost worker may have found records for some of them."}
    Schema:
      description: "The names and types of a record's fields. Its record_size must be that of the records."
      type: object
      additionalProperties: false
      properties:
        record_size: {type: integer, minimum: 0}
        encoding: {type: string, description: "Of the fields of type text, such as cp037. Empty for UTF-8."}
        fields: {type: array, items: {$ref: "#/components/schemas/SchemaField"}}
    SchemaField:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        offset: {type: integer, minimum: 0}
        length: {type: integer, minimum: 0}
        type: {type: string, enum: [bytes, uint_be, uint_le, int_be, int_le, float_be, float_le, packed, zoned, decimal, ebcdic, text, zoned_leading]}
        scale: {type: integer, description: "The number of digits behind the implied decimal point."}
        overlay: {type: boolean, description: "Another view of bytes that other fields describe. It is not a default column."}
        presence: {$ref: "#/components/schemas/Presence"}
        encoding: {type: string, description: "Replaces that of the schema."}
        hex: {type: boolean, description: "The text is a binary value of variable size, as hex digits."}
    Presence:
      description: "The field has a value only where the byte at offset is B, or the letter of its side of a join."
      type: object
      additionalProperties: false
      properties:
        offset: {type: integer, minimum: 0}
        is_right: {type: boolean}
        is_own: {type: boolean, description: "The byte is not that of a join, but only says whether this field is null."}
    UniqueMode:
      description: "Which of the records with one key a sort keeps, in input order."
      type: string
      enum: [keep_all, first, last]
    PartitionLayout:
      description: "The fields have the meaning of those of Partition."
      type: object
      additionalProperties: false
      properties:
        first_ordinal: {type: integer, format: int64, minimum: 0}
        record_count: {type: integer, format: int64, minimum: 0}
        first_key: {$ref: "#/components/schemas/HexBytes"}
        last_key: {$ref: "#/components/schemas/HexBytes"}
        files: {type: array, items: {$ref: "#/components/schemas/FileLayout"}}
        stripe_record_count: {type: integer, format: int64, minimum: 0}
        stripe_file_indexes: {type: array, items: {type: integer, minimum: 0}}
    NodeStatus:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        state: {type: string, enum: [up, down, draining, drained]}
        remaining_datasets: {type: array, items: {type: string}, description: Those whose files a draining worker cannot delete yet.}
        dependent_datasets: {type: array, items: {type: string}, description: Those of them that keep their files on the worker until a repair succeeds.}
        remaining_exports: {type: array, items: {type: string}, description: "The export directories that a draining worker has files of, and `(unknown: REASON)` for each that it cannot read."}
        remaining_jobs: {type: array, items: {type: string}, description: The unfinished jobs that may have written files to a draining worker.}
        is_deleting: {type: boolean, description: A draining worker has not confirmed the latest deletion yet.}
        address: {type: string}
        host: {type: string}
        failure_domain: {type: string}
        rack: {type: string, description: Empty if the worker's configuration has none.}
        hardware: {$ref: "#/components/schemas/NodeHardware"}
        disks: {type: array, items: {$ref: "#/components/schemas/DiskStatus"}}
        usage: {$ref: "#/components/schemas/NodeUsage"}
        disk_utilization:
          type: array
          items: {type: number}
          description: "Over the last few heartbeats, each in [0, 1]."
        link_utilization: {type: number}
        cpu_utilization: {type: number}
        slowness:
          type: string
          description: Unless empty, the link or processor has delayed a sort and has not recovered, so sorts avoid the worker.
        process_id:
          type: integer
          minimum: 0
          description: "Of the worker on its host. Zero until the worker has registered with this leader."
        version: {type: string, description: "The release that the worker ran when it last registered."}
    DiskUsage:
      type: object
      additionalProperties: false
      properties:
        bytes_read: {type: integer, format: int64, minimum: 0}
        bytes_written: {type: integer, format: int64, minimum: 0}
        seek_count: {type: integer, format: int64, minimum: 0}
        busy_seconds: {type: number}
    StageTime:
      type: object
      additionalProperties: false
      properties:
        stage: {type: string}
        busy_seconds: {type: number}
        input_wait_seconds: {type: number}
        output_wait_seconds: {type: number}
        memory_wait_seconds: {type: number}
    Replica:
      type: object
      additionalProperties: false
      properties:
        worker: {type: string}
        disk_index:
          type: integer
          minimum: 0
          description: "Index in the worker's configured disks. For an imported file, the disk whose queue serves it."
        signature: {type: string, description: In a named client's lease or allocation. It permits access on the worker.}
        imported:
          $ref: "#/components/schemas/ImportedFile"
          description: >-
            Absent for a managed replica: DISK/data/<dataset id>/<file id>.dat, with checksums in <file id>.crc.
    FileLayout:
      type: object
      additionalProperties: false
      properties:
        record_count: {type: integer, format: int64, minimum: 0}
        locations: {type: array, items: {$ref: "#/components/schemas/FileLocation"}}
        frames: {$ref: "#/components/schemas/FrameLayout"}
    NodeHardware:
      type: object
      additionalProperties: false
      properties:
        disks: {type: array, items: {$ref: "#/components/schemas/DiskRates"}}
        memory_bytes: {type: integer, format: int64, minimum: 0, description: "The limit for the whole process, less 1 MiB for each disk beyond the fourth."}
        thread_count: {type: integer, minimum: 0}
        uplink_bytes_per_second: {type: number, description: What the whole rack can send to other racks. Zero if not measured.}
        link_bytes_per_second: {type: number}
        uses_tls: {type: boolean, description: "Connections to this node are encrypted."}
    DiskStatus:
      type: object
      additionalProperties: false
      properties:
        directory: {type: string}
        disk_id:
          $ref: "#/components/schemas/Id"
          description: "Random; read from the identity marker in the directory."
        failure: {type: string, description: "Empty while the disk is usable."}
        available_bytes: {type: integer, format: int64, minimum: 0}
        file_system_id:
          $ref: "#/components/schemas/Id"
          description: "Disks with equal values, on one host, share their available bytes."
        current_bytes_per_second: {type: number, description: "The scheduler's running estimate of the transfer rate."}
        total_bytes: {type: integer, format: int64, minimum: 0, description: "The size of the file system."}
        write_failure: {type: string, description: "Not empty if the disk is read-only because a write has failed."}
        is_stalled: {type: boolean, description: "The disk hangs, or is far slower than the worker's others, and gets no new files."}
        is_unresponsive: {type: boolean, description: "The disk is stalled, and a request has run on it for 10 s."}
        scan_failure: {type: string, description: "Not empty if the worker could not read the directory of some dataset."}
    NodeUsage:
      description: >-
        Cumulative counters of one worker: since process start in a heartbeat, since task start in a task report.
      type: object
      additionalProperties: false
      properties:
        disks: {type: array, items: {$ref: "#/components/schemas/DiskUsage"}}
        link_bytes_sent: {type: integer, format: int64, minimum: 0}
        link_bytes_received: {type: integer, format: int64, minimum: 0}
        uplink_bytes_sent: {type: integer, format: int64, minimum: 0}
        uplink_bytes_received: {type: integer, format: int64, minimum: 0}
        cpu_seconds: {type: number}
        peak_rss_bytes: {type: integer, format: int64, minimum: 0}
        blocked_seconds: {type: array, items: {type: number}, description: "The time in which a thread of a sort was blocked on grants, chunks, memory, runs, input and output, in this order."}
        queued_write_bytes: {type: array, items: {type: integer, format: int64, minimum: 0}, description: "For each disk, the writes that are queued or running now."}
    ImportedFile:
      description: "A byte range of a user's file. It is opened read-only and never deleted."
      type: object
      additionalProperties: false
      properties:
        path: {type: string}
        offset: {type: integer, format: int64, minimum: 0, description: "Offset of the data file's first record."}
        size:
          type: integer
          format: int64
          minimum: 0
          description: "Identity of the whole file at import. A change makes the replica unreadable."
        mtime_ns: {type: integer, format: int64}
        etag: {type: string, description: "Only of an object that an import is copying. No manifest has one."}
        inode: {type: integer, format: int64, minimum: 0}
        ctime_ns: {type: integer, format: int64}
        content_fingerprint: {$ref: "#/components/schemas/Id", description: "Only for a file on a tmpfs."}
        is_external: {type: boolean, description: "The file is not on the disk whose queue serves it."}
        lines:
          description: "Absent for binary records. The file may lack the terminator of its last record."
          type: object
          additionalProperties: false
          properties:
            terminator: {type: string, description: "Empty if the last byte of a record may belong to a binary field."}
            inner_break: {type: integer, description: "The byte that text_columns must not contain, or zero."}
            text_columns: {$ref: "#/components/schemas/Id", description: "A bit for each 64th of a record."}
            header_bytes: {type: integer, format: int64, minimum: 0}
            trailer_bytes: {type: integer, format: int64, minimum: 0}
    FileLocation:
      type: object
      additionalProperties: false
      properties:
        worker: {type: string}
        host: {type: string, description: "Host and path are empty for a worker that has not registered."}
        path: {type: string}
        compressed_path: {type: string, description: "Only for a compressed file, whose path cannot be opened."}
        offset:
          type: integer
          format: int64
          minimum: 0
          description: "Byte offset of the data file's first record in `path`."
        missing_terminator:
          $ref: "#/components/schemas/HexBytes"
          description: "The last bytes of the data file's last record, if `path` lacks them."
    DiskRates:
      description: "Measured rates. Zero means not measured."
      type: object
      additionalProperties: false
      properties:
        read_bytes_per_second: {type: number}
        write_bytes_per_second: {type: number}
        seek_seconds: {type: number}
        is_hard_disk: {type: boolean}
        is_duplex: {type: boolean}
