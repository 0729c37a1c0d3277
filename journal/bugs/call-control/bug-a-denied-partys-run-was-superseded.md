# A denied party's next run ends `superseded`, and leaves mail uncollected

Status: mended

**Found by** one of 102,000 fresh histories with expiries and denials, on seed 83003831. No release has it.

**How it showed.** A device hung up while offline, and its party was denied while an earlier run was still there. Run again, the device was told of the denial, and ended `superseded` without an acknowledged message.

**Cause.** A run with [an inherited hang-up](bug-a-hang-up-while-offline-was-forgotten.md) gives way to the record's writer, so as not to end a call that has moved. But a denied party has no call to protect.

**Fix.** A run that has been told of its denial takes over and collects, as one without state does (`Control::review_hang_up`). [The denial replaces its hang-up](bug-a-denial-was-told-as-an-old-hang-up.md).

**Cost.** None known. One that reads its record before it hears of the denial still gives way, and the next run collects.

**Test.** `a_denied_party_collects_though_it_has_inherited_an_unheard_hang_up`.
