# A line that was put back was told to delete its key

Status: mended

**Found by** a tester.

**How it showed.** A tester took out a joined host's line, ran `meshline fleet`, and put it back before publishing. The command said to delete the host's key.

**Cause.** The operator's file records a removal at once, and the command can't tell whether that has been published.

**Fix.** The file's record [names the changes that it was given](bug-fleet-makes-an-undone-change-again.md), which shows that the removal is still only a draft. The relay is then listed as it was, with its cells, and its site's links.
In any other file the key stays removed, since a colleague may have removed it too.

A tester found that a first fix failed after a `deny`, and lost the link between two sites that were both put back.

**Tests.** `a_line_that_is_put_back_after_a_denial_keeps_its_relay` (fleet). In `cli/tests/fleet/hosts.rs`: `a_line_that_is_put_back_undoes_its_removal` and `a_line_that_is_put_back_does_not_undo_a_colleagues_removal`. Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/amendments.py undo-draft`.
