# The example backends left a credential file readable by others

Status: mended

**Found by** a tester, from the code.

**How it showed.** A file that was there before kept its mode, and was given a call's secret.

**Cause.** A mode counts only when a file is created.

**Fix.** Both set it before they write, if the output is an ordinary file.

**Tests.** `python_mints_a_call` and `javascript_mints_a_call` (fleet).
