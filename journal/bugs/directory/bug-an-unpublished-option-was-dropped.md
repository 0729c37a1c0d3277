# An unpublished `--relay-mbps` was dropped after a fetch

Status: mended

**Found by** a tester.

**How it showed.** A tester lowered `--relay-mbps`, fetched a colleague's directory, and ran `meshline fleet` again without the option. The relays kept their old rate.

**Cause.** Only the options of the present run were applied to a line that is silent.

**Fix.** `hosts.applied` keeps the options that are yet to be published, and each run applies them again: to lines that are silent, and to the record from which later relays get theirs.

**Tests.** In `cli/tests/fleet/hosts.rs`: `an_option_that_was_never_published_is_applied_again` and `later_relays_get_an_option_that_was_never_published`.
