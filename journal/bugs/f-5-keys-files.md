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

A quoted key after a blank or a parenthesis, or in typographic quotes, was missed too. It is now refused if it has records
without a pair of quotes. One quote is no evidence, because a name can end with an apostrophe.

No list of spellings is complete, so the command also prints how many keys match nothing, and the line of the first.

**Open.** A rounded key, and one that has lost leading zeros without filling its field, get only that warning. Refusing them
was tried, by looking up each other last digit and each number of leading zeros. That passed the expected failure
`test_key_that_has_lost_digits_is_refused`, but refused two correct files that 0.4.1 accepts: an absent ID among sequential
ones of 16 digits, and the absent code `101` beside `0101` (`test_absent_key_that_resembles_a_damaged_one_is_accepted`).
The same file and dataset can be either case, so no rule is right for both.

An absent key that resembles a CSV row is refused if it has unusual characters, which is safer than a miss. An apostrophe
within a word is now accepted. The rest is an expected failure in `test_absent_name_with_a_comma_is_accepted`.

**Cost.** An absent key that really has such characters, or a blank key, can need `--hex`. An absent number in a text field
takes up to two more lookups.

**Tests.** Those of keys files and empty values in test_lookup_arguments.py.
