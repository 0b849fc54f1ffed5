# The lookup of an imported file shows unreadable datasets

**Found by.** An independent tester, which is a model, as a lead.

**Symptom.** `get` onto an imported file named a dataset outside the token's read prefixes.

**Cause.** The route did not filter its result.

**Fix.** Such a dataset is listed with default values. Omitting it would let `get` overwrite the file.

**Cost.** None.

**Test.** `test_imported_file_of_an_unreadable_dataset_is_protected_without_naming_it` in `test_untrusted_input.py`.
