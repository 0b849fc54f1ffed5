# A deeply dotted TOML key crashes a process

**Found by.** An independent tester, which is a model, as a lead.

**Symptom.** A key with 200,000 dots crashed a worker at its start.

**Cause.** toml++ recurses for each part of a key.

**Fix.** A configuration file with more than 4,096 dots is invalid input.

**Cost.** None.

**Test.** `test_deeply_dotted_key_is_invalid_input` in `test_untrusted_input.py`.
