# Simulating the worker's round

## Problem

The [coordinator's simulation](coordinator-simulation.md) had model workers with a protocol of their own: whole files
instead of chunks, no stealing, no relays, no offload, and markers that a receiver read from its peer's memory. The real
protocol was covered only by tests with real processes, at 10 to 25 s per fault. Rereading multiplies its states by the
number of steps, and adds two ways to recover.

## Options

| Option | Why not, or why |
| --- | --- |
| Extend the model's own protocol with steps | It would test the coordinator against a second implementation, and none of the worker's code |
| Run real workers in one process under a simulated clock | Every thread, socket and file of the pipeline would need an interface |
| Move the worker's decisions into classes without I/O, and simulate only their threads | Chosen |

The simulation now drives `RoundMachine`, `SendMachine`, `ChunkQueue`, `ExchangeSender`, `ExchangeReceiver`,
`GrantScheduler`, `RelayTopology`, the splitters and the cuts. Each thread of a worker is an action that runs with some
probability in each of six substeps per tick. Frames, steal requests and their responses wait in queues, and an update
reaches the exchange later than the state machine, as it does through the event loop. Buffer counts, chunk sizes, disk
rates and memory differ for each member and round.

Still modelled, and so not covered: the glue of `ExchangeSession` and `ExchangeHops` (about 100 lines of the model mirror
it), expiring grants, reconnects within a round, and the run store.

A model merge trusts its limit, and compares each record that it outputs with the sorted input. A wrong marker is
therefore reported at the step where it does harm, and not as a failed proof at the end. Two properties are about
resources, not records:

- A scan with all its memory must not overlap a merge, unless the round has reserved both.
- Three in ten sealed merges stand still until all other members have sealed. A scan that waits for its own member's merge
  then deadlocks, which turns a delay into a violation.

A history takes 1.2 ms of CPU, as before.

## Does it detect bugs?

Eighteen bugs were put in one at a time. The table has the first failing seed of 10,000 for each route; a dash passed.
The first three rows are the two defects of release 0.2.0: an adopter that had sealed resent only after its own merge, and
a scan and a merge could claim the same memory because an update reached the exchange late.

| Bug | Direct | Two-hop | Rereading | Violation |
| --- | --- | --- | --- | --- |
| A sealed adopter scans only after its merge | 184 | 269 | 595 | No progress |
| A scan takes all its memory during the merge | 98 | 9 | - | Memory |
| The merge starts during a scan with all its memory | 140 | 328 | - | Memory |
| The limit rises before the step's pages are sorted | 1 | 5 | 1 | A record is passed |
| Steps still complete after a truncation | - | - | 65 | The proof fails |
| The limit is one cut too high | - | - | 1 | A record is passed |
| A lost relay is ignored | - | 8 | - | A record is passed |
| An owner serves a thief of another epoch | - | - | 3472 | A record is passed |
| A marker is sent during a steal request | 2 | 2 | 2 | A scan ends early |
| A new epoch does not open the steps of waiting reads | - | - | 27 | No progress |
| The chunks of a lost thief are not taken back | 101 | 8 | 19 | A record is passed |
| A marker of a later epoch counts | - | 3742 | 15 | A record is passed |
| A marker counts before its last page | 1 | 1 | 1 | A record is passed |
| The coordinator takes the merge phase for the seal | - | - | 9 | A record is passed |
| The truncation is not sent | - | - | 9 | A record is passed |
| A truncated range counts as whole | - | - | 65 | The proof fails |
| A departure is sent but not committed | 23 | 19 | 8 | An update contradicts an earlier one |
| A disk enters the next step during a first read | - | - | - | None |

**The first version missed the thief of another epoch.** That race needs an owner that refuses a thief and later serves it.
With constant disk rates a refusal was final. Thieves now report a random rate with each request.

The last bug needs a stolen first read with the very first cut, in a later epoch, before any receiver has completed the
first pass. `SendMachineTest` covers it directly.

The simulation found no bug in the unmodified state machines. Seeds 1,000,000 to 1,099,999 pass on each of the three routes.

## A mistake in the directed tests

With the new workers, two older tests that stop in the phase `sync` failed for 7 and 10% of 200 other seeds, because a round
could now end between two ticks. They passed with the fixed seed, and would have failed after any change to the sequence of
random numbers. A sync now lasts at least one tick. All directed tests of the simulation then passed with 300 seeds.
