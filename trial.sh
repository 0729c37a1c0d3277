#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
N=$PWD/target/release/meshline; O=$PWD/../start/target/release/meshline; I="clients/js/test/isolated --keep-root"
on() { c=$1; shift; taskset -c $c $I timeout 75 "$@" 2>&1; }
short() { grep -v 'calls /core' | sed -E 's/ +/ /g; s/ times the other.s calls for each core, of//; s/ audio//; s/the other/old/' | cut -c1-110; }
case $n in
0) i=0; for k in turn webrtc; do for w in tcp tls; do
   (for c in 20 200; do on $((i*8))-$((i*8+7)) $N bench relay $k --media audio --io sockets --last-mile $w --calls $c --row-cores 4 --seconds 2 --against $O | short | awk '/\[/ {print "G", $0; next} {print $1,$2,$5,$6,$8}'; done > /tmp/r$i; sed -i "1i $k $w" /tmp/r$i) & i=$((i+1)); done; done; wait; cat /tmp/r[0-3] | tr '\n' ';';;
1) (for c in 20 200 500; do for w in udp lossy; do echo -n "$w "; on 0-7 $N bench relay library --media audio --io sockets --last-mile $w --calls $c --seconds 3 | short; done; done > /tmp/r0) &
   (for c in 20 200 500; do for w in udp lossy; do echo -n "$w "; on 8-15 $N bench relay webrtc --media audio --io sockets --last-mile $w --calls $c --seconds 3 | short; done; done > /tmp/r1) &
   (for c in 20 200 500; do for w in udp lossy; do echo -n "$w "; on 16-23 $N bench relay turn --media audio --io sockets --last-mile $w --calls $c --seconds 3 | short; done; done > /tmp/r2) &
   on 24-31 $N bench sidecar --loopback --seconds 3 20 200 700 | short > /tmp/r3; wait; cat /tmp/r[0-3];;
2) cat > /tmp/s.toml <<S
duration_s = 14
[world]
sites = ["london"]
relays_per_site = 1
lanes = 3
relay_mbps = 25000
link_mbps = 25000
stores = [['london']]
[[calls]]
name = 'a'
count = 1400
from = 'london'
to = 'london'
client = 'turn'
transport = 'tcp'
ramp_s = 8
S
   for rep in 1 2; do for p in $O $N; do echo ${p: -30:6}; on 0-31 $N lab run --redb --pin london --relays $p --out /tmp/l /tmp/s.toml | grep -E '^  (calls|usable|media|cpu|promises|INVALID)' | sed -E 's/ +/ /g' | cut -c1-115; rm -rf /tmp/l; done; done;;
*) sed -i "s/v == 'OLD=1' and r.endswith('!')/False/" trial.py
   python3 trial.py 3 "two-crash-webrtc-video:590 one-overload-video:700 one-double:900" "old new";;
esac
