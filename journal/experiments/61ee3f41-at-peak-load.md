# `61ee3f41` at peak load

This is the baseline for overload and failover. Commit `28dba6cc` has the released relays and callers, and [the benchmark](../../docs/test/performance.md#failures-at-peak-load).

    meshline bench peak --parallel --seed N      # N = 1, 2, 3

The machine was virtual, with 32 AMD EPYC cores that ran nothing else. Its cores waited 28, 91 and 232 s in all for their host, which is the likely reason why the third run admitted fewest calls.
Each cell has the three runs in order.

| row | calls | busy, % | usable: hit | others | by audio | longest gap, ms | clean after, s | promises broken | verdict |
|---|---|---|---|---|---|---|---|---|---|
| `eight-crash` | 5698; 5050; 3772 | 100; 96; 95 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 3372; 2050; 1774 | never; never; never | 1,4; 1,4; 1,4 | **invalid**; **invalid**; **invalid** |
| `eight-hiccup` | 5405; 4772; 4897 | 100; 86; 99 | 0; 0; 0 | 0; 0; 0 | 0.5; 0; 0 | 1652; 1744; 1499 | never; never; never | 1,4; 1,4; 1,4 | **invalid**; **invalid**; **invalid** |
| `gateway-crash` | 1924; 1788; 1550 | 88; 100; 90 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 2450; 1639; 2085 | never; never; never | 1,4; 1,4; 1,4 | **invalid**; **invalid**; **invalid** |
| `gateway-crash-webrtc-video` | 810; 911; 887 | 98; 90; 100 | 100; 100; 0 | 100; 100; 0 | 100; 100; 0 | 144; 129; 3633 | 0.0; 0.0; never | none; none; 1,4 | met; met; missed |
| `lanes-crash` | 2331; 1969; 1767 | 65; 63; 60 | 0.1; 0; 0 | 21.6; 8.3; 6.1 | 11.8; 4.4; 3.2 | 1040; 1283; 2037 | 2.4; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `lanes-hiccup` | 1858; 2124; 1833 | 66; 67; 57 | 3.3; 10.1; 16.6 | 3.5; 14.4; 22.9 | 3.7; 12.5; 27.4 | 1214; 875; 624 | 7.8; never; 7.0 | 1,4; 1,4; 1,4 | missed; missed; missed |
| `link-cut` | 1614; 1606; 1303 | 100; 100; 100 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5477; 4625; 3532 | never; never; never | 1,4; 1,4; 1,4 | **invalid**; missed; **invalid** |
| `link-cut-webrtc-video` | 1032; 951; 755 | 100; 98; 97 | 0; 0; 0 | 0.2; 0; - | 0; 0; 0 | 3901; 5234; 5209 | never; never; never | 1,4; 1,4; 1 | missed; missed; missed |
| `lone-hiccup` | 1819; 1498; 1357 | 100; 100; 96 | 0; 0; 0 | 0; 0; - | 0; 0; 0 | 2178; 1455; 2940 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `lone-pause` | 1602; 1669; 1159 | 96; 97; 100 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 7271; 3203; 5184 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `lone-theft` | 1609; 1456; 1279 | 100; 100; 99 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5128; 5500; 6749 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `neighbour-dark` | 1665; 1576; 1310 | 100; 100; 100 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5972; 6017; 6014 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `one-double` | 1095; 963; 818 | 97; 100; 100 | 0; 0; 0 | -; -; - | 0; 0; 0 | 1825; 1741; 3423 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `one-overload-video` | 752; 631; 584 | 98; 100; 100 | 0; 0; 0 | -; -; - | 0; 0; 0 | 1454; 1841; 1329 | 2.7; 1.4; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `sites-dark` | 2110; 1810; 1811 | 63; 58; 62 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 1738; 1498; 2493 | never; never; never | 4; 4; 4 | missed; missed; missed |
| `sites-restart` | 1622; 1823; 1675 | 69; 61; 62 | 0; 0; 0 | 19.4; 0; 11 | 9.2; 1.5; 11.5 | 2129; 1878; 2335 | never; never; 9.6 | 1,4; 4; 4 | missed; missed; missed |
| `three-crash` | 1896; 1868; 1530 | 74; 91; 80 | 0.4; 0; 0 | 0.4; 0; 0 | 0.4; 0; 0 | 1082; 901; 1410 | 4.2; 4.4; never | 1,4; 1,4; 1,4 | missed; **invalid**; **invalid** |
| `three-crash-webrtc-video` | 1204; 1118; 879 | 70; 76; 67 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 3352; 6015; 3216 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `three-hiccup` | 1900; 1830; 1526 | 79; 84; 78 | 0; 0; 0 | 0; 0.1; 0 | 0.3; 0.4; 11.9 | 919; 1328; 1279 | never; never; never | 1,4; 1,4; 1,4 | missed; missed; **invalid** |
| `two-crash` | 958; 955; 921 | 61; 59; 55 | 0.8; 0; 0 | 22.1; 13.3; 15.5 | 12.7; 7; 8.6 | 514; 1528; 543 | 2.2; 4.9; 3.2 | 1,4; 1,4; 1,4 | missed; missed; missed |
| `two-crash-video` | 695; 745; 674 | 62; 64; 60 | 0; 0; 0 | 2.1; 2.1; 2.9 | 1.2; 1.3; 2 | 2162; 2274; 1425 | 2.5; 4.8; never | 1,4; 1,4; 1,4 | missed; missed; missed |
| `two-crash-webrtc` | 755; 773; 760 | 65; 62; 60 | 23.4; 0; 0 | 100; 1.3; 1.3 | 60.7; 0.6; 0.7 | 312; 643; 643 | 0.2; never; never | none; 1,4; 1,4 | missed; missed; missed |
| `two-crash-webrtc-video` | 607; 619; 595 | 61; 59; 59 | 0; 0; 0 | 0.6; 1.9; 0.3 | 0.3; 0.9; 0.1 | 303; 380; 283 | never; never; never | 1,4; 1,4; 4 | missed; missed; missed |
| `two-hiccup` | 1044; 908; 1004 | 68; 60; 60 | 99.8; 100; 17.8 | 100; 100; 11.9 | 99.9; 100; 16.5 | 208; 183; 427 | 0.3; 0.4; 2.6 | none; none; 4 | met; met; missed |
| `two-hiccup-video` | 722; 721; 773 | 62; 61; 61 | 44.8; 47.3; 10.8 | 56.4; 63.7; 12.9 | 70; 74.9; 15.3 | 609; 448; 650 | 2.2; 0.7; 3.8 | 4; 4; 4 | missed; missed; missed |
| `two-hiccup-webrtc` | 914; 749; 665 | 65; 59; 58 | 100; 93.4; 0 | 100; 99.4; 5.8 | 100; 96.7; 11.5 | 175; 297; 520 | 0.7; 0.6; 1.3 | none; 4; 4 | met; missed; missed |
| `two-isolate` | 1037; 990; 948 | 62; 58; 51 | 0.7; 0; 68.8 | 3.6; 3.5; 99.8 | 2.2; 1.7; 85.2 | 642; 505; 256 | 2.0; 3.1; never | 1,4; 1,4; 4 | missed; missed; missed |
| `two-isolate-webrtc` | 801; 762; 743 | 59; 57; 62 | 0; 15.4; 0.2 | 2; 100; 100 | 0.9; 58.9; 50.4 | 544; 334; 378 | never; never; 1.8 | 1,4; none; none | missed; missed; missed |
| `two-pause` | 1110; 1158; 888 | 67; 64; 61 | 0; 0; 0.2 | 13.6; 1.3; 13.9 | 12.9; 3.5; 14.9 | 844; 820; 667 | 0.0; 0.7; 1.0 | 1,4; 1,4; 1,4 | missed; missed; missed |
| `two-pause-webrtc` | 888; 872; 606 | 58; 58; 62 | 0; 0; 0.9 | 0.2; 0.9; 82 | 4.8; 4; 51.5 | 441; 713; 278 | 8.0; 9.7; 0.8 | 4; 1,4; 4 | missed; missed; missed |
| `two-surge` | 1025; 990; 878 | 67; 59; 66 | -; -; - | 100; 100; 100 | 100; 100; 100 | -; -; - | 0.0; 0.0; 0.0 | none; none; none | met; met; met |

- **One row of 31 met its aim three times:** the surge. Two more did twice, and one once.
- **Where a relay has no sibling, or many, it admits until its lane is 86 to 100% busy.** Its rule says 90%, but leaves out the time for handshakes, and takes the least of four readings.
  New calls keep coming, so each low reading lets more in. Some of these runs had probably collapsed before their fault.
- **With one sibling it admits at 51 to 69%,** where its rule says 53%. A crash then leaves under 1% of the library calls that it hits usable in every run.
- **Fourteen runs of 93 were invalid,** all with library callers at lanes that were at least 78% busy. Their reasons were not kept. In three like them on the same kind of machine, the load generator was late.
  No run of `one`, `two`, `lone`, `neighbour`, `lanes` or `sites` was invalid.
- No run broke promise 2 or 3.
- In `one-double`, 33, 36 and 23% of packets arrived, where the lane could have carried 50%. No call stayed whole.
