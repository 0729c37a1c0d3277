# New lanes for every relay took the fleet down

Status: mended

**Found by** a tester.

**How it showed.** `meshline fleet hosts --lanes 2` and `meshline publish`, as the guide said, took down every trunk. A relay that was restarted did not get ready until the last one was.

**Cause.** A running relay keeps its own lanes and takes the others' new ones, so no two ends of a trunk agreed. Nothing refused that.

**Fix.** `publish` refuses new lanes for more than one relay that answers, unless it has `--serial`. `fleet` says that new lanes need a restart, and the guide links to [the procedure](../../../docs/design/lanes.md#changing-a-relays-lanes).

**Tests.** `new_lanes_are_not_published_for_several_running_relays`; the case `ops.py lanes-for-all`.
