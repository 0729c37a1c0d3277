"""A last mile in front of a credential's edges: delay, in-order jitter, a rate with a queue, loss (UDP) and outages."""
import asyncio, collections, json, random, socket, threading, time
loop = asyncio.new_event_loop(); threading.Thread(target=loop.run_forever, daemon=True).start()
class Mile:
    def __init__(s, file, ms=0, jitter=0, loss=0, kbps=(0, 0)):
        s.ms, s.jitter, s.loss, s.kbps, s.down, s.free, s.last, s.q, s.all, s.bytes = ms, jitter, loss, kbps, 0, [0, 0], [0, 0], [collections.deque(), collections.deque()], [], [0, 0]
        s.writers = []
        asyncio.run_coroutine_threadsafe(s.front(file), loop).result()
    def out(s, seconds): s.down = time.time() + seconds
    def reset(s):
        """Ends an outage that no connection has outlived."""
        async def go():
            [q.clear() for q in s.q]; s.down, s.last = 0, [0, 0]; [w.close() for w in s.writers]
        asyncio.run_coroutine_threadsafe(go(), loop).result()
    def backlog(s, way=0): return max(0, s.free[way] - time.time())
    def carry(s, way, size, act, udp):
        now = time.time()
        if udp and (now < s.down or random.random() < s.loss or s.free[way] > now + .5): return
        if not udp: now = max(now, s.down) + (.25 if random.random() < s.loss / 4 else 0)
        s.bytes[way] += size
        if s.kbps[way]: now = s.free[way] = max(now, s.free[way]) + size * 8 / s.kbps[way] / 1000
        s.last[way] = max(s.last[way], now + (s.ms + random.random() * s.jitter) / 1000)
        s.q[way].append(act); loop.call_later(s.last[way] - time.time(), s.pop, way)
    def pop(s, way):
        try: s.q[way].popleft()()
        except (OSError, IndexError): pass
    def udp(s, edge):
        host, port = edge["address"].split(":"); near, far = socket.socket(type=2), {}
        near.bind((f"127.{random.randrange(10, 99)}.{random.randrange(256)}.{random.randrange(1, 255)}", int(port))); edge["address"] = "%s:%d" % near.getsockname(); s.all.append(near)
        def down(sock, to):
            d = sock.recv(65536); s.carry(1, len(d) + 28, lambda: near.sendto(d, to), True)
        def up():
            d, fr = near.recvfrom(65536)
            if fr not in far: far[fr] = socket.socket(type=2); s.all.append(far[fr]); loop.add_reader(far[fr], down, far[fr], fr)
            s.carry(0, len(d) + 28, lambda: far[fr].sendto(d, (host, int(port))), True)
        loop.add_reader(near, up)
    async def tcp(s, edge):
        host, port = edge["web"][5:].rstrip("/").split(":")
        async def pump(way, r, w):
            try:
                while d := await r.read(1400): s.carry(way, len(d) + 52, lambda d=d: w.is_closing() or w.write(d), False)
            except OSError: pass
            s.carry(way, 0, w.close, False)
        async def serve(r, w):
            try: r2, w2 = await asyncio.open_connection(host, int(port))
            except OSError: return w.close()
            s.writers += [w, w2]
            await asyncio.gather(pump(0, r, w2), pump(1, r2, w))
        server = await asyncio.start_server(serve, "127.0.0.1", 0); s.all.append(server); edge["web"] = "ws://127.0.0.1:%d" % server.sockets[0].getsockname()[1]
    async def front(s, file):
        c = json.load(open(file))
        for edge in c["edges"]:
            s.udp(edge); edge.pop("tcp_port", None)
            if edge.get("web"): await s.tcp(edge)
        json.dump(c, open(file, "w"))
    def close(s):
        def go():
            for it in s.all: isinstance(it, socket.socket) and loop.remove_reader(it); it.close()
        loop.call_soon_threadsafe(go)
