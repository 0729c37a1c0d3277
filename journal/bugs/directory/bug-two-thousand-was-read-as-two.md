# `plan` reads `2,000` as 2 calls

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Seen.** Under the five headings, the row `london,paris,2,000` is read as **2 calls** (`words.py plan-comma`). Refuse a share such as `000`.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py plan-comma`.
