# A torn file hid the first line of the next

Status: mended

**How it showed.** `zcat -f logs/* | meshline trace --log -` found two calls, where the same files by name gave three. No release had the fault.

**Cause.** A file that is cut short has no last newline, so two lines became one. The reader tried only its first object, and the filter for a call or user looked only at its first 96 bytes.

**Fix.** The reader tries each later object too, in every format. The filter reads the whole of a line that has the word `call` twice.

**Cost.** One more search through each line of a scan, which was not timed.

**Test.** `a_file_that_is_cut_anywhere_hides_no_line_of_the_next`, in `crates/runtime/daemon/src/records/lines.rs`, cuts at every byte.
