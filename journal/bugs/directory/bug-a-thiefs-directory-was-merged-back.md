# `--after-theft` was undone by the next command

Status: mended

**Found by** a tester, on real processes.

**How it showed.** A copy of the operator's folder replaced the issuer and denied a user. The operator ran `publish --serial 1 --after-theft` while the relays still listed that publisher's key.
The next `deny`, a running `enrol`, or the `publish` that replaced the key then listed the thief's issuer again and removed the operator's, in two runs of two each.

**Cause.** The relays set the thief's directory aside, as they do any that was overruled unseen. Only its signature kept a command from merging it, and that key was still believed.

**Fix** (`publish/eras.rs`). `--after-theft` notes its serial in the directory's record, and no directory with a lower serial is set aside or merged after that.

**Cost.** Honest directories that were overruled before the theft, and not yet merged, are dropped too. They already were if the key had been replaced first.

**Tests.** `what_a_thief_has_published_is_not_merged_though_the_stolen_key_is_still_listed` (fleet), and the cases of `operations/after_theft_is_undone.py`.
