# B-11: A scrub succeeded without checking or repairing everything

**Found by.** An independent tester of storage, which is a model.

**Symptom.** A scrub exited with 0 although a restarted worker had not read its files, or although a dataset that it had
finished had lost a worker since.

**Cause.** A lost task has no failed files, so it looked like a success. Each dataset was visited once.

**Fix.** A repair records each replica that has been read, and repeats the rest up to eight times before it reports the
dataset. At its end, it visits each dataset again whose visit began before the latest fault or drain. That also ends the
failures of repairs during which a drain began.

**Cost.** A repair during which a fault occurs confirms all its datasets once more.

**Tests.** `test_scrub_repeats_the_task_of_a_restarted_worker` and
`test_scrub_repairs_a_loss_in_a_dataset_that_it_has_finished` in test_repair_progress.py.
