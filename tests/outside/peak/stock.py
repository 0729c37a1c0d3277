"""Stock clients that move: a browser that is nearer to another site than its backend guessed, and a TURN user who changes network."""

import asyncio
import time

from stock_clients import Ice, Turn
from turn_client import OUR_CHANNEL

from peak.record import Event
from peak.rigs import Address, Rig

STALE_NONCE = 438


class Browser(Ice):
    """It knows floating addresses by the relays that they belong to. What it sends to the site `far_from` takes `DETOUR_S` longer."""

    DETOUR_S = 0.02

    def __init__(self, rig: Rig, credential: Event, far_from: str = "") -> None:
        floating = [{"address": address, "name": name} for address, name in rig.floating.items()]
        super().__init__(credential | {"edges": credential["edges"] + floating}, address=(rig.networks[0], 0))
        self.far = {address for address, name in self.names.items() if name.split("/")[0] == far_from}

    def send(self, data: bytes, to: Address) -> None:
        if to in self.far:
            asyncio.get_running_loop().call_later(self.DETOUR_S, super().send, data, to)
        else:
            super().send(data, to)


class TurnUser(Turn):
    """It has no ICE, so it binds a channel to each new address of its peer's."""

    def __init__(self, rig: Rig, relay: str) -> None:
        super().__init__(rig.world, relay, address=(rig.networks[0], 0))
        self.rig, self.channel, self.is_online = rig, OUR_CHANNEL, True
        self.servers = [(relay, time.time())]  # Each that it has used, and from when.
        self.moves: list[Event] = []

    def put(self, data: bytes) -> None:
        if self.is_online:
            super().put(data, self.channel)

    async def ask(self, method: int, body: bytes, patience_s: float = 2) -> tuple[int | None, dict[int, bytes]]:
        """The server times a last mile by calling a nonce stale, and a client asks again with the new one."""
        code, answer = await super().ask(method, body, patience_s)
        if code == STALE_NONCE:
            self.challenge = answer
            return await super().ask(method, body, patience_s)
        return code, answer

    async def follow(self, peer: Turn) -> int | None:
        """Gives the server's error code. It sends on the old channel until the new one is bound."""
        if (code := await self.bind(peer.relayed, self.channel + 1)) == 0:
            self.channel, self.is_online = self.channel + 1, True
        return code

    async def move(self, relay: str, peer: "TurnUser", offline_s: float) -> bool:
        """Vanishes from its network, and takes a new allocation from the other. Says whether both servers agreed."""
        left, self.is_online = time.time(), False
        self.close()
        await asyncio.sleep(offline_s)
        other = next(it for it in self.rig.networks if it != self.address[0])
        self.address, self.socks, self.held, self.challenge = (other, 0), {}, None, {}
        self.server = self.rig.world.turn_server(relay)
        self.servers.append((relay, time.time()))
        codes = [await self.allocate()]
        asked = time.time()
        if codes == [0]:
            codes += await asyncio.gather(self.follow(peer), peer.follow(self))
        self.moves.append({"event": "moved", "at": asked, "left": left, "to": relay, "codes": codes})
        return codes == [0, 0, 0]
