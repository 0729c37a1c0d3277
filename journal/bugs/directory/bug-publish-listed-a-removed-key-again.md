# `publish` listed a removed key again

Status: mended

**Found by** a tester.

**How it showed.** Old contents under the present head, or an old folder with `--serial`, listed a removed relay. It was ready again within 8 s, though the record named its key as removed. A removed issuer came back in the same way.

**Cause.** Only `fleet` and `join` looked at the record.

**Fix.** `publish` refuses a file that lists such a key, also when it overrules or only signs. `--readmit NAME` lets one in. Leaving the entry out instead would also have removed the key that had taken its place.

**What it cost.** Undoing a removal needs that option.

**What is left.** A directory remembers only its last 16 issuers.

**Tests.** `a_removed_key_is_listed_again_only_by_name` (fleet). The case is `directory/publish_lists_a_removed_key.py`.
