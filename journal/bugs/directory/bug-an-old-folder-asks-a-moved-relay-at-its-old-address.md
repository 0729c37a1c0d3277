# An old folder asks a relay that has moved at its old address

Status: mended, while a relay that the folder knows still answers

**Found by** a tester.

**How it showed.** From a folder that was older than a relay's move, `deny --wait` sent that relay's admin token to its old address. `status` called the relay unknown, without saying that the file was behind.

**Cause.** The commands keep the URLs of the operator's file.

**Fix.** Taking the published URLs instead was tried, and undone: it broke tunnels, and sent the tokens to a thief of the publisher's key. Fetching the directory ends the harm.

**Tests.** Expected to fail: `procedures/moved.py wait`.

**Since `61ee3f41`.** [Neither URL gets a token](../../decisions/operations/an-old-folder-is-not-trusted.md#tokens). The case passes, as does `no_token_goes_to_a_url_that_has_changed_until_the_directory_is_fetched`.

**What is left.** If none of the folder's relays answers, nothing shows that it is old (`known_issue_a_folder_whose_relays_have_all_moved_sends_tokens_to_their_former_addresses`).
Two fixes were weighed, and neither was built. A proof of the relay's key, asked for first, can be passed on to the relay's new address. A token that is bound to the address would hold,
but relays of 0.2.0 take only the plain one, and the address's new owner can claim to be one. So it needs a record that every relay has been upgraded.
