"""A's last mile has 50 ms and 0 to 200 ms of jitter each way, in order, with no loss and no limit on its rate. A sends 7 messages of 16 KiB, and hangs up.
The control has no jitter."""
import heapq, random, select
from rig.relays import *


def mile(file, delay, jitter, loss):
    c=json.load(open(file)); routes={}; peers={}
    for e in c["edges"]:
        h,p=e["address"].split(":"); near,far=socket.socket(type=2),socket.socket(type=2)
        near.bind((f"127.{random.randrange(10,50)}.{random.randrange(256)}.{random.randrange(1,255)}",int(p)))
        e["address"]="%s:%d"%near.getsockname(); routes[near]=(0,far); routes[far]=(1,near); peers[far]=(h,int(p))
    json.dump(c,open(file,"w"))
    def run():
        fly=[];o=itertools.count();last=[0,0]
        while True:
            for s in select.select(list(routes),[],[],max(0,fly[0][0]-time.time()) if fly else None)[0]:
                d,fr=s.recvfrom(65536); w,out=routes[s]
                if w==0: peers[s]=fr
                if random.random()<loss: continue
                last[w]=max(last[w],time.time()+delay+random.random()*jitter)
                heapq.heappush(fly,(last[w],next(o),out,d))
            while fly and fly[0][0]<=time.time():
                _,_,out,d=heapq.heappop(fly); out.sendto(d,peers[out])
    threading.Thread(target=run,daemon=True).start()


def story():
    fleet, calls = Fleet(["london", "london", "paris", "paris"], has_cell=True), []
    for _ in range(16):
        files = fleet.mint("london", "paris")
        mile(files[0], 0.05, 0 if CONTROL else 0.2, 0)
        a, b = map(Party, files)
        a.other, b.other = b, a
        calls.append((a, b))
    began = time.time()

    def talk(a):
        until(lambda: a.got("admitted"), 30)
        time.sleep(0.7)
        [a.tell(send="x" * 16384) for _ in range(7)], a.tell(hangup=True)

    [threading.Thread(target=talk, args=[a]).start() for a, _ in calls]
    until(lambda: all(a.got("ended") and b.got("ended") for a, b in calls), 80)
    short, took = sum(len(b.got("control")) < 7 for _, b in calls), time.time() - began
    return short or took > 14, f"in {short} calls of 16 B did not get all messages; the last ended after {took:.0f} s"


main(story)
