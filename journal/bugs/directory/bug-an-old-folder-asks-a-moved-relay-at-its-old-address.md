# An old folder asks a relay that has moved at its old address

Status: mended, while a relay that the folder knows still answers

**Found by** a tester.

**How it showed.** From a folder that was older than a relay's move, `deny --wait` sent that relay's admin token to its old address. `status` called the relay unknown, without saying that the file was behind.

**Cause.** The commands keep the URLs of the operator's file.

**Fix.** Taking the published URLs instead was tried, and undone: it broke tunnels, and sent the tokens to a thief of the publisher's key. Fetching the directory ends the harm.

**Tests.** Expected to fail: `procedures/moved.py wait`.

**Since `61ee3f41`.** [Neither URL gets a token](../../decisions/operations/an-old-folder-is-not-trusted.md#tokens). The case passes, as does `no_token_goes_to_a_url_that_has_changed_until_the_directory_is_fetched`.
