# Every rerun exits with 5 if a file server denies the listing of a root

**Found by.** An independent tester of the fix for [waits for memory](memory-wait-hides-correction.md), which is a model.
It is a regression of that fix (35c303a3): the build before it exits with 0, and would have skipped a correction in that root.

**Symptom.** A root was a FUSE mount that showed mode 0755, but whose server denied the listing. A repeated `import --parity` exited
with 5 after `retry_timeout`, with or without `--expect-files`: "cannot list ROOT: Permission denied".

**Cause.** `RootWalker::skip_if_forbidden` trusts `access()`, so the `EACCES` of `list_names` is an ordinary `IoError`. `can_list_root`
calls that root usable, and `add_root_states` rethrows the error as transient.

**Fix.** Open. No fix was tried, because it was found too shortly before the release. The tester proposes that `list_names`
treats `EACCES` as `skip_if_forbidden` does.

**Test.** `test_rerun_with_a_count_ignores_a_root_whose_server_denies_the_listing` in test_unusable_import_roots.py, an expected failure.
