# Thread pools, and the path of a send

## Thread pools

Release 0.2.0 had four implementations. Two remain.

| Implementation | Now |
| --- | --- |
| The network's transfer pool | Replaced by [shards](event-loop-shards.md) |
| The HTTP server's | An adapter of `ThreadPool`, which got an idle timeout. Without one, peak memory [varied by 76 MiB](http-api.md); with it, the same test grows by 160 to 162 MiB in eight runs, as before |
| `ThreadPool` | Stays |
| The threads of `DiskDispatcher` | Stay. They take requests in the order of the head, not of submission, and only when the head is free. They are detached, because one that hangs in the kernel must not block a shutdown |

The users of `ThreadPool` were checked for sharing, and each keeps its own instance. All but the HTTP server's have no thread while idle.

| Instance | Threads | Why it is separate |
| --- | --- | --- |
| Commits | 4 per disk | A hung disk must not take the threads of the others |
| Peers' requests | 2 per disk | The same; and a read must not wait behind syncs |
| Dataset commands | 1 | They must apply in order |
| Probes of silent peers | 1 | It must run while the others are blocked |
| Name lookups | A few per process | `getaddrinfo` cannot be cancelled, so the process exits without joining them |

## The path of a send

A page passed through `Exchange`, its hidden `State`, `PageBatcher`, `State` again, `ExchangeHops`, `ExchangeSession` and
`ExchangeSender`. `State` existed because posted functions might outlive the exchange. But the loop runs them in order, and the
destructor waits for a later one. Only released receive pages really outlive it, and they now hold a `LoopTrigger`. The second
queue in `State` went too: a post per batch costs as little as the flag that avoided it.

Now `Exchange::send` validates and batches a page, and posts the batch to its `ExchangeSession`. `PageBatcher` and `ExchangeSender`
are the queues of these two, on either side of the thread boundary. They stay classes because the relay uses the first as well, and
both are tested without a network.
