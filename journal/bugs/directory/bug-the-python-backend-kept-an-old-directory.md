# The Python backend kept an old directory

Status: mended

**Found by** a tester.

**How it showed.** An inline table was broken over two lines, and published. `mint.py` went on with its old directory, and said nothing. One relay that trickled its answer also held it up.

**Cause.** Relays read TOML 1.1, and Python 1.0. The example took the error for a relay's lie, and had a timeout only for each read.

**Fix.** `meshline publish` refuses what TOML 1.0 lacks. The example raises an error for a genuine directory that it can't read, and asks each relay on a thread.

**Tests.** `only_what_toml_1_0_lacks_is_refused` (daemon). Among [the findings' cases](../../../tests/outside/findings/README.md): `clients/backends.py toml` and `trickle`.
