# Commands panicked when their reader had seen enough

Status: mended

**Found by** a tester.

**How it showed.** `meshline sim sweep | head` panicked, as did any command that printed after its reader had gone.

**Cause.** The standard `println!` panics if it can't write.

**Fix.** The commands have their own, which ignores a closed pipe and exits with 2 on any other error. Dying by SIGPIPE would have stopped `publish` or `fleet` half way, and changed verdicts.

**Test.** `a_command_whose_reader_has_gone_keeps_its_verdict_and_one_whose_disk_is_full_fails`.
