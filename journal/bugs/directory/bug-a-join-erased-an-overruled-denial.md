# `relay --join` erases a confirmed denial that only overruled relays had, and the user gets in

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`join_erases_overruled_denial.py overruled`

**Promise.** "`meshline publish --serial 1` … can undo any confirmed change but a denial, a removal or a cell's renewal." "An overruled relay that returns sets its own directory aside" (directory.md).

**Trigger.** Several faults. In the usual fleet the permanent hosts go down, and three ephemeral voters confirm a colleague's `deny --wait`. They crash. The operator overrules them from a folder that lacks the denial. They are restarted with their disks, by their usual command. [That find](../../bugs/directory/bug-crashed-ephemeral-voters-could-not-start.md) makes ephemeral voters, and leaves `--serial` as the way out.

**Seen.** 4 runs of 4. The denial was on three disks before the restart and on none after it. `status` showed nothing, `publish --wait` merged nothing, and the user's call was admitted. Restarted by `relay --config`, the same relays set it aside, and the call was refused.

**Cause.** `operator/src/fleet/joining/host.rs`, `write_directory`. With `relay --join` the configuration's folder is also the state's, so this replaces the relay's own `directory.toml`. It does not do what `daemon/src/spread/disk.rs`, `write_whole`, does first: `set_aside`.

**The tester proposed:** Only the relay's own rule may replace its copy. Have `join` use `write_whole`, or put the answer's directory under another name. By reading, any repeated `meshline join` on a host without a separate `--state` does the same.

**Fix.** `disk::replace` is now the only way to replace a relay's copy. It sets an overruled directory aside first, and drops the old patch. The relay, `join` and `meshline fleet` all call it.
`meshline fleet` had the same mistake, for a relay that runs from its folder under `fleet/`.

The case's set-up had to change, since one permanent host that is down no longer makes three ephemeral voters. It now stops the three in turn. Its verdict is the same.

**Tests.** `a_host_that_joins_again_keeps_a_denial_that_was_overruled` and `a_folder_that_is_written_again_keeps_…` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/join_erases_overruled_denial.py overruled`.
