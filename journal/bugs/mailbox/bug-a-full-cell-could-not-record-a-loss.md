# A cell beyond etcd's quota never came back from a long power cut

Status: mended

**Found by** a tester.

**How it showed.** A tester lowered `quota_mib` below what the cell held, and cut the power for longer than `longest_outage_s`. No store served again.

**Cause.** Recording the loss takes a put, which etcd refused for lack of space. Until then it also refuses the transactions that expire mail.

**Fix.** While proxies are kept out, etcd runs with no quota, and the gate clears its alarm before the put.

**Tests.** `a_cell_beyond_its_quota_comes_back_from_a_long_power_cut` (store).
