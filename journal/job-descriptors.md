# One descriptor for each kind of job

## Problem

In release 0.5.0, 76 lines of the coordinator tested the kind of a request, in the queue, the scheduler, the runner, the
memory demand, the order of names and the access policy. A new kind had to find each of them, and nothing failed if it
missed one: it then had no input names, for example, and so pinned nothing. `JobRunner` had 1,005 lines with its header,
and five fields for what a job waits for, of whose 32 combinations six were meaningful.

## Options

| Option | Outcome |
| --- | --- |
| Virtual methods on `Job` | Rejected. The access policy, the history and the queue ask about requests that have no `Job`, because their inputs do not exist yet or they have ended |
| A class for each kind, with a registry | Rejected. Most properties depend on the request, such as whether an export deletes files, so nearly every method would take it. Static registration also fails silently in a static library |
| A value that `describe_job()` computes from the request | Chosen. A kind is one function of about ten lines, which sets what differs from the defaults. The switch has no default label, so the compiler reports a kind without one |

Exclusions were a predicate on pairs of kinds. They are now three resources that a job uses shared or exclusively, which
gives the same pairs. The scheduler asks that for pairs of up to 1,000 jobs, so each runner keeps its descriptor.

The defaults describe a job that reads datasets and writes one, is for writers, and starts again after a failover.

## The runner

| Part | Responsibility |
| --- | --- |
| `DatasetPins` | The datasets that the job keeps from deletion |
| `SpaceAdmission` | Whether a job without space waits or is refused |
| `JobReporter` | Phases, events, progress and remaining time |
| `JobWait` | One enumeration instead of the five fields |
| `RepairJobContext`, `ImportJobContext` | The services that only one kind needs, out of `JobContext` |

The methods that end an attempt, and those that a running job calls, have a file each, but remain methods of `JobRunner`:
they all stage the same record, and a class for them would have needed a reference to most of the runner.

The change added about 430 lines, mostly declarations and their contracts, and changed no behaviour. The tests of the
kind that remain concern fields of one request, such as the size of a put's input.
