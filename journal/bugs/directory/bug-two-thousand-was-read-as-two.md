# `plan` reads `2,000` as 2 calls

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Seen.** Under the five headings, the row `london,paris,2,000` is read as **2 calls** (`words.py plan-comma`). Refuse a share such as `000`.

**Cause.** `000` was read as a share of 0.

**Fix.** In a table with commas, three digits that begin with 0 after the count are refused. Any other three digits were already no share.

**Tests.** `an_error_names_its_line_and_its_cause` (plan). Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py plan-comma`.
