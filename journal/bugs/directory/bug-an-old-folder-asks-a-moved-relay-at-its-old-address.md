# An old folder asks a relay that has moved at its old address

Status: mended

**Found by** a tester.

**How it showed.** From a folder that was older than a relay's move, `deny --wait` sent that relay's admin token to its old address. `status` called the relay unknown, without saying that the file was behind.

**Cause.** The commands keep the URLs of the operator's file.

**Fix.** Taking the published URLs instead was tried, and undone: it broke tunnels, and sent the tokens to a thief of the publisher's key. Fetching the directory ends the harm.

**Tests.** The case is `procedures/moved.py wait`.

**Since `61ee3f41`.** [Neither URL gets a token](../../decisions/operations/an-old-folder-is-not-trusted.md#tokens). The case passes, as does `no_token_goes_to_a_url_that_has_changed_until_the_directory_is_fetched`.

**Since 0.2.0.** If none of the folder's relays answered, nothing showed that it was old, and the tokens were sent. Now they go [only to a server that has them](../security/bug-tokens-crossed-the-network-in-clear.md),
unless the URL is on the operator's own loopback (`a_folder_whose_relays_have_all_moved_sends_no_token_to_their_former_addresses`).
