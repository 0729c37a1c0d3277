// The package under Node, with real relays. A sends bytes, as it could on a WebSocket or a data channel.
// Usage: node not-text.mjs [--control]   The control sends text.
import { Fleet, Load, isControl, main, until } from "../../../rig/pages.mjs";

main(async () => {
  const fleet = await Fleet.start({ stores: 0 });
  const [a, b] = await Promise.all(fleet.mint().map((it) => Load.join(it.party, it)));
  const body = isControl ? "hi" : Uint8Array.of(104, 105).buffer;
  try { a.call.send(body); } catch (error) { return [false, `it was refused: ${error}`]; }
  await until(() => a.acked && b.bodies.length, 10_000);
  const [got] = b.bodies, isSame = isControl ? got === body : got instanceof ArrayBuffer && got.byteLength === 2;
  return [a.acked > 0 && !isSame, `acked ${a.acked}; B got ${JSON.stringify(got)}`];
});
