# An unrelated join undid confirmed changes

Status: mended, for a list that keeps its serial

**Found by** a tester.

**How it showed.** An outside tester published a lower capacity and a `private` address, and both were gone when another host joined. Both reproduced.
Other testers saw a join strike off running relays, list a stolen key again, put back an old key, address, position or link capacity, and publish edits that were not ready.

**Cause.** A fleet was recorded in three places: the directory, `hosts` and the folders. A join made the whole directory again from `hosts`, and published it under the file's present head. `meshline fleet` did the same. Each looked up every host's name again.

**Fix.** The directory is the only record. A join is an amendment, as a denial is: it touches one relay in the fleet's directory, and then in the operator's file. `hosts` is written only if the host was not refused.
`meshline fleet` is [a three-way merge](../../../docs/operate/directory.md#the-list-of-hosts) against what `hosts` said last time. A change counts as made only once it is published, or fetching a colleague's directory would drop a removal in silence.

**What is left.** An old `hosts` beside a new `hosts.applied` is refused by its date. If it was copied without that, it is the very file that an operator makes to remove a relay (`known_issue_an_old_list_with_a_new_date_is_taken_for_an_edit`).
`meshline fleet` prints its changes, and nothing is published until the operator does so.
Refusing every list that was applied before was tried. It stops this case, but also the removal of the host that was added last, a stolen one too, and each line that is put back. Eight tests of such plain use failed, so it was undone.

**Tests.** In `cli/tests/fleet/amending.rs`: `a_join_undoes_no_published_edit_and_publishes_no_other`, `an_old_list_of_hosts_undoes_nothing_…`, `a_join_that_is_refused_…` and `a_change_of_the_list_is_made_again_…`. In `hosts.rs`: the first three.
`operators.rs` has two operators act at random against a model. It found that a `meshline fleet` which was killed between its two writes took its change for published (`a_run_that_stopped_halfway_…`).

**Since `61ee3f41`.** [`hosts` names its serial](../../decisions/operations/an-old-folder-is-not-trusted.md#the-list-of-hosts) (`an_old_list_of_hosts_undoes_no_confirmed_change`). One with no serial and a new date is an edit, whose changes are printed.

**Since 0.2.0.** No old file [lists a removed key again](bug-publish-listed-a-removed-key-again.md). A list with no serial is still an edit: a program that writes the list afresh gives none, and would need an option at every run, which would then guard nothing.

**Closed** as a true limit: [commands](../../decisions/testing/twelve-limits.md#commands).
