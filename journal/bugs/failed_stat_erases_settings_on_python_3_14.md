# On Python 3.14, one failed stat erased a node's settings

Status: fixed

Found by an independent tester, a model, with the script `failed_stat_erases_settings_on_python_3_14`.

**How it showed.** One `stat` of `config.toml` failed with EIO. The gateway then ran without its proxy, or overwrote the file with defaults.

**Cause.** From 3.14, `Path.exists` and `Path.is_symlink` say no after any error.

**Fix.** `net/paths.py` takes only "no such file" and "not a directory" for absence. Checks of a node's keys, settings, marks and store go through it, and any other error stops the command with the
file's name. The file `paused` was read with `os.path.lexists`, which hides errors on every Python, so a fault could have resumed a host. A disk that can't tell now counts as paused.

**Test.** `test_one_failed_stat_changes_no_file_and_no_setting` fails each `stat` of a start in turn, with 3.14's behaviour patched in. It fails on 0.5.0, and it also found a traceback in the check of a key's
permissions. The script and its control hold on conda-forge's Python 3.14.
