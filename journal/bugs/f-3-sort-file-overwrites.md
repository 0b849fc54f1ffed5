# F-3: `sort-file` overwrote a file without `--replace`, and took `[x]` for `x`

**Found by.** An independent tester of the user's commands, which is a model.

**Symptom.** Of two overlapping sorts to one path, both exited with 0. `sort-file '[feed]' '[sorted]'` read `feed` and
wrote `sorted`.

**Cause.** The output was checked only at the start. CLI11 2.1 reads `[a,b]` as a list for an argument that takes
several values.

**Fix.** The final rename uses `RENAME_NOREPLACE`. CLI11 needs `allow_extra_args` for a repeated positional argument,
and that also turns the lists on. So each argument that it would interpret gets a trailing NUL, which is removed from
the value afterwards. That also covers `++` and the empty value of F-5.

**Cost.** None.

**Tests.** `test_sort_file_keeps_an_output_that_appears_during_the_sort` and `test_path_is_literal`, which fail on
0.4.1.
