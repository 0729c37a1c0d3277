# History

- [The changelog, as it stood at `61ee3f41`](changes-until-61ee3f41.md)

<!-- Written by scripts/journal_index.py. -->
