# Commands print another client's terminal escape codes

**Found by.** An independent tester, which is a model, as a lead.

**Symptom.** `wait` and `status` printed the control characters of a job's arguments.

**Cause.** Text from the API went to the terminal unchanged.

**Fix.** Results, errors and progress lines show control characters as `\xNN`.

**Cost.** None.

**Test.** `test_control_characters_of_a_job_are_escaped` in `test_untrusted_input.py`.
