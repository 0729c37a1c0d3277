# Overruling old disks forgot a former issuer

Status: mended

**How it showed.** An issuer was replaced twice, the fleet's disks went back, and the operator published the right file again with `--serial`. The new directory no longer named the second issuer as a former one.
So an admitted call with its tokens could not have moved to a new edge.

**Cause.** The publisher took [the former issuers](../security/bug-a-thiefs-calls-outlive-its-removal.md) only from the fleet's directory, and wrote over those in the operator's file.

**Fix.** It takes them from both, each once. An issuer that neither of them names any more can't be known. To put one back, add its key to the file's `# former-issuers` line.

**Test.** `a_file_that_overrules_an_old_disk_keeps_its_former_issuers`, in `crates/runtime/cli/tests/fleet/changes.rs`.
