# `nodes retire` fails with thousands of datasets

**Found by.** An independent tester of the operator's tools, which is a model. Release 0.4.1 does not have it.

**Symptom.** `nodes retire` exited with 2, "body size=306166 exceeds max_size=262144", for 2,000 names of 150 bytes.

**Cause.** It named all of the worker's datasets in one repair request.

**Fix.** It submits one repair for each 1,000 names, which fit at any length. A batch with an unavailable dataset does not stop
the later ones.

**Cost.** If a repair fails for another reason, the command ends before the later batches.

**Test.** `test_retirement_repairs_more_datasets_than_one_request_can_name` in `test_drained_state.py`, in which a proxy adds the
names to the worker's status.
