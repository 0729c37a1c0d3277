# Two publishers could still lose a change

Status: mended

**How it showed.**

1. A fleet was cut into exact halves, and an operator on each side removed a relay of the other. Both were told that the change was confirmed.
2. A directory that added voters was not confirmed by the old ones. The next command took its voters for granted, and needed none of the old ones.
3. A relay gave a promise and restarted without it. It could then confirm an older directory, which the holder of the promise replaced unseen.
4. A directory was lost before it was confirmed, but its head stayed in the operator's file. That file then passed for newer than a denial that somebody else confirmed, and undid it.
5. `join --replace` for a fleet's only relay signed a directory without asking anybody, even from an old folder.

**Cause.** The quorums did not always overlap. Half the voters were enough to publish, a removed relay had no say, and promises were forgotten.

**Fix.** [Both phases need more than half of the voters](../../../docs/operate/directory.md#how-a-change-is-confirmed), and a change of voters needs that of the old and the new, by joint consensus.
A publisher waits until promises are stored. A relay that restarts learns them again from the others, and its vote does not count before that.
In a large fleet it hears only its neighbours, so promises spread as directories do, and a publisher that misses a voter allows 300 ms for that. Like the lease, that rests on time. The operator's file gets a head only when that is confirmed.

**What it cost.** With half of the voters down nothing is published without `--serial`; before, a denial was in force though not confirmed. So it is with most disks bad, if some listed relays are not voters.
A change takes one more round of votes, and a change of voters takes two serials. In a fleet of two, a removal is published before the relay stops. In one of one or two, `join --replace` needs a `publish` after it.

**Tests.** `two_halves_of_a_fleet_can_not_each_remove_a_relay_of_the_other`, `new_voters_confirm_nothing_without_the_old_ones_however_often_the_command_is_run`, `a_relay_says_which_promise_it_has_stored`
and `a_file_whose_change_was_lost_unconfirmed_undoes_no_later_one`, in `cli/tests/fleet/confirming.rs`; `an_old_folder_that_gives_the_only_relay_a_new_key_undoes_no_denial`, in `joining.rs`; `a_relay_that_restarts_learns_again_what_it_had_promised` and `a_relay_that_restarts_in_a_large_fleet_learns_its_promise_from_its_witnesses`, in the relay's stories.
