# Twelve blocked reads stop all reads of a mount

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** While 12 consumers waited for a hung import root, a read of a healthy dataset through that mount took 64 s.

**Cause.** Buffered reads are background requests of FUSE, of which the kernel sends 12 at a time.

**Open.** Raising `max_background` to 1,024 was tried. The read then passed beside 12 blocked consumers, but took 64 s beside 40,
which hold all 32 threads of the mount. Lookups and opens need those threads too, and today's limit keeps 20 free for them. A
fix needs reads that wait without a thread.

**Test.** The expected failure in test_mount_isolation.py.
