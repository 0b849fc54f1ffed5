# Thread safety annotations

Which mutex guards which member was stated in comments, or by the order of declarations. ThreadSanitizer finds a missing lock
only if a test happens to run both threads.

libstdc++ has no annotations on `std::mutex`, so `util/mutex.h` derives `Mutex` and `MutexLock` from the standard types. GCC
builds the program and sees no attribute. clang-tidy runs with `-Wthread-safety`, so CI needs no further build.

I marked every member that follows a mutex as `GUARDED_BY`, and read the 144 warnings. None was a data race. They were
private functions and wait predicates that need `REQUIRES`, and accesses before threads start or after they are joined.

Limits of Clang 14:

- It follows `unlock()` only on a local lock. A function that gets the lock as a parameter uses `run_unlocked()`.
- It cannot follow a container of locks. `Scanner::send_markers` is the one function without the analysis.
- It does not see that a callee takes a mutex that its caller holds. I added such a lock to `make_stage_times` to silence a
  warning, and found the deadlock only by reading the caller. Prefer `REQUIRES` to a new lock.
- It cannot express "written under two mutexes, read under either" (`ManagedDirectory::datasets_`), or a container whose
  elements are only partly guarded (`ReplicaSet::members_`). These keep their comments.
- The event loop's lock is held across type-erased handlers, and is exchanged for a connection's lock during a transfer. These two
  remain `std::mutex`, without annotations.
