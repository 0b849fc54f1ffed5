# A worker that had died was marked as slow

**Found by.** CI on a loaded machine, where `test_groups_and_bounds_hold_when_a_worker_is_lost` failed once.

**Symptom.** The test killed a worker in its first sort, less than a second after the cluster had started. 3 s later, at
the failure timeout, the coordinator logged `worker_slow` for that worker's link. After its restart, the next sort
avoided the healthy worker, and so ended before the test could kill it again. The mark lasted for 42 s. No data was at risk.

**Cause.** The means of a worker's load change only with its heartbeats. Those of a dead worker keep their last values,
while those of the others decay, so a link that was busy at the end looks congested. `SlowMemberDetector` judged that one
report again in every check, until it added up to the 3 s that a mark needs. In the failed run, the report probably
still included the link measurement of the cluster's start. The logs do not hold the reports.

**Fix.** A check marks or removes a member only if a load report of it has arrived since the previous check. Suspicion,
which protects congested members from eviction, is unchanged.

**Test.** `SlowMemberTest.LastReportOfADeadWorkerDoesNotMarkIt`, for a link and a processor. The integration test is unchanged.

**Cost.** A slow worker is marked up to one heartbeat interval later, which is a tenth of `failure_timeout`. Two workers
that become slow together are thus somewhat more likely to leave in separate rounds.

## Three slow links took three rounds

**Found by.** An independent tester of the fixes, which is a model.

**Symptom and cause.** With heartbeats out of phase, each of the two rounds removed only the first of three slow workers that
had enough evidence, also before the fix above. The sort then ran at the pace of the third.

**Fix.** While another member is blamed, a job's last removal waits for up to 2 s.

**Cost.** That delay. With a `failure_timeout` above 20 s, heartbeats can be further apart than that.

**Test.** `SlowMemberOfEightTest.LastRemovalWaitsForAMemberThatIsProvenSlowAMomentLater` fails without the delay. The tester's
case on 12 workers is `test_sort_leaves_out_three_slow_links[10]`. It timed out without the fix, and passed in 3 of 3 runs with it.

**Still open.** An independent tester of this fix, which is a model, set `failure_timeout` to 45 s and 60 s. Only two workers
left, and the sort still ran after 100 s. With 10 s and 30 s it ended within 30 s. A delay of two heartbeat intervals was not tried.
The expected failure is `test_sort_leaves_out_three_slow_links[45]`.
