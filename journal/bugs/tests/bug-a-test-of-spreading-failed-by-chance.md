# A test of the directory's spread failed by chance

Status: mended

**Found by** the tests.

**How it showed.** `a_large_change_reaches_every_relay_…` failed once, because a relay fetched over ten pieces for a small edit.

**Cause.** The test was wrong. Its text is random, and after an edit the cuts fall into step again only by chance. In a model of the cutting, 18 texts of 2,000 differed in more than ten pieces, and none in more than 16.

**Fix.** The test now demands that a relay fetches exactly the pieces that differ, and at most 32. How many differ is judged more closely, on 100 fixed texts.

**Tests.** That one, and `a_small_edit_of_the_largest_directory_is_a_few_pieces` in `directory`.
