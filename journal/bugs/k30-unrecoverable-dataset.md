# K30: One unrecoverable dataset failed every repair

**Found by.** A reading of the code and the journal.

**Symptom.** Every automatic repair and every `nodes retire` failed, although they had done their work.

**Cause.** Both repaired all datasets.

**Fix.** An automatic repair names the datasets that it can help, and `nodes retire` those on its worker. `pipesort
repair` still exits with 1, because it promises all protection.

**Cost.** An automatic repair does not confirm the files of healthy datasets.

**Tests.** `test_unrecoverable_dataset_fails_no_automatic_repair_or_retirement` in test_repair_progress.py.
