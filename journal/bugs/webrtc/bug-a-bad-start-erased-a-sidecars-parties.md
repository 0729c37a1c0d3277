# One bad start erased a sidecar's saved parties

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** A sidecar was started with the wrong address family, or too low a limit on open files, and a second later as before. Its calls were gone.

**Cause.** Every failure to take up a party counted as a damaged file, which is replaced or removed.

**Fix.** A file that parses, and that only this process's settings or limits keep out, stops the start and stays.

**Cost.** To change the address family, end the calls or remove their files first.

**Tests.** `a_start_that_cannot_serve_a_party_fails_and_leaves_it_to_the_next`, in `sidecar-daemon/src/folder.rs`. The cases are `sidecar/sidecar_cases.py wrong-start` and `few-files`.
