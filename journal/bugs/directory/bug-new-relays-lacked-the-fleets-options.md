# New relays lacked the fleet's options and secrets

Status: mended

**Found by** a tester.

**How it showed.** Testers added a relay with the runbook's command. It had no admin URL, so it never voted, and `status` did not see it die. If `metrics.key` or `turn.secret` had been moved, it got new ones in silence. If the stores' folders had been moved, no relay could be removed.

**Cause.** `--open-admin`, `--state` and `--turn` were not remembered. A missing secret was made afresh. A cell was known only by its folders.

**Fix.** The directory [records](../../../docs/operate/directory.md#the-record) the options and the cells. A secret is made only when its option is first given. `status` lists a relay without a URL as unknown.

**Tests.** In `cli/tests/fleet/hosts.rs`: `new_relays_get_the_fleets_options_and_secrets_and_no_name_that_was_used`.
