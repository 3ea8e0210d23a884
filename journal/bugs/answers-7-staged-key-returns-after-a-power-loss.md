# answers-7: a power loss could restore the staged copy of `peer.key`

- **Found by:** a tester, a model.
- **Symptom:** After `membership install` and a power loss, the peer's directory could have a hidden second copy of its key.
- **Cause:** The last fsync of the directory preceded the removal of the staging directory.
- **Fix:** Another fsync follows it.
- **Cost:** One fsync for each installation.
- **Test:** `test_install_syncs_the_removal_of_its_copy_of_the_key` in `tests/cli/test_command_effects.py`.
