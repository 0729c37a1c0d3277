# A host was given secrets that had been rotated

Status: mended

**Found by** a tester.

**How it showed.** The fleet secret and the TURN secret were rotated after a theft. A host then joined through an older copy of the operator's folder. It took the thief's TURN credentials and refused the backend's, and `status` had no remark.

**Cause.** The commands checked only that the secrets' files existed.

**Fix.** A relay's status has fingerprints of its shared secrets. `join` and `fleet` ask up to 32 voters, and refuse a secret that most of those who say lack, or an `admin.key` that most refuse. `status` shows a relay with a secret that most others lack, even beside one that they have: a tester found that it passed over a relay which still took the stolen one. `status SITE` compares only that site's relays.

**What is left.** Nothing is noticed if no relay can be asked: without `--open-admin`, or while all are down. Relays of earlier versions show only an old `admin.key`. The directory could record the fingerprints, but no command takes part in a rotation, so none knows which are the present ones. That was not tried.

**Tests.** `no_host_is_given_a_secret_that_has_been_rotated`, `the_status_shows_a_relay_that_has_missed_a_rotation`, `the_status_shows_a_relay_that_still_takes_an_old_secret` and `known_issue_a_rotation_is_not_noticed_if_no_relay_can_be_asked`; the cases `ops.py old-secrets` and `replace-with-old-secrets`, and `undoing.py missed-last-step`.

**Since `61ee3f41`.** [Votes name the secrets, and the directory lists them](../../decisions/operations/an-old-folder-is-not-trusted.md#secrets): `a_rotation_is_learnt_from_the_votes` and `a_join_gives_out_no_secret_that_was_rotated_after_the_last_command`.
`meshline fleet` asks the voters too before it writes a new relay's folder: `an_old_folder_writes_no_former_secret_for_a_new_host`. If none answers it goes by its own file, and `publish` refuses that relay later.
