# A host that restarts under a new name hides the records on its disk

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A call ended at a host of `relay --join`, and `trace --user` found it. The host was restarted by SIGTERM, as for an upgrade, and kept its folder. It left the fleet as `dublin/0`, and joined as `dublin/1`.
`trace --user` then said "No call of this user was found", with no warning, in 2 runs of 2. The file `dublin-0.stretches.00000001.jsonl` was still in the running relay's folder. After SIGKILL the host kept its name, and the call was found.

**Cause.** `Archive::start` in `daemon/src/records/archive.rs` names the files after the relay, and `Series::parts` lists only those with that name. `trace` warns only of listed relays that it can't ask (`lines` in `cli/src/trace/sources.rs`).
By reading, the earlier files do not count towards `keep_mib` either, so they are never deleted. A host that is added again as a new relay should do the same.

**Fix.** An ephemeral relay reads the files of every name in its own folder, counts them towards `keep_mib`, and deletes them first. To rename them would have made log shippers send them again.
When `trace` finds nothing, it says that a relay which has left took its records along.

**What is left.** A permanent host that is added again under another name, and a `records.folder` that the operator has named, keep the old files unread. Such a folder may be shared.

**Tests.** `the_files_of_an_earlier_name_are_read_and_are_the_first_to_go` (daemon). Among the findings' cases: `runbook/trace_after_a_restart.py restart`.
