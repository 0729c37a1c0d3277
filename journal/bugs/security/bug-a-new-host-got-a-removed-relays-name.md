# A new host got a removed relay's name, admin token and vote

Status: mended

**Found by** a tester.

**How it showed.** A relay was taken out of the directory by hand, and its replacement was added before that was published. The removed relay's token opened the new host.
From an old folder, `deny` also counted the removed relay's vote as the new one's, and exited with 0 while a quorum lacked the denial.

**Cause.** `meshline fleet` knew a used name only by the record or a folder. And a vote names its relay only by number, so the answer from an old file's URL passed for the present host's.

**Fix.** `fleet` asks the relays what an edited file has lost. If it could not, `publish` refuses a name that gets both another key and another address in one generation.
An amendment from an old file asks a relay whose key or address has changed only at its published URL. That needs no new field in votes, and so works with relays of every version.

**What it cost.** A relay's key and its address must be changed in two steps.

**What is left.** `--serial` passes over that refusal, like the others. A former host that the operator names with `--to` is still believed, if the present one is silent.

**Tests.** `a_relay_that_is_taken_out_by_hand_leaves_its_name_to_no_new_host` and `a_former_host_casts_no_vote_for_the_relay_that_has_its_number` (fleet). The case is `directory/number_reused.py`.
