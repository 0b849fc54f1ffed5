# `generate --parity` fails beside another job's reservation

**Found by.** An independent tester of the fixes for jobs, which is a model.

**Symptom.** `generate --parity` wrote its records, and then exited with 3 for lack of space, although another job had only
reserved that space.

**Cause.** Its admission reserves the parity only if it has to keep rack protection. Only the admission can wait for space.

**Failed attempt.** The admission always reserved the parity. Another independent tester, which is a model, found two faults:

- In 8 cases with little or unequal free space, a job that fitted was refused. The estimate put parity on every worker that
  gets data, whereas the encoding leaves out a full worker as an accumulator only.
- With unequal free space the job still failed after its writes. The admission dropped tight workers until one or two were
  left, whose parity it estimated too low.

The attempt was undone, because a refusal of a job that fits is worse than a late failure of one that can be repeated.
A higher minimum of failure domains would address only the second fault.

**Still open.** The expected failure is `test_generate_waits_for_the_reserved_space_of_its_parity`.
