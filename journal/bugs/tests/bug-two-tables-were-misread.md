# A comma shifted `relays.csv`, and a second row overruled the first in `rtt.csv`

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** A site called "Washington, DC" shifted every column of its row. A pair that was listed both ways with different times got the later one.

**Cause.** The name was not quoted, and rows were not compared.

**Fix.** The row is written as CSV. A pair with two different times is refused.

**Tests.** `a_comma_in_a_name_shifts_no_column` and `a_pair_may_be_listed_twice_only_with_one_time`. The cases are in `reports/world_files.py`.
