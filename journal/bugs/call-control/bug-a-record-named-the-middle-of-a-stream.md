# A record that named the middle of a stream kept its reader fetching

Status: mended

**How it showed.** Random histories were run with parties that put extreme numbers in their notes and records. Nothing crashed, but one history in some hundreds never ended.

**Cause.** A stream is named by its slot 0. A record that named another slot always seemed later than the stream that was being read, so each answer from the mailbox brought another fetch at once. Only a hostile party writes one, and only its own call suffers.

**Fix.** Such a record is refused, like any other that no honest party could have written. 8,000 such histories then ended. It costs nothing.

**Test.** `the_largest_record_fits_and_opens_only_as_its_writers_and_under_its_own_version` in `crates/core/caller/src/control/fragment.rs` checks the refusal. The hostile histories were not kept.
