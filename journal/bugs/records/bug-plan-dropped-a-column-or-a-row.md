# `plan` dropped a column or a row without a word

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** With `yes` under `video`, 2,000 calls fitted where 252 do. Ditto marks under `remarks` swallowed a row of 9,000 calls.

**Cause.** Any unknown column of words was taken for remarks, and a quotation mark opens a cell that runs to the next.

**Fix.** An unknown heading about video is refused, and so is a remark that holds a row. Every column that is passed over is named.

**Tests.** `an_error_names_its_line_and_its_cause`, in `plan/src/table.rs`. The cases are `reports/plan_answers_wrongly.py column` and `ditto`.
