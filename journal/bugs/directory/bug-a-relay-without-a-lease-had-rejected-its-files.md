# A relay without a lease raised `MeshlineReloadRejected`

Status: mended

**Found by** a tester.

**How it showed.** A relay that was cut off set `meshline_reload_rejected`, though its files were sound.

**Cause.** The gauge went by the directory's `problem`, which also says that the relay waits for others.

**Fix.** The report says whether that is all, as `is_waiting`.

**Tests.** `a_relay_that_is_cut_off_vouches_for_no_link_and_has_rejected_no_files` (fleet).
