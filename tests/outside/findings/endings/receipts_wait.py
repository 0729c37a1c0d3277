"""With one file, two apps with `--receipts` each send twelve messages of 16 kB, answer every `control`, and hang up.

Each app writes from a thread of its own, and never stops reading. Control: they send six, which fit the window.
"""

import json
import queue
import threading
from typing import Any

from rig.clocks import CONTROL, Fleet, Party, main, until

COUNT = 6 if CONTROL else 12


class App(Party):
    def __init__(self, credential: str) -> None:
        self.orders: queue.Queue[dict[str, Any]] = queue.Queue()
        super().__init__(credential, "--receipts", "--linger", 10)
        threading.Thread(target=self.write, daemon=True).start()

    def write(self) -> None:
        while True:
            self.tell(**self.orders.get())

    def read(self) -> None:
        for line in self.process.stdout:
            self.events.append(event := json.loads(line) | {"at": 0})
            if event["event"] == "control":
                self.orders.put({"done": event["seq"]})


def story() -> tuple[bool, str]:
    apps = [App(credential) for credential in Fleet().mint()]
    until(lambda: all(app.saw("admitted") for app in apps), 20, "the call")
    for _ in range(COUNT):
        for app in apps:
            app.orders.put({"send": "x" * 16_000})
    has_all = until(lambda: all(len(app.got()) == COUNT for app in apps), 40)
    for app in apps:
        app.orders.put({"hangup": True})
    until(lambda: all(app.ended() for app in apps), 25)
    return not has_all, f"of {COUNT}; messages, errors, ending: {[(len(it.got()), it.errors(), it.ended()) for it in apps]}"


main(story)
