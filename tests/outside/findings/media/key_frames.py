"""One call in an empty fleet, no fault. Video of 25 frames a second in packets of 1,400 bytes averages 80% of its rate of 500 kbit/s,
with a key frame of 50 kB every 2 s. In the control the packets have 1,200 bytes."""
from rig.relays import *
SIZE = 1200 if CONTROL else 1400
def story():
    fleet = Fleet(["london", "london", "paris", "paris"])
    a, b = fleet.call("london", "paris", mint=["--video-kbps", 500])
    until(lambda: b.hears(0) > 50, 20, "media")
    mouth, start, frames = socket.socket(type=socket.SOCK_DGRAM), time.time(), []
    for frame in range(500):
        left, first = 50_000 if frame % 50 == 0 else 1_400 if frame % 50 % 3 else 250, len(a.sent[VIDEO])
        while left > 0:
            size, left = max(min(left, SIZE), LABEL.size), left - SIZE
            a.sent[VIDEO].append(now := time.time())
            mouth.sendto(packet(LABEL.pack(a.id, VIDEO, len(a.sent[VIDEO]) - 1, now, size), size), ("127.0.0.1", a.inlets[VIDEO]))
        frames.append(set(range(first, len(a.sent[VIDEO]))))
        time.sleep(max(0, start + (frame + 1) * 0.04 - time.time()))
    time.sleep(1)
    heard = {number for _, _, number in b.heard[VIDEO]}
    lost = sum(not frame <= heard for frame in frames)
    return lost > 5, f"{lost} of 500 frames lost; the rate events were {[it['video_kbps'] for it in a.got('rate')]}"
main(story)
