# After an early `doctor`, the upgrade forgot who had read

Status: fixed

Script: `early_doctor_makes_the_upgrade_forget_readers`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** A user ran 0.7.0's `doctor` on a stopped 0.6.0 gateway, and went on with 0.6.0 for eight days. After the upgrade, the gateway dialled the relay of someone who had answered it minutes before.

**Cause.** Any command that dials converted the folder, and left it usable by 0.6.0. Later, a register was read only if there was no record, but erased either way. By reading, the upgrade also ignored both of 0.6.0's signs that its register was a copy.

**Fix.** Only a gateway's own start converts its folder, and it adds any register that it finds to the record. Whoever is then on both sides rests from both. A register that 0.6.0 would have taken for a copy
[admits no new carrier](../two-sides.md#a-lost-or-restored-record) for a week. A half-erased register would now have passed for a damaged one, so erasing begins by leaving a mark.

**Cost.** Until that start, a command that would dial from such a folder refuses, and names the start.

**Tests.** In `tests/node/test_sides_file.py`: `test_a_command_converts_no_folder_and_dials_no_one_from_it`, `test_a_register_that_is_found_beside_a_record_is_added_to_it` and
`test_a_register_that_0_6_0_would_take_for_a_copy_admits_no_new_carrier`.
