# F-5: `--keys-from` missed or added keys, and `--from=` took the next option

**Found by.** An independent tester of the user's commands, which is a model.

**Symptom.** Lists in UTF-16, with CR line ends or with a second byte order mark matched fewer records, with exit code
0. `--keys-from -` read a redirected file from its start. `--from= --to=X` returned everything.

**Cause.** Any bytes that fit a text field counted as a key without records. Stdin was opened again by path. CLI11
treats `--from=` as `--from`.

**Fix.** The three kinds of file are read correctly, stdin is duplicated, and an empty value stays empty. A line with
quotes, extra tabs, a trailing separator or invisible characters is refused, but only if it matches no record.

`/dev/stdin` and `/dev/fd/0` were at first still opened again, and are now duplicated like `-`. A CSV file for a key of
several fields still matched nothing, so a line without tabs that has a comma or semicolon before anything but a blank is
refused in the same way.

An independent tester of the clients, which is a model, then found more invisible characters, single quotes and an empty
last cell, which are now treated alike. An empty row of a spreadsheet added the records with a blank key. Skipping it could
hide records that a script of 0.4.1 asks for, so it is refused if it matches any.

Refusing all such lines was rejected, because fixed-width keys can contain quotes. Removing the quotes would be a guess.

A number that a spreadsheet had respelled still counted as an absent text key. Scientific notation is now refused, and so
is a number that has records with leading zeros up to the field's length, or without its commas and `.0`. Digits that were
rounded away, and leading zeros of a key that does not fill its field, look like any absent key.

**Open.** Those two still match nothing, with exit code 0. `4111111111111110` is both a rounded key and a valid absent one,
so no rule is right for both. Refusing it if a record shares its first 15 digits was rejected without a trial: among
sequential IDs of 16 digits, that refuses correct files which 0.4.1 accepts. The expected failure is
`test_key_that_has_lost_digits_is_refused`.

A quoted key after a blank or a parenthesis, or in typographic quotes, is missed too. No fix was tried, because each wider
rule so far has refused correct keys. The expected failure is `test_quoted_key_after_a_blank_is_refused`.

Absent keys that resemble a CSV row are refused, which is safer than a miss
(`test_absent_key_with_an_apostrophe_and_a_comma_is_accepted`).

**Cost.** An absent key that really has such characters, or a blank key, can need `--hex`. An absent number in a text field
takes up to two more lookups.

**Tests.** Those of keys files and empty values in test_lookup_arguments.py.
