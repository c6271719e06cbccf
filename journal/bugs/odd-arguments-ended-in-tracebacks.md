# Odd arguments ended in tracebacks

Status: fixed

Found by a seeded test, which draws odd values for each argument of every command. It reads them from the parsers, so it covers new ones too.

| Argument | Cause | Fix |
|---|---|---|
| A file's name that is too long, as a card, model or `--out` | Only a full disk and a lack of rights had a message | Any error that names a file has one |
| A setting, parameter or seed that is not UTF-8 | It failed when it was saved or hashed | The command names the argument |
| `--join ~nobody/file` | `Path.expanduser` raises an error for an unknown user | The name is taken as it is, for `weights` too |
| `bench --gateway` with no address | It was split unchecked | It fails as any address that doesn't answer |
| `lab run --with`, and `--hosts`, out of range | They were checked only as they were used | They are checked first |

**Test.** `test_no_odd_argument_of_any_command_ends_in_a_traceback`, in `tests/cli/test_odd_arguments.py`. Its commands talk to a real ledger. Each stops where it would listen, start a program or dial anyone else,
so it does not show what a running node makes of an odd setting.
