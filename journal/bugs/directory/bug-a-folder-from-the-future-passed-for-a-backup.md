# A folder that was dated in the future passed for a backup

Status: mended

**Found by** a tester, from reading the code. It was not run, since that takes a kernel whose clock is wrong.

**How it showed.** If a store's clock was ahead when `member` last changed, its disk would count as a backup at every start, until that time came. With two such stores, each power cut would be reported as a loss.

**Cause.** The folder's `ctime` is compared with the last write to `held`, and only that follows the clock back.

**Fix.** A running store that finds the folder or the log changed in the future has them changed now.

**Test.** `a_time_in_the_future_is_replaced_by_the_present` (`store/age.rs`).
