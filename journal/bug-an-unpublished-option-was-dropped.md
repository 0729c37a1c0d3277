# An unpublished `--relay-mbps` was dropped after a fetch

Status: partly mended

**Found by** a tester.

**How it showed.** A tester lowered `--relay-mbps`, fetched a colleague's directory, and ran `meshline fleet` again without the option. The relays kept their old rate.

**Cause.** Only the options of the present run were applied to a line that is silent.

**Fix.** A rate or a number of lanes that is yet to be published is applied again, though the line is silent.

**What is left.** The record's `options`, which later relays get, are those of the fetched file until the option is given again.

**Tests.** In `cli/tests/fleet/hosts.rs`: `an_option_that_was_never_published_is_applied_again`.
