# A sort kept the worker whose outgoing packets were lost

**Found by.** One run of the fault fuzzer of an independent tester of the core, which is a model. The same seed had passed before.

**Symptom.** On four workers, the packets of one worker to its peers were dropped, and the sort was preempted. Its next rounds evicted healthy
workers three times. The fifth round kept the faulty worker, which could not fetch parity, and restarted every 14 s. The fuzzer gave up after 200 s.
By the code, the job would have failed at its limit of aborted rounds.

**Likely cause.** One broken link does not show which end is at fault. Once the evicted workers are avoided too, the round cannot do without the faulty one.

**Open.** No fix was tried, the find was not repeated, and it has no test. Whether 0.4.1 has it is unknown.
A later attempt without the preemption cut one of four workers off from one peer, and after the first eviction from all. In one of four variants the
sort evicted the healthy peer, and left the faulty worker out after three failed rebuilds. All four sorts succeeded, with the right output.
