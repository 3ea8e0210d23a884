# phones-1: `learn visit` renamed a file that is no checkpoint

- **Found by:** a reviewer, a model, by reading. A developer, a model, reproduced it in a test.
- **Symptom:** A mistyped `--checkpoint` that named an encrypted or truncated ZIP file, or any file that begins with `PK`, renamed that file to `NAME.damaged`. A new checkpoint took its path.
- **Cause:** The repair of [devices-5](devices-5-flipped-bit-ended-every-visit.md) took every ZIP archive that it could not verify for a damaged checkpoint.
- **Fix:** The file must show that it is one, at either end: its first member is an array of a checkpoint, or it is an archive with the JSON of a checkpoint's header. Any other file is refused.
- **Cost:** A checkpoint that is damaged at both ends, or is cut within its first name, is refused too, as an empty one was until [retest8-6](retest8-4-four-faults-of-the-repair-of-phones.md).
- **Tests:** `test_unreadable_file_of_another_program_is_not_taken_for_a_damaged_checkpoint` and the test after it, in `tests/clients/test_commands.py`.
